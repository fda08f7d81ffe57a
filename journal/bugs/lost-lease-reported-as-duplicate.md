# After a restore and 16 leader changes, a lost lease's commit was answered as a duplicate

**Found by** a model tester, who read the code. It was reproduced in a unit test only.

**Symptom.** The commit got a successful response, although the restored shard had none of its effects.

**Cause.** The shard row kept the last 16 leaders, and handles of earlier ones were accepted without a check. A lease that is neither live
nor revoked counts as committed.

**A first fix** answered `OUTCOME_UNKNOWN` for a forgotten leader's lease, and kept 256 leaders. That broke another promise: a genuine retry
lost its original answer after 256 leader changes, even within 10 minutes.

**Fix.** No leader is forgotten before the token horizon has passed its tokens. One that leaves the shard row gets a row of its own, which a
new leader reads and a split copies. An unlimited list in the shard row was not built: one long lease stops the horizon, and every batch
rewrites that row. The answer is still `OUTCOME_UNKNOWN` for a leader that the first fix has dropped.

**Cost.** About 20 bytes in each batch for each of up to 256 leader changes within the retention of revocations. Each further one takes a row and a map entry.
A new leader scans one more table, which is normally empty.

**Tests.** In `RestoredShardTest`: `lostLeaseIsNoDuplicateAfterManyLeaderChanges`, `lostLeaseIsNoDuplicateIfItsIssuerWasNotArchived`,
`repeatedCommitIsADuplicateAfterManyLeaderChanges`, `repeatedCommitIsADuplicateAfterManyLeaderChangesAndASplit` and
`archivedIssuersAreDeletedAfterTheRetentionTime`.
