# A dead learner of the only controller replica could not be removed

**Found by** a model tester, in the fix for a [restored only controller](restored-sole-controller.md). The controller was moving to broker 2 when both brokers died.
After a vouch for broker 1, the drain of broker 2 never ended.

**Cause.** The controller withheld every membership change until its oldest peer had saved the targets, including the cancellation of the move to that peer.

**Fix.** A change that adds no voter does not wait. This costs nothing.

**Test.** `RecoveryLimitScenarioTest.moveOfTheOnlyControllerReplicaToADeadBrokerIsCancelled`
