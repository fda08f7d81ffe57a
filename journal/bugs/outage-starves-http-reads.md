# Requests that waited for a shard starved HTTP reads of other queues

**Found by** `OutageFloodTest`. A state read over HTTP, of a healthy queue, was refused for 102 s in one run and for over 120 s in the next.

**Cause.** A broker divides memory by connection, and the gateway had one connection for all callers with the same token. Large sends to the
stopped shard, which the gateway retried, used that connection's share of the pool for frames. Each waiting peek kept 3 MiB of the pool for
reads for 5 s, and the state read queued behind all of them.

**Fix.**

- Requests with a body of 64 KiB or more use a second client of the gateway.
- A read that waits for another shard moves to a pool of its own. If that is full, it waits only 20 ms.
- The gateway does not retry a `GET` whose caller has disconnected.
- The waiting reads of one connection take turns by queue. Under the flood it was admitted about 1 read in 16, in order of arrival.

**Failed attempts.** With only the first two changes, the slowest read took 39 s. Separating reads by their size left 48 s, and
separating states and routes from all other reads left 92 s: the flood repeats those too. All runs were on a loaded machine.

**Cost.** Up to twice as many connections from the gateway. Listings and reports of callers with one token still share one connection's turns.

**Tests.** `OutageFloodTest`, and for the parts `ClientCacheTest`, `ReadAdmissionTest`, `WaitTimeoutTest.peekWithoutMemoryToWaitTimesOutEarly` and
`AdminScanTest.readIsNotRetriedAfterItsCallerDisconnects`.
