# A replaced disk was not refilled while large states were rewritten

**Found by** a model tester. The [background rate](../background-rate.md) introduced it.

**Symptom.** Workers rewrote 1,000 states of up to 256 KiB, which saturated disks of 80 MB/s. After a disk replacement, shards of 30 MiB still had two copies after 96 s,
and snapshots had sent several times the data. The survivors' volumes of 1,800 MiB became full with 170 MiB of live data.

**Cause.** Two kinds of store writes yielded to the log although the log waits for them.

1. A snapshot's updates bypass the limit of transfers, because they must gain on the shard's log. They still had to pass the receiver's store, at a quarter of its log's rate.
2. The log is released only by a checkpoint, whose rate ignored the free space.

**Fix.** The store has no limit in a tick after it has taken an update, and while the log that awaits a checkpoint exceeds the space above the reserve. The log's delay then slows the sends instead.
The same case was healthy after 36 s, and no volume was reported full. We did not measure the two changes separately.

**Not chosen.** A share that rises while a transfer makes no net progress would be one more controller.

**Cost.** Sends wait longer on a saturated broker while it receives updates, or is near its reserve. A transfer has updates only once the log has grown by an eighth of what can be retained.

**Test.** `SnapshotThrottleTest.updatesOfARepairLiftTheLimitOfTheReceiversStore`, `checkpointThatReleasesMoreThanTheSpareSpaceDoesNotYieldToTheLog`
