# A shard with an isolation lock never merged

**Found by** a model tester. The row of a lock was replaced by its next claim but never deleted, and a shard with any row is not empty.

**Fix.** When the controller asks a shard without queues whether it is empty, the shard checks each lock's claim, and deletes the row if that has ended. An ended claim is final, so
an absent row decides the next claim in the same way. Ignoring the table in a merge was rejected, because it would drop the lock of an active claim.

**Cost.** One scan of that table per query. A claim that arrives during the check is refused, and repeats its request.

**Tests.** `RetirementTest.shardWithOnlyAnEndedIsolationClaimIsEmpty` and `IsolationLockTest.shardsThatAreAskedToRetireKeepTheLocksOfAnActiveClaim`.
