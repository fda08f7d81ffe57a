# HTTP, the command line and TLS beside the Java client

## The worst gap: one commit per HTTP request

An HTTP worker receives a batch but paid a round trip and a flush for each commit. We expected this to be the worst gap, built
`POST /v1/commits` first, and then timed both routes alternately in the same cluster with `tiller bench-interfaces`
(method in `docs/performance.md`).

| Consuming, messages/s in three rounds | 100 B | 100 B with TLS | 256 KiB |
|---|---|---|---|
| Java | 261,042; 312,828; 355,828 | 289,339; 296,929; 357,978 | 2,117; 2,977; 3,512 |
| HTTP, single commits | 11,836; 13,089; 13,260 | 6,088; 7,496; 8,264 | 1,375; 1,463; 1,584 |
| HTTP, batched commits | 85,741; 105,033; 123,600 | 81,988; 85,838; 100,855 | 1,499; 1,548; 1,654 |

Batching alone gains 8 times at 100 B, which cuts the gap to Java from 24 times to 3. It gains almost nothing at 256 KiB. The commits of a
batch stay independent, so the gateway adds no guarantee of its own. Raising the worker's concurrency instead was not measured.

Gaps that remain, not profiled:

- Bulk send is 3 to 6 times slower than a warm Java client. It reached 60,000/s on 100,000 lines and 100,000/s (one round) on 200,000, which
  suggests a fixed cost above a second for starting the JVM and compiling.
- TLS costs the Java client about 5% at 100 B and 31-43% at 256 KiB. A native TLS provider was not tried.

A search among 60,000 queues took 32-128 ms over HTTPS (28 requests on an overloaded host), so the controller needs no index.

## What the tests and review found

- A revoked token could still open, and so fence, its own producers over an open connection, and a token without a send right
  could claim producer names. Opening names no queue, so no right was checked. Both are now refused before dispatch.
- A malformed percent-escape in a query was answered with 503 `OUTCOME_UNKNOWN`, which tells a client to retry for ever.
- A client without TLS saw only "closed by the peer".
- By reading: purge ignored its body, so `{"key": ...}` would have emptied the whole queue; an unpaired surrogate in JSON would
  have been encoded as `?`; and a bad certificate would have appeared only as an unreachable peer.
- A wrong assumption in a test: a named producer's first failed send to a full queue is not always 429. One run answered
  `OUTCOME_UNKNOWN`, which is allowed after an unanswered attempt; the test repeats the request, as the manual tells users to, and
  requires 429 and an exact count. That run's log was not kept, but the symptom was reproduced later. The gateway's client retries a refused
  send for 8 s, and an attempt in flight at that timeout has an unknown outcome. `RetryingRequest` starts none in the last tenth since a
  commit made minutes before this test's. Of 600 sends to a full queue on three brokers, 10 ended as `OUTCOME_UNKNOWN` without that
  margin and none with it. `LowLevelClientTest.sendThatIsAlwaysRefusedHasNoAttemptInFlightAtItsTimeout` fails without it. The HTTP test
  keeps its retry, because a stall of 800 ms still makes `OUTCOME_UNKNOWN` the only true answer.
