# `apply-recovery` deleted the old replicas and then ran out of disk

**Found by** a model tester, with a backlog of 570 MiB on a volume of 1,000 MiB. The broker could neither finish nor start.

**Cause.** A backlog's bodies stay in WAL segments, which only a running broker's sweep freed. The new copy therefore needed the space a second time, and nothing checked that before the deletion.

**Fix.** `OfflineSweep` frees the segments that no remaining chunk refers to. Before the deletion, the command compares the new shards with the free space and what the deletion would free, and refuses if they cannot fit.
A repetition also reclaims the rows that an interrupted attempt staged.

A segment that a kept shard shares is not freed, and counts as used. Copying its values would need space as well, and rewrite shards that a recovery in place promises to leave alone.
The placement of the rebuilt shards still ignores sizes, because copies of the directories do not show the brokers' volumes.

**Cost.** Two passes over the chunks' summaries.

**Tests.** `ListTest.deletionOfAStoppedReplicaFreesItsSegments`, and `RecoverInPlaceTest` for the refusal.

**The refusal's first advice was wrong.** "Recover on empty brokers" fails once another directory has been converted, since the directories then belong to two clusters. The message now says so.
The capacity is still checked per directory, just before its conversion: directories on other hosts get separate commands in any case.
