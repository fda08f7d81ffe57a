# A stale or emptied peer confirmed a restored only controller replica

**Found by** a model tester of [the first fix](restored-sole-controller.md).

**Symptom.** With `--replicas 1`, broker 1 was copied when the cluster had brokers 1 and 2. The controller then grew to 1, 3 and 4. While 3 and 4 were paused, broker 1 started from the copy,
and broker 2 with an empty disk or one that had missed the growth. A second controller created an existing queue again, and a saved message was never delivered.

**Cause.** Any answer counted as a confirmation, also from a broker that could not know of the growth.

**Fix.** An only voter of the controller grows or moves only after the oldest other broker has saved the targets. A restarted one counts an answer only once it knows every broker that the peer knows,
and so asks the targets too. An emptied broker does not count until it has had metadata from the controller, also across its own restarts.

**Not chosen.** Waiting for every broker before the growth: any dead broker would block it, and each copy that lists a current peer lists the oldest.

**What remains.** The peer was restored too, or was removed while it was down and is started again. Both disks are then those of a cluster that never grew, which must serve.

**Cost.** The growth or move waits while the oldest other broker is down, until it is started, replaced or removed; the status says so. A restart beside an emptied broker needs a vouch.
Two fields in the list of replicas, and one in the saved membership.

**Tests.** In `RecoveryLimitScenarioTest`: `stalePeerConfirmsNoRestoredOnlyControllerReplica`, `emptiedPeerConfirmsNoRestoredOnlyControllerReplica` and
`onlyControllerReplicaGrowsOnceTheOldestPeerHasSavedTheTargets`. `removedPeerConfirmsNoRestoredOnlyControllerReplica` is expected to fail.
