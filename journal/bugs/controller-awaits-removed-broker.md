# A restarted only controller replica waited for a removed broker

**Found by** a model tester of [the fix that caused it](restored-sole-controller.md), and by seed 5018905 of the simulator.

**Symptom.** With one replica, `broker remove 2` succeeded and broker 1 was restarted at once. Queue creation then failed, and the status called broker 2 unreachable.

**Cause.** The replica awaits each broker in the saved metadata cache. The reply preceded that save, and the cache cannot be refreshed while the controller waits.

**Fix.** If the controller has one voter, the reply waits until that broker's heartbeat reports the removal as saved. A retry waits too.
That alone left the seed failing: the removed broker exited first, and the power failed before the reply. The exit now waits for the same save.

**Limit.** If the removed broker is down and the controller crashes before the reply, it still needs that broker or a vouch, as if the removal had not begun.
The caller gets `OUTCOME_UNKNOWN`; see `interruptedRemovalOfADeadBrokerCompletesAfterAVouch`.

**Cost.** One field in the heartbeat, one in the list of replicas, and one save of the cache before the reply.

**Test.** `RecoveryLimitScenarioTest.onlyControllerReplicaAwaitsNoBrokerThatWasRemovedJustBeforeARestart` and `removedBrokerExitsOnlyAfterTheOnlyControllerReplicaHasSavedItsRemoval`
