# Lowering a rate limit stopped the queue for minutes

**Found by** a model tester, who changed `max_deliveries_per_s` from 20,000 to 5 and back under load. The queue stood almost still for over 80 s. In other runs, 40 messages
were granted in one second at a limit of 2.

**Cause.** A shard sized its reservation by the limit that it knew, and the queue's first shard charged it at the one that it knew. 400 permits at 5 a second reserve 80 s. Nothing
ever shortened that wait, and at its end the shard got all 400.

**Fix.** All state of `DeliveryRateLimiter` now belongs to one limit.

- The first shard refuses a count that exceeds one slot of its limit, and the requester asks again.
- After a reduction, older permits and pending slots shrink to one permit per shard.
- After an increase or a removal, the first shard forgets the slots beyond 50 ms, and the shards that wait for one notice within 200 ms.

Reserving a duration and returning the count would need a new field, and so would not help before level 5. Cancelling every pending slot at a reduction was rejected as well: each
wasted slot then costs a whole interval of the low limit.

**Cost.** A waiting shard wakes five times a second. A shard that learns of an increase before the first shard does can still wait for one slot of the old limit.

**Tests.** `DeliveryRateTest.reservationsOfAHighLimitNeitherStallNorExceedALoweredOne` and `raisedLimitEndsTheWaitsOfAllShards`.
