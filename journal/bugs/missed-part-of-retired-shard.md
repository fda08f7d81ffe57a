# An intact broker counted as an empty disk after a missed split and a merge

**Found by** two model testers. A broker was down while a shard split off a part, that part split again, and the middle shard merged back. With one real disk loss, or with two such
brokers of five, the last part had two empty voters and waited for ever. A restart between the snapshots of a chain of splits had the same effect without a merge.

**Cause.** A broker without a replica claims `EMPTY`. Only the parent could correct that, by its log, its snapshot or its removal, which assumes that a parent outlives its parts.
The fallback, a set of skipped route keys, was only in memory and applied only to a leader's offer.

**Fix.** Each data directory stores the last shard ID that the controller had issued once the directory had its broker's ID. No earlier disk held a shard with a higher ID.
If this disk has no record of it either, the broker has only missed its split, and starts `UNVERIFIED`. That needs a leader's offer, or a metadata cache that lists the broker as a voter.
A rolled-back disk gets the same answer, as it would from the parent's snapshot.

**Rejected.** Storing the skipped route keys, and using them for member shards. A missed part can absorb a range that this broker never held, and split again there, so no range covers all descendants.

**Cost.** One local record, and one fetch of the metadata at a directory's first start with this release. The earlier rules stay for shards from before that start.
A broker must keep its record of each removed replica, as it did.

**A gap after the init.** Seed 41013655 on e78615a6 still ended with two empty voters. The first fetch of the origin precedes the controller's election, and the next follows a heartbeat later,
so a broker that crashed just after `cluster init` had none. A bootstrap order now stores the origin before it is answered, if the controller has not yet changed its metadata.
An order of a later attempt may come from a stale cache, and stores nothing. The cost is one more flush during an init or restore.

**Disks without an origin.** A directory of release 0.4 that had missed the splits got its origin only after them, and so still counted as empty. The simulator found the same for a replaced disk, with seed 44013297 on 17658bf9.
That broker joined through its peers while the controller had no leader, was verified in every shard, and crashed 0.44 s after it joined, while its fetch of the origin waited for a retry. It missed three splits and a merge,
another disk was erased, and the last part had two empty voters. The replicas cannot wait for the origin, because the controller's election may need one of them.

Release 0.5.1 adds the rejected rule as a second reason. `HeldRanges` has the keys of every replica that would give its parts no loss, from the start of the process. A shard's start key never changes, so one that starts at such a key
was split off after that replica's state, unless it was absorbed before, which its lower range version shows. This replaces the set of skipped keys, and stores nothing. Seed 44013297 passes with this change alone.

Taking such a part's ID as the origin would be wrong: its split may have been delayed, and the previous disk may have held a higher ID.

**Still open,** only for a disk without an origin: a part that was split off in a range that a missed part had absorbed, and a restart after the parent has caught up but before the part's snapshot has begun.
`MissingReplicaTest.shardThatStartsInAFormerRangeIsNoLostDiskAfterARestartWithoutAnOrigin` is expected to fail.

**Tests.** `MissedMergeScenarioTest.brokerThatMissedAPartOfARetiredShardIsNoLostDisk` and `brokerThatHasBeenDownSinceTheInitIsNoLostDisk`, `brokerThatIsUpgradedAfterItMissedAMergeIsNoLostDisk` and `replacedDiskThatCrashedBeforeItsFirstFetchIsNoLostDisk`; `HeldRangesTest`; `MissingReplicaTest.partWhoseOfferComesFirstIsNoLostDiskAfterARestart` and
`missedShardIsNoLostDiskOnlyIfItIsNewerThanTheDiskAndHasTheBrokerAsAVoter`; `ShardMergeTest.onlyAnErasedDiskCountsLaterShardsAsPossiblyLost`.
