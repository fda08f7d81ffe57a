# Pipelined HTTP requests filled the heap

**Found by** the `guards` tester, a model. 1,240 connections each sent a long poll and 30 requests with large headers behind it, and the broker ran out of heap.

**Cause.** `LimitedConnection` bounded only the number of waiting requests. Vert.x decodes and keeps each of them, and no pool was charged.

**Fix.** Each request that waits behind another is charged to the pool for HTTP requests until it is answered or its connection closes. If the pool refuses,
the connection is closed, because a refusal could only be sent after the earlier responses.

**Cost.** Pipelining clients lose their connection while that pool is full.

**Test.** `PipelinedRequestTest`.
