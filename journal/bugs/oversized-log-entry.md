# A log entry that no frame could carry

**Found by** the `storage` and `commit` testers, both models, independently.

**Symptom.** Six workers each committed 12 MB of outputs while an earlier part of their run waited for a stalled shard. The source shard
then answered nothing, also after a restart of all brokers. A refused split did the same with single commits.

**Cause.** A batch was sealed for its size only before a call entered the service. Requests that had waited, for a transfer, a read, a
recovery or a flow, ran in one task and formed one entry of 72 MB. Followers closed the link on a frame above 64 MiB, and the leader,
with the longest log, won every election. Key rows are written at the seal, so no size check saw them at all.

**Fix.**
- Commits, sends, transfers, nacks, renewals, redrives and moves pass a `BatchGate`, on the direct path too. If the batch is full they
  wait, in order, for its seal. Waiting for its commit, as the review proposed, would limit them to one batch per round trip.
- A changed key reserves the size of its row. The revocation of a worker's lost grants continues in the next batch.
- A leader steps down instead of proposing an entry above 128 MiB, which equals a crash before the flush. The limit is not the old frame
  size, because one legal send to 10,000 failed keys can write about 57 MB, and its retries would depose every leader.
- A replication connection accepts every entry that a WAL can hold, so a shard that already has one recovers without truncation.

**The first fix was incomplete.** The `check-broker` tester, a model, stopped a shard with 150 prepared commits of long runs with long keys.
A prepared commit passes the gate with one small row, and deletes its messages at its decision, together with the others of its transfer.
Each new leader then formed the same entry and stepped down. Now a commit is prepared only while the rows of all pending decisions stay
within 8 MiB, and recovered prepares are decided through the gate.

**Cost.** No change of a format or protocol. Speed was not measured.

**Tests.** `BatchSizeTest`; `leaderStepsDownInsteadOfProposingAnOversizedEntry` and `reservedBytesFillABatchUntilItIsSealed` in
`LeaderSessionTest`; `InvalidRequestTest.awaitsAReplicationFrameWithTheLargestEntryOfAWal`.
