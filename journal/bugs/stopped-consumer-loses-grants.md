# A fault of another broker used up the attempts of HTTP workers

**Found by** a model tester, with Python workers on a healthy broker and pauses of 3 s of the others.

**Symptom.** With `max_attempts` 1, keys were parked with "lease expired", although no handler had seen their messages.

**Cause.** Only a consumer's next subscription revokes the grants that a failed connection has lost. A receive that had ended with the grants of
other shards never subscribed again, and the next receive has another worker ID. A paused or closed Java worker had the same gap.

**Fix.** If a subscription that had a ticket and credit ends with an unknown outcome, a stopped consumer subscribes again without credit, and lists the
leases that it got. It follows splits. The subscription stays open for 5 s, since a new leader revokes a lease only
when it has loaded it.

**Long outages.** The first fix gave up after 60 s, to bound the memory of ended receives. Only a shard that issues tickets can add to them, so the 60 s now
count from a failure that follows a ticket. An unreachable shard is tried until it answers, after the first minute once per second.

**Closing.** The client's close now waits for revocations, for up to one request timeout (`PendingRevocation`). The whole close timeout would have delayed
the exit of every idle worker by 30 s during an outage.

**Failed returns.** A second model tester cut a link for 12 s while a cancelled receive returned a grant. The return timed out after 8 s, and the revocation listed
that lease as held. A closing worker had the same gap after 60 s. A grant whose return times out now counts as lost.

**What remains.** The grants expire and count an attempt if the client cannot reach the shard before they expire or it exits. No fix in the client is possible: the shard then
has received exactly what it would from a consumer whose handler crashed, and that must count. Telling them apart needs a replicated confirmation before every handler starts,
which only isolated attempts have and older clients do not send. An attempt also counts if a new leader loads the lease later than those 5 s, or refuses the subscription for a forbidden queue.

**A reset after a long outage**, found by a model tester. The original subscription's failure started the 60 s, so an outage used them up, and one more reset
ended the revocation. An attempt that gets no ticket now extends the deadline by its duration. Restarting the 60 s instead would never end the revocations at a shard
that alternates between both kinds of failure.

**A deleted queue**, found by the same tester. `QUEUE_NOT_FOUND` for one queue ended the revocation for all of a worker's queues on that shard. A stopped worker now verifies their names
as a running one does, and subscribes to the remaining queues. That needs the controller within the 60 s, and a paused worker reports the deleted queue as an error.

**Cost.** One subscription for each receive and shard that a fault interrupts. A client that closes during such a fault takes 5 to 8 s longer. Without a fault, a receive scans
its subscriptions once more when it ends. Speed was not measured.

**Tests.** `LostGrantScenarioTest`, `ReceiveBacklogTest.revocationEndsAfterTheShardHasRefusedItFor60Seconds`, `revocationTimeoutCountsOnlyTheAttemptsWithATicket` and `*WhoseReturnTimesOut`. `lostGrantCostsOneAttemptAfterAPartitionBeyondItsLease` checks the remainder, which the guarantees define.
