# The last broker of a rolling restart served no HTTP client again

**Found by** a tester (a model).

**Symptom.** After a rolling restart, the Python and TypeScript clients used all brokers but the last.

**Cause.** A client left a broker when it failed, and nothing made one return. Behind a TCP load balancer, a busy connection lasted forever.

**Fix.** A client returns to the broker that it first chose at random, once that one's `/readyz` passes. A broker closes a connection after
the first response beyond an age of 5 minutes.

**Rejected.** Returning without a probe would stall a real request, possibly a renewal, for a whole timeout while the broker is paused.
A fixed interval would do the same each minute to the clients of a broker that is ready but cannot reach one shard, so the interval doubles.

**Cost.** One reconnection per connection every 5 minutes, and at most one probe a minute from a client that has failed over.

**Tests.** The tests of a return in `test_failover.py` and `failover.test.js`; `ConnectionRecyclerTest.closesAnOldConnectionAfterItsWholeResponse`.
