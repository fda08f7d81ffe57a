# A paused worker started a handler on an expired lease

Found by the `http` and `java` testers, both models.

## Symptom

A worker was stopped with SIGSTOP while a grant was on its way. Another worker committed that message and its successor. On resuming, the
first ran its handler. The commit was refused, but outside effects came out of order.

## Cause

All three clients counted a lease from the time at which they read it.

## Fix

They count from a time that must precede it. For a renewal or an HTTP receive, that is when the request was sent. For a Java grant, it is
when the worker sent the last request that the shard has answered. If the lease may have expired by that count, or in Java may be half over,
it is renewed before the handler starts.

## Rejected

Neither was built. A timer that detects pauses misses delays in the network. Counting from the credit would renew nearly every grant of a
lightly used worker with a high concurrency.

## Cost

After half a lease without a request to a shard, a Java worker's next grants from it wait for one renewal. Python and TypeScript need it
only with leases of about a second or less. Not measured.

## Test

`WorkerFaultTest`: `grantThatMayHaveExpiredInTransitStartsOnlyAfterARenewal` and `renewalCountsFromItsRequest`; the tests of expired leases
in `test_worker.py` and `worker.test.js`.
