# Under memory pressure, the gateway refused a healthy but distant shard

**Found by** a model tester. While another shard's requests held the memory for retries, 7 of 19 sends to a broker with a round trip of 600 ms got `UNAVAILABLE`.

**Cause.** The [timeout of probes and lookups](unanswered-requests-fill-http-memory.md) was a fixed 500 ms.

**Fix.** A connection records the duration of its last handshake, ping or routing request, and the timeout is longer by that, at most by 1.2 s.
The round trips that receives record were not used: a client that only sends has none. A probe's own duration would include a stall of its shard.

**Cost.** Requests for a distant silent shard keep their quota for one more round trip.

**What remains.** Before its first slow response, a distant broker is indistinguishable from a silent one. A request can still get the retriable `UNAVAILABLE` while
its connection is being opened, or just after the round trip has increased. `ProxyPressureTest.firstCommitAfterTheRoundTripIncreasesIsNotRefused` is expected to fail.

**Tests.** `ProxyPressureTest.lookupAndProbeMayTakeTheMeasuredRoundTrip` and `distantSilentShardFailsAfterTheTimeoutAndOneRoundTrip`.
