# A replaced disk was not refilled while large states were rewritten

**Found by** a model tester. The [background rate](../background-rate.md) introduced it.

**Symptom.** Workers rewrote 1,000 states of up to 256 KiB, which saturated disks of 80 MB/s. After a disk replacement, shards of 30 MiB still had two copies after 96 s,
and snapshots had sent several times the data. The survivors' volumes of 1,800 MiB became full with 170 MiB of live data.

**Cause.** Three kinds of store writes yielded to the log, although they fall further behind the more it writes.

1. A snapshot's updates bypass the limit of transfers, because they must gain on the shard's log. They still had to pass the receiver's store, at a quarter of its log's rate.
2. Each newer state of a transfer waits for the sender's store. By the time it opened it was outdated again, so it yielded only one window of rows.
3. The log is released only by a checkpoint, whose rate ignored the free space.

**Fix.** The store has no limit in a tick after it has taken an update, while a transfer waits for a newer state, and while the log that awaits a checkpoint exceeds the space above the reserve. The log's delay then slows the sends instead.

| Build, on a loaded machine | Healthy after |
|---|---|
| Before | Over 96 s, with full volumes |
| Without the second change | 36 s; over 93 s, for one shard |
| All three | 26, 16, 26, 52 and 21 s |

**Not chosen.** A share that rises while a transfer makes no net progress would be one more controller.

**Cost.** Sends wait longer on a saturated broker while it sends or receives updates, or is near its reserve. A transfer has updates only once the log has grown by an eighth of what can be retained.

**Test.** `SnapshotThrottleTest.updatesOfARepairLiftTheLimitOfTheReceiversStore`, `repairThatWaitsForANewerStateLiftsTheLimitOfTheSendersStore`, `checkpointThatReleasesMoreThanTheSpareSpaceDoesNotYieldToTheLog`
