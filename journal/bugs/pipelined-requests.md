# Pipelined HTTP requests filled the heap

**Found by** the `guards` tester, a model. 1,240 connections each sent a long poll and 30 requests with large headers behind it, and the broker ran out of heap.

**Cause.** `LimitedConnection` bounded only the number of waiting requests. Vert.x decodes and keeps each of them, and no pool was charged.

**Fix.** Each request that waits behind another is charged to the pool for HTTP requests until it is answered or its connection has closed and its running operation has ended. If the pool refuses,
the connection is closed, because a refusal could only be sent after the earlier responses.

**Failed attempt.** The first fix charged only the request line and the headers. Another tester, a model, then filled the heap with bodies, one-byte chunks and trailers.
Charging those still failed with chunks, because the charge ended at the close while the cancelled long poll kept the requests reachable.

**Cost.** Pipelining clients lose their connection while that pool is full.

**Test.** `PipelinedRequestTest`.
