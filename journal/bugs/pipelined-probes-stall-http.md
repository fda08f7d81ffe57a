# Pipelined requests for static files and probes stalled other HTTP callers

**Found by** `FloodTest`, with [each request type alone](../client-memory.md#pipelined-requests-that-are-answered-at-once).

**Symptom.** 180 connections that pipelined `GET /`, `/healthz`, `/openapi.json` or `/readyz` delayed another caller by 8 to 25 s, and once by over 2 minutes. They need no token.

**Cause.** Each of these requests is answered before the next is decoded, so the limit of 32 unanswered requests never applied.

**Fix.** The requests of one read were all sent before any had an answer, so more than 32 in a read close the connection.

**Result.** In one run of each build, at the same time, the small client's slowest round during the flood of `GET /` fell from 15.4 s to 1.2 s.
The other paths stayed below 0.5 s in both.

**TLS.** A model tester stalled another caller for 16 to 30 s with 25 requests per TLS record. `LimitedConnection.ReadObserver` followed the TLS handler, so it reset the count for each
record. It is now first in the pipeline. In one run of each build with 180 such connections, a probe lost its connection after 18 s before the fix,
and the slowest of 23 probes took 1.3 s after it.

**Cost.** A client that exceeds the documented limit now loses its connection for these paths too.

**Tests.** `PipelinedRequestTest.limitOnPipeliningAppliesToImmediateResponses`, `TlsPipeliningTest`
