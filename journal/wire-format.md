# Wire format

## Problem

Messages of 1-4 KB cross a broker several times: in from a client, out to another shard, into the log, out to a worker. The format
must evolve across releases, survive malformed input, and cost little per message and per packet.

Release 0.1.0 used Protocol Buffers over one heap array per frame, parsed with aliasing. It was chosen by estimating a copy of
2.5 KB at 0.1-0.2 µs. That guess left out the allocation of the arrays and the builders around each request: in a profile of the
main job, codecs and Netty took 18 of 67 µs per commit.

## Options

| Option | Result |
|---|---|
| Protocol Buffers for everything | The profile above |
| SBE or LightProto | Not built. Agrona needs `--add-opens` in the users' JVMs, and both have mutable, reused messages. |
| Packed columns, with one call per shard and frame | Not built. Every commit waits for the log and is answered alone, so it needs a handle anyway, and on a large cluster a frame has about one request. |
| Reusable flyweights over the frame | Not built. A handler that waits would have to detach them, and the sending side would need a second set of types. |
| **Items with a fixed header. The frequent ones decode to small immutable records of slices; the others stay Protocol Buffers.** | Chosen. `docs/internals/architecture.md` has the layout. |

- One record serves both directions, and decoding checks every bound on the connection's loop. A shard's loop sees no undecoded byte.
- The call holds the frame and its memory reservation, so a handler that waits retains nothing itself.
- The request ID moved into the header. The usual result of a commit or send is then a constant of two bytes, which needs no packed form.
- Applications keep deliveries for as long as they like, so the client copies each grant to the heap. No grant pins a frame.
- Grants are encoded on the shard's loop and copied once more into the connection's frame. That copy is 0.7-0.8% of the brokers' CPU.
- The handshake kept its encoding, so either side of protocol 1 gets `UNSUPPORTED_VERSION`.

## Gains

The main job at 100,000 commits/s on three brokers of 4 cores, on a shared machine, one run per row. Values are per commit, parent
against change.

| Change | Storage | Brokers' CPU, µs | Brokers' allocation, KB | Load generator's CPU, µs |
|---|---|---|---|---|
| Packed sends, commits, credit updates and grants | tmpfs | 77.3 → 68.7 | 29.6 → 18.7 | 33.8 → 32.9 |
| The same | Disk | 68.3 → 71.9 | 31.7 → 24.9 | 26.8 → 23.9 |

That parent already converted requests to the new records by copying, which inflates its allocation: it was 22 KB before. In the
run on disk the change fell behind (p99 4.4 s against 0.28 s); a repetition without the parent had 64.2 µs, 20.0 KB and a p99 of 0.16 s.

Two smaller changes were timed together on tmpfs, one run each. One affects only brokers and the other only clients. Neither moved
the total CPU beyond the noise, so their own shares are given too.

| Change | Its share of the CPU profile | Totals per commit |
|---|---|---|
| A send with its session and keys in memory needs no operation, pins or response builder | Sends and response encoding, 2.5 → 1.6% | Brokers at 100,000 commits/s: 71.0 → 73.0 µs, 5.2 → 5.0 KB. At 150,000: 51.7 → 52.0 µs, 4.3 → 3.9 KB. |
| The client batches its timers, and keeps runs and sends in intrusive lists | Timers and those sets, 3.9 → 0.8% | Load generator on 4 cores at 150,000 commits/s: 23.6 → 23.1 µs; p99 186 → 520 ms |

Passing grants to the connection as parts of a frame, without the second copy, gained nothing measurable
(`wire-format-grant-parts.patch`). In two pairs of runs at 180,000 commits/s, the affected code's share went from 3.6 to 2.6% and
from 3.1 to 3.5%, and the total from 47.2 to 47.5 µs and from 49.6 to 46.1 µs. The connection's own copy probably takes over the cache misses.

At that rate, codecs, dispatch and the handling of sends take 13-14% of the brokers' CPU, about 6.5 µs per commit, without Netty and
the kernel. Encoding grants takes 2.1%, decoding requests under 2%, and the hand-offs between loops about 1%.

`CommitHandler` had its own copy of the constant commit response, so the frame writer did not recognize it and used Protocol Buffers.
Encoding responses was 5% of the 3.3 KB allocated per commit in one profile at 183,000 commits/s. It now uses the shared constant.

## Malformed input

`MutatedFrameTest` changes the bytes of valid frames and executes what still decodes. Jazzer 0.22.1 ran the same two entry points and
`FrameSize` for 180 s, 2.5 million inputs, without a finding.

A second Jazzer run, on 0ad8c22, gave 2.0 million inputs in 120 s to the decoders of transfers, forwarded requests, leader watches, peer frames and
the mutations of both formats, also without a finding. It executed no request. The seeded equivalents are in `TransferViewTest`, `PeerFrameTest`,
`MutationDecoderTest` and `MutatedRequestScenarioTest`, which sends its requests to simulated brokers.

## Framing

- A frame holds all requests of one loop iteration. Batching therefore grows with load and adds no delay when idle.
- Each commit is its own request, because an unavailable destination must delay only the commits that wrote to it.
- The first draft sent requests directly behind the Hello. A refused connection then left every request's outcome unknown. The
  client now waits for the acceptance, so "could not connect" is a definite `UNAVAILABLE`, at one round trip per connection.
- Transfers and control requests use the client protocol, so leader discovery, liveness and retries are written once.
