# Forwarding transfers through a grid

## Problem

At 600,000 outputs a second, each pair of 200 brokers exchanges 15 transfers a second in each direction. No acceptable delay batches those, so
transfers and their responses were about 0.9 frames per commit. `worker-assignment.md` has the method.

## Options

| Option | Frames |
|---|---|
| Spacing of up to 100 ms instead of 40, for requests and responses | 8% fewer in the simulator |
| One connection per pair for both directions, so that responses ride on transfers | By calculation 23% fewer, and two thirds fewer pure ACKs. Not built: the grid saves more, and both ends would have to serve and send requests on one loop. |
| Two hops through a square grid | Built |

The forwarder passes the request's bytes on unparsed, and stores nothing. Transfers were already safe against loss, repetition and reordering, so the
path may change at any time.

## Result

One simulated run each, at the same rate per pair:

| Brokers | Transfer and response frames per commit | p50, p99 in ms | Median broker's CPU |
|---|---|---|---|
| 24 | 0.81 → 0.58 | 358, 631 → 410, 696 | 32% → 32% |
| 48 | 0.88 → 0.60 | 250, 455 → 279, 494 | 36% → 36% |
| 100 | 0.90 → 0.48 | 236, 432 → 274, 504 | 47% → 45% |

The round trip was up to 50 ms with 24 brokers and 30 ms otherwise. The simulator charges 50 µs per frame and nothing for a pure ACK.
It cannot hold 200 brokers at this rate. The threshold of 100 brokers is an estimate.

On 200 real brokers, 4445516 ran `tidemark.json` once with the grid and then once without, on the same machines, for 30 s per rate. Both verified,
and the grid stays.

| Offered commits/s | Grid | Direct |
|---|---|---|
| 1.2 million: p50, p99 | 145, 549 ms | 160, 631 ms |
| 1.2 million: packets/s; network bytes per commit | 14,100; 8.9 KB | 15,700; 7.7 KB |
| 1.7 million: p50, p99 | 172 ms, 0.78 s | 279 ms, 6.7 s |
| 2.2 million: reached; p50 | 2.19 million; 226 ms | 2.01 million; 823 ms |

## Failures

- When either hop fails, the sender pings the destination directly, and meanwhile treats it as unreachable and asks the shard's other replicas.
  Simply retrying on the direct path would wait a second silence timeout for a broker that has lost power. In `ForwardingScenarioTest`, an output
  arrives within 2.5 s of a cut of either hop.
- **A slow forwarder is not bypassed,** so a slow broker delays twice as many transfers. With one of 24 brokers paused for 300 of every 400 ms, p99 in
  two steps of 10 s was 913 and 692 ms, against 815 and 647 ms with direct transfers. The longest stall was 2.4 s against 2.0 s.
- The grid ignores zones, so a body may cross between zones twice.
