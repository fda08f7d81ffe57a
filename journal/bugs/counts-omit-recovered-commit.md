# After a failover, a queue's counts omitted a confirmed commit

**Found by** a model tester, which compared every answer with an exact model.

**Symptom.** A commit with a 2 KB output succeeded, and its leader was killed. In 2 of 5 runs, the queue then briefly had `leased: 1` and the old `committed_total`.

**Cause.** Such a commit is [confirmed by its destination's write](../one-write-commit.md), so the next leader must decide it again. Peeks and state listings
waited for that, but counts and rankings did not.

**Fix.** They wait for the shard's recovered commits, during the first 3 s after their recovery.

**What remains.** If the destination is unavailable for longer, the commit counts as a lease until it returns. The source cannot know the true count: its rows are
the same whether or not the output was stored. Refusing instead would hide the counts of the shard's queues throughout another shard's outage.

**Cost.** Counts can take 3 s longer after a failover.

**Tests.** `PrepareRecoveryTest.countsWaitForTheDecisionOfAStoredCommit`. `storedCommitCountsAsALeaseUntilItsDestinationAnswers` checks the remainder, which the guarantees define.
