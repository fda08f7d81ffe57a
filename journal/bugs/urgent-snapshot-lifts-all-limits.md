# An urgent snapshot lifted the limit of all background work

**Found by** a model's review of the change that stopped such snapshots from yielding to the log.

**Cause.** Each urgent chunk raised the broker's one background rate to its maximum. Backups, other snapshots and the sender's compactions then competed with the log and with that snapshot.

**Fix.** Urgent chunks have a schedule of their own, at `bytes-per-second`, and delay the other chunks by their time. Only the receiver's store loses its limit, because it must write the rows.

**Cost.** None was measured. RocksDB has one limiter, so that store's compactions still run without the limit.

**Tests.** In `SnapshotThrottleTest`: `onlyUrgentChunksDoNotYieldToTheLog` and `urgentSnapshotLiftsTheLimitOfOnlyTheReceiversStore`. Both fail if urgent chunks lift the shared rate again.
