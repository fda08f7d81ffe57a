# The Kubernetes steps could not change the protocol version

**Found by** a model tester, from the chart and its manual.

**Cause.** The only documented upgrade replaced one pod at a time. A broker of protocol 3 cannot rejoin older ones, so none of those would pass `/safe-to-stop`.

**Fix.** `docs/kubernetes.md` stops all pods with `brokerCount=0`, and starts them with the new image. The chart is unchanged.

**Test.** None is automated. With Helm 4.2 and a Kubernetes 1.34 control plane without nodes, the commands replaced all pods and kept their volume claims.
