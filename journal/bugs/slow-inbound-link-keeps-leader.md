# A leader behind a slow inbound link stays although its followers could serve

**Open.** It is a regression of [the fix for saturated links](saturated-link-deposes-leaders.md), and affects only availability.

**Found by** a model tester on 4c2b5ff0, with three broker processes and `loop-count=1`.

**Symptom.** All brokers ran, and one could receive 5 Mbit/s under a load of 300 commits of 30 KB per second. Its shards were slow until their leadership moved, which took over 60 s in the worst run.
At 10 to 30 Mbit/s, single runs showed no clear regression.

**Suspected cause.** It was not traced. Both followers' acknowledgements arrive late, so `Leader.expectsQuorum` waits up to 10 s for each response. The leader's heartbeats still arrive, so no follower starts an election.

**Attempt.** The leader stepped down if the delayed followers were a quorum by themselves. A follower counted only if its backlog had moved after its timeout, which excludes one that has crashed.
That made the test below pass, along with the other tests of `raft` and `SaturatedLinkTest`, but showed no gain on real brokers. Other work loaded the machine.

| Code | Runs | Commits in 60 s | Intervals of 10 s with under 2,000 commits |
|---|---|---|---|
| 0.5.1 | 8 | 14,055 to 20,358, median 17,400 | 0 to 2 |
| 4c2b5ff0 | 8 | 4,120 to 16,960, median 14,800 | 1 to 5 |
| Attempt | 2 | 14,331 and 12,863 | 2 and 2 |

Two runs cannot exclude a gain in the worst case. The rule was not kept, because it also deposes a leader whose followers both have slow links, where no successor is better.
One run of that case at 20 Mbit/s showed no difference: 7,435 commits with the rule and 7,012 without.

**Next step.** Trace the tester's case. The earlier fix also lets acknowledgements overtake queued entries and drops messages later. Either may keep the followers active, and then no rule about delayed followers applies.

**Test.** `DelayedLinkTest.leaderWithASlowInboundLinkYieldsToItsFollowers` is expected to fail. It shows the suspected cause in simulated time.

The attempt is `slow-inbound-link-keeps-leader.patch`, which applies to 5e8abfb1.
