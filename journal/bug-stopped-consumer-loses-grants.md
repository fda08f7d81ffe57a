# A fault of another broker used up the attempts of HTTP workers

**Found by** a model tester, with Python workers on a healthy broker and pauses of 3 s of the others.

**Symptom.** With `max_attempts` 1, keys were parked with "lease expired", although no handler had seen their messages.

**Cause.** Only a consumer's next subscription revokes the grants that a failed connection has lost. A receive that had ended with the grants of
other shards never subscribed again, and the next receive has another worker ID. A paused or closed Java worker had the same gap.

**Fix.** If a subscription that had a ticket and credit ends with an unknown outcome, a stopped consumer subscribes again without credit, and lists the
leases that it got. It follows splits, and tries for 60 s after it stopped. The subscription stays open for 5 s, since a new leader revokes a lease only
when it has loaded it.

**What remains.** The grants expire and count an attempt, as those of a crashed consumer do, if the whole client is closed first, if the shard is unreachable for
those 60 s or loads the lease later than those 5 s, or if it refuses the subscription for a deleted or forbidden queue.

**Cost.** One subscription for each receive and shard that a fault interrupts. Without a fault, a receive scans its subscriptions once more when it ends.
Speed was not measured.

**Test.** `LostGrantScenarioTest`. Its `lostGrantCostsNoAttemptAfterAPartitionOf70Seconds` is expected to fail: the first delivery is attempt 2.
With 50 s it passes.
