# Rebuilding the data path

## Problem

Release 0.1.0 spent about 60 µs of CPU and 23 KB of heap per commit, and its profile was flat. A program with only the same socket I/O,
checksums and flushes, the floor, needs 14 to 16 µs. We gave each layer a budget and changed the representation of the work:
[one write per body](one-write-commit.md), [shared buffers](shared-buffers.md), [packed frames](wire-format.md),
[held entries](held-entries.md), [state reads](state-reads.md), [queue logic](queue-hot-path.md) and [threads](threads.md).
Those entries have the gain of each change.

## Targets

The peak rose 1.6 times and the median latency at moderate load halved, but **most targets are missed**.
[Performance](performance-of-earlier-releases.md#main-job) has the methods and each run. The second column is from the same alternating runs, except
the first row, allocation and the 20 million keys, which were measured earlier.

| Measure | 0.1.0 | Target | Now | |
|---|---|---|---|---|
| Commits/s at p99 ≤ 100 ms | 130,000 for 12 s | 260,000 for 5 minutes, in three runs | 160,000 for 4 s in two runs of three. For 5 minutes, 200,000 at p99 258 ms, and 199,000 of 260,000 offered. | Missed |
| Peak on tmpfs | 165,000 | 1.3 times Kafka's, which is at least 259,000 | 263,000 | Missed |
| Broker CPU per commit at the peak | 62-64 µs | 28 µs | 37-42 µs | Missed |
| Heap allocation per commit | 23 KB | 2 KB | 3.2-3.9 KB | Missed |
| Disk bytes per commit | 7.7-9.0 KB | 6.5 KB | 6.6 KB over 5 minutes; up to 7.4 at the peak | Missed narrowly |
| Network bytes per commit | 8.1-9.3 KB | 7.5 KB | 7.2 KB over 5 minutes; up to 7.7 at the peak | Met below the peak |
| p50 at 60,000 commits/s | 22-23 ms | 10 ms | 12-13 ms | Missed |
| p99 at 2,000 sends/s | 7.0-8.3 ms | No worse | 9.0-9.9 ms | Missed: worse in each run |
| 20 million keys with state, against 1 million | 66% | 80% | See the [scale scenarios](performance-of-earlier-releases.md#backlog-state-and-disk) | |
| Each variant | | None slower | 1.04 to 1.55 times the throughput, and a lower p50 | Met, in one run each |
| Small payloads, one queue, many queues, named producers | | 1.5 times as fast | 1.46, 1.18, 1.55 and 1.49 times | Missed by three |

The variants' ratios are rough, because several runs, mostly of 0.1.0, reached all that was offered. Fan-out gained least. Without staging
it writes 11.8 KB per commit at 100,000 commits/s instead of 8.2. [Separate machines](performance-of-earlier-releases.md#separate-machines) had their own
targets of 8 KB of disk and 9 KB of network bytes.

## Layers

Each column divides the CPU per commit by the samples of one async-profiler run: 0.1.0 at 124,000 commits/s, and `0ad8c22` at 255,000
for 4 s. Batches grow with the rate, which is part of the gain: at 100,000 commits/s the total fell only from 82 to 71 µs.

| Layer | Before, µs | Budget, µs | Now, µs | What remains above the floor |
|---|---|---|---|---|
| Codecs and Netty | 18 | 4 | 6.1 | A record and a reply per request, and copies into and out of frames |
| Kernel and log flushes | 17 | 11 | 9.3 | The floor does this work too. The copy into the WAL takes 1.4 µs. |
| Write buffers | 11 | 3 | 4.5 | The leader's index of held rows, and applying surviving rows on three replicas |
| Queue logic and dispatch | 11 | 5 | 10.1 | Key, lease and flow bookkeeping. It now includes the body's copies into the entry and the grant. |
| RocksDB threads | 8 | 3 | 5.7 | Checkpoints and compaction |
| Raft and the JVM | 3 | 2 | 3.2 | 2.1 µs are compilation, since the profile began about 18 s into the load. |
| Total | 67 | 28 | 39 | 23 to 25 µs |

## What we got wrong

- **Short steps overstated the peak again.** Five minutes at 260,000 offered gave a fifth less than steps of 4 s.
- **Total CPU is no longer the limit.** That run left a third of the cores idle, and the floor wrote 1.8 GB/s to the disk on which Tiller
  wrote 1.3. Sends waited for one shard's send window. We did not isolate why that shard was slow.
