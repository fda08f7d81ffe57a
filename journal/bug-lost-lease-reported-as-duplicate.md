# After a restore and 16 leader changes, a lost lease's commit was answered as a duplicate

**Found by** a model tester, who read the code. It was reproduced in a unit test only.

**Symptom.** The commit got a successful response, although the restored shard had none of its effects.

**Cause.** The shard row kept the last 16 leaders, and handles of earlier ones were accepted without a check. A lease that is neither live
nor revoked counts as committed.

**Fix.** The outcome of a forgotten leader's lease is `OUTCOME_UNKNOWN`. That also affects genuine retries, so the row now keeps 256 leaders.

**Cost.** About 20 bytes in each batch for each leader change within the retention of revocations. A commit that is repeated after 256 leader changes
no longer gets its original answer.

**Tests.** In `RestoredShardTest`: `lostLeaseIsNoDuplicateAfterManyLeaderChanges` and `repeatedCommitIsADuplicateAfterManyLeaderChanges`.
