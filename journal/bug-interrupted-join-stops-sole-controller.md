# An interrupted join makes an only controller replica wait

**Found by** the simulator, in 7 of 20,000 seeds on c3280b20: 6008461, 6009874, 6010252, 6010807, 6014173, 6016334 and 6017751. **Still open.**

**Symptom.** With one controller replica, a new broker crashes after it has registered and before it has saved its ID. The controller's broker restarts
before the new one reaches it again. The controller then waits with "broker 2 restarted with lost data", until `broker vouch`.

**Cause.** Since the fix for a [restored only controller](bug-restored-sole-controller.md), a peer that took its ID from another broker's cache confirms nothing.
That fix stays, because it prevents a loss.

**Possible fix.** Record in the metadata which brokers have ever sent a heartbeat, and await only those. It was not attempted, for lack of time.

**Test.** `RecoveryLimitScenarioTest.onlyControllerReplicaResumesAfterAPowerLossDuringAJoin`, which is expected to fail.
