# Wire format and buffers

## Problem

Messages of 1-4 KB cross a broker several times: in from a client, out to followers, into the log, out to a worker. The format
must evolve across releases, survive malformed input, and cost little per message and per packet.

## Options

These were compared by reasoning. Only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Hand-written codecs over reference-counted direct buffers | No copy and no garbage | Every queue, cache and retry path owns a count. A mistake is silent corruption. Each decoder needs its own bounds checks. |
| SBE | Fastest decoding | Fields must be read in order, and Agrona needs `--add-opens` in the users' JVMs. |
| LightProto | Slices of Netty buffers | Mutable, reused messages and reference counts again |
| **Protocol Buffers over one heap array per frame, parsed with aliasing** | Immutable messages pass between threads. Payloads are slices. | One copy in and one out per hop, and a slice keeps its whole frame alive. |

A copy of 2.5 KB was estimated at 0.1-0.2 µs, against a budget of 17 µs per commit, so the safe option was taken. The price
is a rule: whatever is kept for long is copied out of its frame (`Frames.copySlice`).

## Framing

- A frame holds all requests of one loop iteration. Batching therefore grows with load and adds no delay when idle.
- Each commit is its own request, because an unavailable destination must delay only the commits that wrote to it.
- `FrameDecoder` copies from the socket buffer straight into the frame's array. Netty's length-field decoder first
  accumulates, which would be a second copy.
- The first draft sent requests directly behind the Hello. A refused connection then left every request's outcome unknown. The
  client now waits for the acceptance, so "could not connect" is a definite `UNAVAILABLE`, at one round trip per connection.
- Transfers and control requests use the client protocol, so leader discovery, liveness and retries are written once.
