# A late copy of a subscription used up attempts

**Found by** the `review` tester, a model, from the code.

**Symptom.** The network delays a `Subscribe`, and its retry is served and ends. The first copy then gets grants on a dead connection.
They expire and count an attempt, which with `max_attempts` 1 parks a message that no handler saw.

**Cause.** The shard compared sequences only with a subscription that was still open.

**Fix.** A leader remembers the last sequence of the latest 512 workers that have reconnected, and refuses a subscription that is not later.
A ticket was not built: it would add a round trip to every receive from every shard.

**What remains.** A copy still runs if this leader has not seen its retry or has forgotten it. That has the effect of a consumer that dies
after its request.

**Cost.** One hash lookup at the start and the end of a subscription.

**Test.** `WorkerIdentityTest.lateCopyOfAnEndedSubscriptionGetsNoGrant`. `lateCopyGetsNoGrantFromANewLeader` is expected to fail.
