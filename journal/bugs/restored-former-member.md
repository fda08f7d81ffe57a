# Two former members elected a stale voter

**Found by** the `review` tester, a model. One former member was restored from a copy and its replica was deleted again. Another was erased. With their votes,
a voter that had missed the move led a second group, and a send that it reported saved was lost.

**Cause.** Any tombstone counted as `UNVERIFIED`. This one came from a rolled-back log, and no barrier entry ever verifies a former member, so it
stayed damaged for good without counting against the limit of one empty voter. A skipped split of a restored parent had the same effect on the child.

**Fix.** A removed replica keeps its tombstone and counts as `EMPTY`. A replica without rows that claims anything else starts at once, and not when a peer
calls on it, so the controller sees it and removes it if it is no member. Existing tombstones are covered.

The reviewer's patch let a replica that was verified at its removal stay `UNVERIFIED` until the next restart. No quorum needs that, since a restart may
come at any time. Without the exception, a shard that has no running replica is always empty, and a field went away.

**Cost.** None in the protocol or the stored format.

**Tests.** `MissingReplicaTest.restoredAndErasedFormerMembersDoNotElectAStaleVoter` and `formerMemberThatSkipsASplitAfterARestoreDoesNotElectAStaleVoter`.
