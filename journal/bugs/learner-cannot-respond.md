# A move to a broker that could not connect to the leader never ended

**Found by** a model tester. A new broker accepted connections but could open none to one leader. Two moves to it kept their slots, and a dead broker's replicas were not replaced.

**Cause.** The [check for an unreachable target](unreachable-move-target.md) used only the learner's view. It received append requests, so it reported a leader.

**Fix.** The leader reports its inactive learners, which count as unreached too.

**Cost.** One field in a replica's report.

**Test.** `MoveReplanningTest.cancelsAMoveWhoseLearnerKnowsTheLeaderButCannotRespond`
