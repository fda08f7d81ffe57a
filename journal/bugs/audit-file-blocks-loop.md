# A disk stall and one audited change ended a broker

**Found by** a model tester. The fix for a [blocked log output](blocked-log-output.md) introduced it.

**Symptom.** Standard error was a file on the data disk, which stalled for 25 s. A purge arrived, and the broker exited with 70 without a log line.

**Cause.** After 100 ms, the event loop itself appended the audit line to `audit-overflow.log` on that disk. It blocked, and the watchdog halted the
broker.

**Fix.** No caller waits for either output. The file has its own thread, and an audit line yields a future. The shard's leader replicates the batch
with the change only once that future has completed. If the file fails or takes more than 5 s, the leader discards the batch and steps down.
Initializing a cluster and vouching for a disk wait for the future, or fail with `UNAVAILABLE`.

**Not chosen.** Keeping the line in memory and continuing would let a crash leave a change without a line. Refusing only that request is not
possible: most lines report a change that is already in the open batch.

**Limit.** A requested split or leader transfer may reach a broker without a batch, so it does not wait. Its response does.

**Cost.** While both outputs fail, each audited change costs its shard up to 5 s and an election.

**Test.** `BackgroundAppenderTest.blockedOutputAndFileStopNoCallerAndRefuseTheChange`, `failedOutputAndFileRefuseChangesUntilTheFileIsWritable`,
`LeaderSessionTest.batchAndItsSuccessorsWaitForItsPrecondition`, `leaderDiscardsABatchWhosePreconditionFails`, `AgentAuditTest`
