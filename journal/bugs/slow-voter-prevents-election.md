# A voter whose syncs took 2 s prevented every election that needed it

**Found by** a model tester, in a check of the fix for a slow candidate. Releases 0.4 and 0.5.0 have it.

**Symptom.** One broker's log syncs took 2 s, and the leader was killed. No send was saved until that disk became fast, after 65 s. With the other follower killed instead, a send took 4 s.

**Cause.** A vote is sent once it is flushed. The candidate's timeout is 1 to 1.5 s, and the voter granted its next pre-vote without a flush, so each vote arrived for a term that had ended.
A slow candidate likewise discarded its votes before its own term was durable.

**Fix.** A replica whose vote is not yet flushed neither starts nor grants a pre-vote, so no later term starts if the quorum needs it. A `Candidacy` keeps a term's votes until that term ends or has a leader.
It has its own copy of the incarnations that were known at its start, so a later pre-vote makes no vote countable. The Spin models have no timeouts, and already let a candidate count votes for that long.

With the fix, the tester's script saved that send after 14 s.

**Rejected.** Doubling the timeout after each failed round: after a lost vote, the only candidate would wait for seconds. With the fix, a lost vote still costs one election timeout.

**Cost.** A pre-vote that arrives during such a flush is granted up to a tick later. No message changed. The fix needs both the candidate and the slow voter to have it.

**Tests.** `SlowVoteTest`, whose nine combinations of slow disks all fail without the fix, and `RecoveryLimitScenarioTest.shardElectsALeaderAlthoughOneOfItsTwoRunningVotersHasASlowDisk`.

At a load average of 150, with other programs writing to the same disk, a shard of `OutageFloodTest` once had no leader for 60 s while one of its three brokers was paused. This may be the cause, but the brokers' logs were not kept.
