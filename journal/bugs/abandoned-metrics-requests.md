# Abandoned requests without a token filled the heap

**Found by** the `guards` tester, a model. Clients requested `/metrics` with 8 KB of headers and disconnected. The broker ran out of heap within a minute.

**Cause.** The route used Vert.x's `blockingHandler`, whose task queue has no bound and keeps the requests of closed connections. The console's files did the same.
`/readyz` and `/safe-to-stop` kept each request until its probe had finished, which the test confirmed.

**Fix.** `SharedResultHandler` runs one computation per route at a time, shares its result, and forgets a request when its connection closes. A request that
arrives during a computation waits for the next one, so that a probe's result never predates its request. The console's files are cached and answered at once.

**Cost.** A request can wait for two computations. The cached files take their size in heap.

**Test.** `AbandonedRequestTest`.
