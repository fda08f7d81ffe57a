# A restored only replica kept a cancelled move pending

**Found by** a model tester, by reading.

**Symptom.** With `--replicas 1`, a move's target changed and the leader was then restored to an earlier term. The cancellation never ended, so the former target could not be drained.

**Cause.** The controller takes no confirmation from a term below the last one that it commanded, because that leader may have been deposed.

**Fix.** An only voter cannot have been deposed, so its term does not matter.

**Limit.** The move still waits if the copy also lacks a membership that the controller has recorded. That breaks no promise: docs/guarantees.md excludes the rollback of an only replica.
Accepting a lower membership index is unsafe, because the shard may have moved to another broker since the copy.

**Test.** `MoveReplanningTest.onlyVoterConfirmsACancellationInARestoredTerm`
