# A paused Java worker lost a deferral or parking in a long outage

**Found by** a model tester, whose shard had no quorum for longer than `sendTimeout`. With `max_attempts` 1, a deferred message and one that was to be parked were dead-lettered with "lease expired".

**Cause.** A running worker's next subscription revokes a lease whose nack has timed out. A paused or closing one [subscribes only for lost grants](stopped-consumer-loses-grants.md), and counted only a failed return as such.

**Fix.** A deferral, parking or dead-lettering that times out also counts as a lost grant. The message is delivered again without using an attempt, as for a running worker, so its handler decides again.
A plain nack is still left to expire, since it was meant to use an attempt.

**Cost.** One subscription after such an outage.

**Test.** `WorkerFaultTest.pausedWorkerRevokesALeaseWhoseDecisionTimesOut`.
