# An uncommitted merge released the holds of later commits

**Found by** a model tester, on real brokers. A leader sealed a merge while it was cut off, and then answered a destination that waited for one of its
holds. Its successor lacked the merge. That destination delivered an output of the successor's next commit while the shard of the other output was down.

**Cause.** The seal raised `next_outbox_position` to that of the retired shards in the row that the running service uses. An empty outbox reports this position as
`completed_below` without a flush, since every position below it had been assigned, committed and stored. That no longer held after the raise.

**Fix.** The merge changes only the stored copy of the shard row. The service ends with that batch, so only one that starts after the commit sees a raised counter.

**Rejected.** A second counter that only `allocatePositions` advances. The ending service still handles calls, so it could allocate from the raised position,
and report that group as its oldest incomplete one. It would also leave the other raised counters visible.

**Cost.** A merge's entry has the shard row twice.

**Test.** `AbsorptionTest.uncommittedMergeReleasesNoHoldOfTheNextLeader`.
