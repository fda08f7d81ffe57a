# A stale leader refilled empty disks and formed a quorum with them

**Found by** the `leads` tester, a model. It suspended a leader, moved its shard away, replaced the disks of two former members and resumed the leader.
A second copy of the shard reported 1,013 sends saved, and all were lost. With two erased voters, the shard resumed without its last messages instead of waiting.

**Cause.** A quorum counts only one empty voter. But a resumed leader sends snapshots before its next tick makes it step down, and installing a
snapshot or restarting with rows turned `EMPTY` into `UNVERIFIED`. The leader and the two refilled voters were then an enlarged quorum.

**Fix.** A replica that accepts a snapshot while it is empty writes an `EMPTY_REPLICA` record in the same batch, and stays empty until a barrier entry verifies it.
The children of a split that an empty parent applies get the record with their first checkpoints.

Every learner starts empty, so this opened a new hole: a learner that was promoted and crashed before the record's deletion was flushed would be an
empty voter, and one lost disk would then stop the shard for good. A replica therefore reports itself empty until the deletion is durable, and a leader
promotes a learner only after its own report of being verified.

**Rejected.** Reusing `lost_records` of the hard state: recovery treats that flag as corruption if the shard has one voter, which a learner of such a shard sees.
The parent's loop also cannot write a child's hard state.

**Cost.** One new kind of record in the checkpoint store. Each promotion waits for one more flush of the learner's store, which was not measured.
`broker vouch` no longer accepts a replica that was refilled and not verified.

**Tests.** `MissingReplicaTest.snapshotsOfAStaleLeaderDoNotTurnTwoEmptyDisksIntoAQuorum` and `learnerIsPromotedOnlyOnceARestartCannotMakeItEmpty`.
