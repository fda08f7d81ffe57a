# A late copy of a subscription used up attempts

**Found by** the `review` tester, a model, from the code.

**Symptom.** The network delays a `Subscribe`, and its retry is served and ends. The first copy then gets grants on a dead connection.
They expire and count an attempt, which with `max_attempts` 1 parks a message that no handler saw.

**Cause.** The shard compared sequences only with a subscription that was still open.

**A first fix.** A leader remembers the last sequence of the latest 512 workers that have reconnected, and refuses a subscription that is not later.
A copy still ran if this leader had not seen its retry, for which an ordinary partition is enough.

**Fix.** A subscription also needs a ticket of the leader, which only a sender that still gets responses can return. The client repeats its request,
and the updates of credit that it has sent meanwhile. Replicating the sequences does not help if no retry ever
arrives. A ticket that is cached for long would be valid in a request that is sent into a partition, so receives reuse one for only 20 ms.

**What remains.** A partition that begins after the ticket has arrived has the effect of a consumer that dies while it is subscribed: the shard
cannot know whether a handler ran. A request without the field `ticket`, as earlier clients send it, is not checked.

**Cost.** One more round trip, without a flush, when a worker subscribes to a shard, and for a receive that follows no other within 20 ms. The shards are asked in parallel.

**Tests.** `LeaseScenarioTest.subscriptionThatAPartitionDelaysCostsNoAttempt`. In `WorkerIdentityTest`: `lateCopyOfAnEndedSubscriptionGetsNoGrant`, and
`lateCopyGetsNoGrantFromANewLeader`, whose copy now has a client's `ticket` field.
