# A restarted only controller replica waited for a removed broker

**Found by** a model tester of [the fix that caused it](bug-restored-sole-controller.md).

**Symptom.** With one replica, `broker remove 2` succeeded and broker 1 was restarted at once. Queue creation then failed, and the status called broker 2 unreachable.

**Cause.** The replica awaits each broker in the saved metadata cache. The reply preceded that save, and the cache cannot be refreshed while the controller waits.

**Fix.** If the controller has one voter, the reply waits until that broker's heartbeat reports the removal as saved. A retry waits too.

**Limit.** After a crash before the reply, the replica still needs that broker or a vouch, as if the removal had not begun.

**Cost.** One field in the heartbeat, and one save of the cache before the reply.

**Test.** `RecoveryLimitScenarioTest.onlyControllerReplicaAwaitsNoBrokerThatWasRemovedJustBeforeARestart`
