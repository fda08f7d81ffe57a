# A change of the leader extended a lease by twice the documented time

**Found by** the `leads` tester, a model.

**Symptom.** After at most 67 ms without a leader, a commit that was sent 1,000 ms after its deadline succeeded. The bound is 500 ms.

**Cause.** A new leader added a grace of 500 ms to a clock that had been logged up to 500 ms earlier. It also logged nothing until it had
loaded a lease.

**Fix.** The clock is logged every 250 ms, from the start of a term until no deadline is known to exist, and the grace is 250 ms shorter.

**Cost.** An otherwise idle shard with leases writes four entries per second instead of two. Workers have 250 ms less to reconnect.

**Test.** `ShardClockTest.failoverExtendsALeaseByAtMostTheGrace`.
