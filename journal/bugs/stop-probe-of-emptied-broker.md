# An emptied broker passed `/safe-to-stop` before it had copied anything

**Found by** the `reports` tester, a model, which followed the procedure for replacing a disk. The probe of the emptied broker passed 1.8 s after its
start, 30 s before its copy ended. Replacing the next disk then left a shard with two empty voters, which no command resumes.

**Cause.** `StopCheck` examined only the other replicas. The procedure could be read as waiting for either broker's probe, and only one reading was safe.

**Fix.** The probe also fails while a replica that lists this broker as a voter is missing here, has no rows or is unverified. Both readings are now safe.

**Cost.** A broker that cannot catch up, for example on a full disk, fails the probe although its shards keep their quorums without it. The
reason in the response tells the two cases apart.

**Tests.** `ProbeScenarioTest.emptiedBrokerIsSafeToStopOnlyOnceTheNextDiskCanBeReplaced` and `stopIsUnsafeUntilRestartedPeerIsVerified`.

## A restored broker

A model tester read that the probe trusts the cache. A broker that is restored to a copy from before it had replicas passed until a heartbeat reply
arrived. The probe now fails until the controller has updated the cache once since the start, so it also fails on a broker that restarted during an
outage of the controller. `ClusterOperationsTest.restartedBrokerWithoutReplicasIsSafeToStopOnlyOnceTheControllerUpdatedItsCache` shows it.
