# One restart with a fast clock raised the fencing tokens of an idle shard

**Found by** a model, in a review of the [proof](fencing-token-fell-after-restore.md) that falling tokens have no further fix. That proof needs all brokers to restart.

**Symptom.** After a backup, one broker restarted with a clock that was a day ahead, and took over a shard that had been idle. The restored cluster's tokens were lower than that shard's.

**Cause.** A leader raises the tokens to its clock unless it has applied a batch of a running predecessor. An idle shard logs none, so its restarted replica had no such evidence.

**Fix.** A queue shard's leader logs a batch after each barrier entry, which verifies a restarted replica. It is the same batch as for a tick of the clock, so no format changes.
A model tester then showed on real brokers that a replaced disk gets that batch within its snapshot, so the leader logs one after each snapshot too.

| Option | Assessment |
|---|---|
| Count any entry of a running leader | That leader may have raised the tokens only in memory. After a start from copies, its successor would repeat them. |
| Log a batch before each transfer | It misses a failover, and the target may be elected before it has applied the batch. |
| Log a batch periodically | Idle shards would never stop writing. |

**Cost.** One small entry per shard and restarted replica, and one per snapshot. A leader of an earlier release does not log it.

**Tests.** In `FencingTokenScenarioTest`: `tokenRisesAcrossARestoreAfterAnIdleShardMovedToARestartedLeader` and `tokenRisesAcrossARestoreAfterAnIdleShardMovedToAnEmptiedBroker`.
