# A voter whose syncs take 2 s prevents every election that needs it

**Found by** a model tester, in a check of the fix for a slow candidate. Release 0.4 has it too. **Open.**

**Symptom.** One broker's log syncs took 2 s, and the leader was killed. No send was saved until that disk became fast, after 65 s. With the other follower killed instead, a send took 4 s.

**Cause.** A vote is sent once it is flushed. The candidate's timeout is 1 to 1.5 s, and the voter grants its next pre-vote without a flush, so each vote arrives for a term that has ended.

| Option, not yet tried | Risk |
|---|---|
| Double the timeout after each round whose pre-vote had succeeded, and let no replica campaign before its vote is durable | After a lost vote, the only candidate waits for seconds. |
| Count late votes during the next pre-vote, which the slow voter delays | The restart rule ties each vote to the incarnations of its own pre-vote. |

**Test.** `RecoveryLimitScenarioTest.shardElectsALeaderAlthoughOneOfItsTwoRunningVotersHasASlowDisk` is expected to fail.

At a load average of 150, with other programs writing to the same disk, a shard of `OutageFloodTest` once had no leader for 60 s while one of its three brokers was paused. This may be the cause, but the brokers' logs were not kept.
