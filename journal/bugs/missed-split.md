# A missed split counted as a lost disk

**Found by** the `storage` and `operator` testers, both models, independently. A broker was down during a split, and the parent moved off it. When another
broker's disk was erased, the child had two empty voters and waited for good, although one replica had every message.

**Cause.** A broker without a replica claims `EMPTY`. Only the split entry or a snapshot of the parent corrected that, and a former member of the parent gets neither.
Deleting the parent destroyed the evidence that the broker had never held the child.

**Fix.** With a removal, the agent passes the start keys of the shards that list this broker. It takes them from its metadata cache, which the same heartbeat
reply has just updated, so no message changed. Each one that starts within the removed replica's range is recorded as a skipped split, in the batch that
deletes the replica, and starts `UNVERIFIED`. An empty replica records nothing.

Two siblings had the same cause. A replica without rows has no range, so the `SKIPPED_SPLIT` record now holds the last known one; this covers a grandchild
whose parent was itself skipped. A checkpoint listed only the last 64 splits, and now lists all.

**Rejected.** Counting two empty voters lets two erased disks elect a stale voter. Recording every shard in the range would make a restored broker an
`UNVERIFIED` former member of the children.

**Cost.** `SKIPPED_SPLIT` records have a value; an empty one still reads. A checkpoint grows by about ten bytes per split.

**A shard that already waits.** Under stored format 2, the removal left a tombstone with an index but no range, so the broker cannot relate it to the child. The parent's
snapshot can: it lists each split's index. When the parent is moved back to that broker, a later split counts as skipped and `UNVERIFIED`, unless the cached
membership of the child excludes the broker. `MissingReplicaTest.movingTheParentBackExplainsASplitThatItsRemovalDidNotRecord` shows it.

**Tests.** `MissingReplicaTest.brokerThatMissedASplitAndLeftTheParentIsNoLostDisk` and `brokerThatMissedTwoSplitsAndLeftTheChildIsNoLostDisk`.
