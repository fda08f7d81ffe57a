# Pipelined requests for a static file exhausted direct memory

**Found by** a model that ran `OutageFloodTest` on busy CPUs. In 4 of 4 runs on two shared cores, the broker halted with an `OutOfMemoryError` for
direct memory. One HTTP connection held up to 761 MiB of unsent responses, although its pool has 128 MiB.

**Cause.** `OutputLimiter` charges output when it is flushed, and Vert.x flushes only after all the input of a poll. A static file is answered at once,
so its requests never count as unanswered. A slow broker finds thousands of them in one poll, and `/openapi.json` has 58 KB.

**Fix.** `LimitedConnection` flushes earlier output before it passes on more input. A refusal of the pool then closes the connection.

**Wrong guess:** fragmentation in Netty's allocator. The unpooled allocator ran out too.
**Rejected:** charging each write in `OutputLimiter`, because TLS keeps unflushed output before it reaches that handler.

**Cost.** One write call for each pipelined response that is answered at once.

**Test.** `PipelinedRequestTest.fullOutputPoolStopsImmediateResponses`. On the same cores, `OutageFloodTest` then passed 4 of 4 runs,
with at most 308 MiB of direct memory.
