# Two followers cancelled each other's campaigns

**Found by** a model, in the first run of `fleet-faults`, on saturated cores.

**Symptom.** After a kill, three of eight shards served only after 2.2 to 4.2 s, and the others within 1.6 s. With a delay of 250 ms per message,
the test cluster needed further terms in a third of its failovers, and in some had no leader after 20 s.

**Cause.** Both followers start a pre-vote when the leader's connection resets. With equal logs the lower ID wins, but only during the first two ticks.
Requests that crossed later were both granted, and both replicas cancelled their campaigns. Each yields only [once per term](repeated-pre-vote.md),
so after the election timeout both could become candidates and split the vote. The next term began in the same way.

**Fix.** The lower ID still grants a late request, but keeps its campaign. Votes and quorums are unchanged.

| Killed leader of three, 300 seeds; delay per message | Median and p99 before, s | After | Failovers with further terms: before | After |
|---|---|---|---|---|
| 10 to 90 ms | 0.43, 1.4 | 0.43, 0.69 | 0 | 0 |
| 50 to 250 ms | 1.7, 4.9 | 1.2, 1.9 | 25 | 0 |
| 250 ms | 2.8, 16.5 | 1.8, 2.8 | 114 | 0 |
| 400 ms | 4.4, over 20 | 4.4, 7.2 | 94 | 54 |

**Cost.** With five voters, more failovers use a further term at some delays: 96 instead of 78 at 50 to 250 ms. Their p99 fell from 3.8 to 3.2 s.

**Test.** `ElectionTest.delayedPreVoteRequestsDoNotCancelBothCampaigns`
