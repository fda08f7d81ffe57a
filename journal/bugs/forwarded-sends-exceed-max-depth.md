# Forwarded sends filled a queue far beyond `max_depth`

**Found by** a model tester.

**Symptom.** A queue of one shard with `max_depth` 100 took 3,000 to 6,000 messages from eight anonymous HTTP producers, each with one request of 1,000.
The refusal that finally came took 8 s, and said only that the destination was "full, overloaded or unavailable".

**Cause.** A producer's shard learned that the queue was full only from the response to its own transfer, so every such shard had one request free.
The gateway then retried the refusal like a passing overload.

| Option | Verdict |
|---|---|
| The destination refuses the transfer | The sequence is already consumed, and the stream's later records, outputs included, would wait. |
| The source polls the depth before it accepts | Concurrent sends all see the same depth, so the excess grows with the number of shards. |
| The destination grants credit in advance | Unused credit refuses other senders of a queue that is not full. |
| A reservation that each stored record reduces | A source that fails leaves a remainder, which steady traffic passes on to newer reservations for ever. |
| **A reservation per send, with an ID, a release and an expiry** | Chosen |

**Fix.** `DepthReservation` asks each destination before the send runs, and `ReservedDepths` counts the granted messages there, in memory. The source
releases them when the send is refused or stored. Stored messages thus count twice for a moment. So only the real depth sets `Failure.at_max_depth`, which
ends a low-level request after 3 ms of retries. A refusal because of reservations is retried as before. Producers retry both, since the limit is their back-pressure.

**Cost.** For a forwarded send to a queue with a limit: one more round trip and two more requests per destination, without a flush. Other sends cause none.
Speed was not measured. The requests wait for feature level 4, so the old bound applies until an upgrade is finalized.

**Tests.** `ForwardedDepthTest`, `HttpRefusalTest.concurrentForwardedSendsExceedMaxDepthByOneRequest`.
