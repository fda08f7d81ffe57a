# A Java worker starved a large shard among many small ones

**Found by** a model tester.

**Symptom.** One shard had a quarter of a queue's keys, and 24 had 1/32 each. With a constant backlog of 15 s at 300 messages/s, the whole backlog
collected on the large shard, whose messages waited 59 s.

**Cause.** An old backlog got four portions of credit per turn and the others one. That is 4 of 28 here, for a shard with a quarter of the traffic.

**Fix.** While the oldest backlog is much older than the mean, it gets every second turn. Its share can then reach four fifths with any number of
shards, and the others always share the rest in turn. A slow broker must not collect the whole capacity, so the extra turns stop while the shard has
half of it as unused credit.

| Concurrency, share of the large shard | Oldest message before | After |
|---|---|---|
| 16, 8/32 | 59.0 s | 17.8 s |
| 256, 12/32 | Not run | 17.2 s |
| 1, 8/32 | 109.5 s | 65.8 s |

Each is one run on an overloaded host. With a concurrency of 1 neither build kept up, and both backlogs grew to 55 s. In another such run of the fix,
the backlog grew to 25 s and the oldest message to 29.7 s.

**Rejected.** More portions for every old shard would make a round, and so the wait of a new backlog, quadratic in the number of shards.

**Cost.** New backlogs beside a much older one now share a fifth of a saturated worker; 24 of them had 24/28. A slow shard with the oldest backlog
reaches half of the capacity sooner. Each portion takes a few more comparisons and at most one set lookup, which was not timed.

**Tests.** In `CreditAllocatorTest`: `largeShardsAmongManySmallOnesKeepBacklogsOfSimilarAge`, and for the reverse starvation
`manyNewBacklogsShareAFifthOfTheCreditBesideAnOldOne` and `slowShardWithAnOldBacklogLeavesCreditForTheOthers`.
