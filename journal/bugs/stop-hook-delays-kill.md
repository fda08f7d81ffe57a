# The Helm chart's stop hook delayed a forced stop

Found by reading the kubelet's source. No kubelet ran, before or after the fix.

## Symptom

After a failed liveness or startup probe, the kubelet runs the stop hook with the pod's grace period of an hour, and a hung broker never answers
`/safe-to-stop`. `kubectl delete pod --now` does not end a hook that is already running.

## Fix

Both probes have a grace period of 30 s. The hook ends once `/tmp/stop-now` exists. That file is in the container's own layer, so it cannot
affect a later stop.

## Test

`HelmChartTest` checks the probes, and runs the hook's command against a broker that is never safe to stop.
