# The Helm chart failed after a cluster had grown

**Found by** a model tester. It read the chart, and plain processes confirmed both cases. After growth from one broker to three, `/safe-to-stop` never passed on a broker with shards,
so its stop hook would wait an hour. The init command of a reinstallation got `CONFLICT`.

**Cause.** The chart took the current `brokerCount` for the one at which the cluster was formed.

**Fix.** The hook also ends if the probe's reason is that the cluster has one replica per shard. The probe gives that reason only if there is no other.
If a broker already belongs to a cluster, the job succeeds once `cluster status` does.

**Test.** `GracefulStopTest.singleReplicaIsTheReasonOnlyIfNoOtherFaultRemains`. The job has no automated test. The rendered commands of hook and job were run against plain processes, without TLS.
