# HTTP workers left old messages waiting on large shards

**Found by** the `reports` tester, a model.

**Symptom.** With a constant backlog of 14.5 s over 23 unequal shards, a Python worker left messages of the two largest waiting for 65 s, while the
others were delivered at once. A Java worker missed the bound of twice the backlog by little.

**Cause.** Each receive subscribes anew, and gave its credit to random shards before any had reported an age. A Java worker gave four portions to
every shard above the mean age, so the largest shards gained on the others only once they had pulled the mean above nearly all of them.

**Fix.** A client keeps the last age that each shard reported to a receive, in `BacklogHistory`. The next receive divides its credit among the
shards that were not much younger than the oldest. A worker's four portions go only to such shards too.

**Cost.** If that backlog is gone, moving the credit takes one more round trip. A client keeps up to 10,000 ages.

**Test.** `ReceiveBacklogTest.givesItsCreditToTheShardWhoseBacklogWasOldest`, `CreditAllocatorTest`
