# The main job against the baseline

`baseline` (`9c75b1c`) and `7d41214` alternated three times on an otherwise idle 32-core virtual machine: `freight.json`, three brokers of
4 cores on one disk, 6 s per rate. Each commit ran with its own client and defaults.

| Commits/s | Measure | Baseline | `7d41214` |
|---|---|---|---|
| 50,000 | p50 ms | 13, 15, 11 | 22, 24, 27 |
| | p99 ms | 24, 44, 20 | 39, 54, 60 |
| | CPU µs per commit | 164, 171, 166 | 139, 139, 140 |
| 100,000 | p50 ms | 68, 32, 21 | 45, 45, 50 |
| | p99 ms | 528, 98, 67 | 91, 87, 117 |
| | CPU µs per commit | 87, 97, 94 | 80, 76, 79 |
| | Disk bytes per commit | 12,472, 13,272, 13,198 | 7,321, 7,303, 7,433 |
| | Sent bytes per commit | 11,631, 12,391, 12,449 | 8,068, 8,049, 8,169 |

Together the changes save 16% of the CPU, 45% of the disk bytes and 35% of the network bytes. **They also nearly double the median latency
at moderate load**: loop pacing and staged outputs each trade latency for resources. At 100,000 commits/s the p99 is no better than the
baseline's. The baseline was not offered more in these runs.

## Wrong guesses

- We took the disk for the limit, from a figure of 1.15 GB/s, and built two ways to write less before timing the baseline on an idle
  machine. That machine's disk took 1.3 to 1.5 GB/s, and CPU ran out at about the same rate.
- Short steps overstated the peak. An earlier sitting reached 140,000 commits/s at a p99 of 113 to 153 ms by steps of 20,000. In this
  one, a step from 100,000 to 140,000 fell behind or exceeded 400 ms in all three runs.

## Following the bottleneck

The brokers used 5.9 cores at 40,000 commits/s and 8.6 at 140,000, so a further commit costs about 27 µs and the rest is spent per loop
iteration. 100 B messages cost almost as much as 1-4 KB ones, so copying bodies is not the cost. A dependent load took 155 ns in 16 MB
and 269 ns in 1 GB of memory: beyond the 1 MB level 2 cache, this machine has in effect no cache.

Each change below alternated with its parent three times, on the setup above, unless it says otherwise.

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| Write buffers of a sixteenth of the heap (192 MiB) instead of 64 MiB | Thousand commits/s of 160 offered | 131, 141, 129 | 141, 156, 156 | Yes |
| Flushes at most 1 ms apart instead of 2 ms | p50 at 140,000, ms | 160, 57, 57 | 47, 45, 51 | Yes |
| | p99, ms | 6,488, 126, 145 | 97, 95, 123 | |
| | CPU per commit, µs | 72, 63, 62 | 60, 59, 63 | |
| Staging the bodies of forwarded sends, with named producers only | Disk KB per commit at 120,000 | 11.7, 11.6, 10.9 | 8.9, 8.4, 8.3 | Yes |
| | p99 at 120,000, ms | 3,965, 1,368, 195 | 240, 159, 120 | |
| | p50 at 60,000, ms | 38, 37, 33 | 47, 45, 38 | |
| A WAL that keeps its size: half the retention while all peers are present, and more spare segments | p99 in the 8 s after a rise to 124,000, ms | 159, 262, 129 | 647, 220, 127 | Yes, though no gain was shown |
| Six batches in flight, 1 ms flushes and loop pacing only above 62% utilization, together | p50 at 100,000, ms | 45, 45, 41 | 37, 28, 32 | Only the flushes |
| | p99 at 120,000, ms | 251, 130, 107 | 158, 114, 156 | |
| | CPU per commit at 100,000, µs | 83, 86, 79 | 97, 98, 99 | |
| Loading the slots and records of 64 mutations before applying them (`eb79484`); five pairs with different settings | CPU per commit at 120,000, µs | 79, 77, 71, 72, 67 | 73, 74, 74, 69, 71 | No |

These had two runs each and no control on an equally quiet machine. None was kept.

| Option | Result |
|---|---|
| ParallelGC in the brokers | p99 196 and 98 ms at 120,000 commits/s, at the same CPU time |
| Deferring the third copy for three ticks | About 6% fewer disk bytes, with p99 92 and 124 ms. It would also lengthen leadership transfers. |

Four shards per broker instead of three were timed only together with other changes. `freight-peak.json` then took up to 8% more CPU per
commit at 100,000 commits/s, so the default stayed.

- **Saturation was a feedback loop.** Once the messages in flight exceeded the write buffers, checkpoints wrote them to RocksDB, which took
  1.4 of a broker's 4 cores and raised disk bytes per commit from 8 to 13 KB. Larger buffers move that point; they do not remove it.
- **A trace of slow flushes and iterations** showed flushes of 30 to 74 ms in the seconds after the rate rose, when the WAL grows, and single
  ones of up to 228 ms later. Garbage collection pauses were 5 to 7 ms in the steady state. We blamed the WAL's growth, but the change against
  it did not show in the latencies.
- **The total against `baseline`**, three alternating runs at `3a2a719`: the peak rose from 99, 120 and 99 to 164, 159 and 159 thousand
  commits/s. At 100,000 offered, p99 fell from 185, 168 and 6,881 ms to 97, 79 and 92 ms, CPU from 95, 96 and 118 µs to 84, 83 and 84 µs,
  and disk bytes from 13.3, 13.4 and 17.0 KB to 7.8 KB. p50 went from 33, 28 and 623 ms to 44, 40 and 44 ms.
- **Two five-minute runs missed 100 ms**, while the host withheld 439 and 220 CPU seconds. At 120,000 commits/s the backlog of the cold start
  took a minute to clear, and many later seconds were slow. At 110,000 the run fell behind in its last half minute and averaged 108,500.
  Before these changes, one five-minute run held 100,000 commits/s at p50 41 ms and p99 84 ms.

## Five minutes at 100,000 commits/s

To exclude a regression, `ba739b5` and `bf9a071` alternated three times on a machine that ran nothing else, with 25 s of warm-up.

| | `ba739b5` | `bf9a071` |
|---|---|---|
| Commits/s | 69,600, 78,500, 100,000 | 78,700, 102,900, 100,000 |
| p99 | 103 s, 95 s, 73 ms | 77 s, 25 s, 59 ms |
| CPU per commit, µs | 149, 119, 72 | 118, 73, 72 |

The first four runs were 18 to 21 s behind when the warm-up ended, and their longest collection pauses were at least twice those of the last
two. We assume contention on the host, although it reported only 8 to 26 s of waiting. The fourth run caught up after 104 s and then had
one slow second. **A cold start at full load is the weak point**: on a slow machine it leaves a backlog that lasts minutes.

`--ramp` takes the start out of the measurement, as the Kafka benchmark's warm-up rate does; it does not make a start faster. With it, the
five-minute p99 follows the steal time ([below](#release-010)). Even 80,000 commits/s missed 100 ms while the host withheld three or four cores.

**Five minutes of Kafka failed.** Its peak would write 270 GB, so we set a retention of 25 s. After ten minutes its brokers had written
about 70% of the run's bytes, and we stopped it. The file system discards deleted blocks and the host was busy, so we do not count that
against Kafka, and ran it for 55 s without retention instead.

## One queue, before and after the commit window

The variants reached up to a quarter less than in the previous sitting, so `1efc645` and `f2480ec` alternated three times on `one-queue.json`.

| | `1efc645` | `f2480ec` |
|---|---|---|
| Thousand commits/s of 170 offered | 129, 128, 125 | 118, 130, 136 |
| p99 at 100,000 commits/s, ms | 206, 114, 167 | 313, 203, 125 |

The lower peak belongs to the machine. The tail may be a cost of the window, since the runs of busy keys exceed 16 KiB; we did not isolate it.

## The total and its parts

`baseline` and the brokers and clients of `f2480ec` alternated three times with `--warmup 20 --duration 6 --rate 15000,40000,90000`.
The host was busier than in the comparison at `3a2a719`, which cost the baseline more: the ratio of the peaks is 2.0 here and 1.6 there.

| Commits/s offered | Measure | Baseline | `f2480ec` |
|---|---|---|---|
| 30,000 | p50 / p99, ms | 20 / 136, 23 / 187, 10 / 27 | 18 / 33, 26 / 54, 15 / 27 |
| 80,000 | p50 / p99, ms | 190 / 578, 137 / 696, 44 / 369 | 46 / 125, 60 / 154, 37 / 75 |
| | CPU per commit, µs | 118, 108, 110 | 100, 104, 98 |
| | Disk per commit, KB | 13.6, 13.3, 13.3 | 8.0, 8.3, 7.9 |
| 180,000 | Thousand commits/s | 77, 57, 74 | 136, 128, 148 |
| | Steal time of the run, s | 90, 84, 20 | 32, 67, 17 |

Each gain below is from at least three alternating runs against the parent commit, or against the same build with the change off. The
commit window's control is a few unrelated fixes older. The loads differ, so the gains do not add up.

| Change | Gain by itself | Runs and costs |
|---|---|---|
| Loop pacing | 25 to 31% less CPU | `loop-pacing.md` |
| Two uncommitted batches | 11 to 12% less CPU | `loop-pacing.md` |
| Four loops | A steadier p99, for 15% more CPU | `loop-pacing.md` |
| Deferring the third copy | A fifth fewer disk and network bytes | `deferred-replication.md` |
| Staged outputs; staged forwarded sends | A quarter fewer disk bytes each | `staged-outputs.md`, above |
| Larger write buffers | A 13% higher peak | Above |
| Flushes 1 ms apart | Median p50 from 57 to 47 ms near the peak | Above |
| A hash table per row table | A third less time to apply, in a microbenchmark | `write-buffer.md` |
| Chained wake-ups of handlers | 7 to 25% less CPU on the client's I/O thread | `client-credit-allocation.md` |
| Inlining limits | 14% less CPU after a start | `jvm-options.md` |
| Halving a refused pipeline; the send window; pacing it | 14%, 25% and 11% more commits under overload | `send-throttling.md` |
| Dropping an unused window; no staging for quiet queues | Half the quiet p99; a 17% lower quiet p50 | `send-throttling.md` |
| Frame spacing; a margin for slow networks | 10% and 13% more commits on 24 brokers | `packets.md` |
| One transfer connection per pair | 20% fewer packets | `packets.md` |
| The commit window | Twice the commits of an overloaded fan-out | `commit-window.md` |

Timed in the same way, these showed no gain beyond the spread: connections on the owning loop, the later onset of pacing, the adaptive
recall timeout, both retunings of frame spacing, both rules for the low throttle margin, a WAL of constant size, prefetching, timer
buckets, overwriting the state cache, the ordered index, huge pages and larger heap regions.

## Release 0.1.0

These figures precede the [rebuilt data path](data-path.md). Tiller and Kafka 4.4 with transactions alternated three times on the setup
above, with 6 to 10 s per rate. Every run verified every effect.

| | Tiller | Kafka, fsync on | Target | |
|---|---|---|---|---|
| p99 at 100,000 commits/s offered | 97, 79, 92 ms | 4.0, 3.5, 3.9 s | | |
| p99 at 120,000 commits/s | 122, 109, 101 ms | Not reached | 100 ms at twice Kafka's peak | Missed |
| Short peak at any latency, thousand commits/s | 164, 159, 159 | 89, 99, 91; tuned further, 106 and 110 | | |
| The same on tmpfs | 166, 172, 181 | 233, 261, 260, of 260 offered | Three times Kafka | Missed |
| Broker CPU per commit at the peak on disk | 62, 59, 59 µs | 79, 46, 47 µs | 17 µs | Missed |
| The same on tmpfs | 63, 59, 54 µs | 38, 32, 32 µs | | |
| p50 at 2,000 sends/s | 4.5, 4.0, 4.2 ms | 552 ms | 3 ms | Missed |
| p99 at 2,000 sends/s | 7.7, 7.1, 8.0 ms | 754 ms | 10 ms | Met |
| Stall after `kill -9` at 98,000 commits/s | 364, 298, 375 ms | Not measured | 1 s | Met |
| Time with p99 above 100 ms after `kill -9` at 84,000 commits/s | 1 s | Not measured | 5 s | Met |

Five-minute runs of Tiller, with the CPU time that the host withheld:

| Commits/s offered | Warm-up | Thousand commits/s | p50 | p99 | Steal time, s |
|---|---|---|---|---|---|
| 80,000 | Ramp | 80, 80, 80 | 150, 62, 30 ms | 7,143, 238, **63** ms | 1,495, 983, 29 |
| 100,000 | Ramp | 100 | 48 ms | 126 ms | 182 |
| 100,000 | Full rate | 100, 100 | 37, 41 ms | 266, 129 ms | 132, 143 |
| 100,000, on another machine | Full rate | 79, 103, 100 | 29 s, 35 ms, 30 ms | 77 s, 25 s, **59 ms** | |
| 160,000 | Ramp | 144, 110, 124 | 16, 52, 43 s | 48, 107, 87 s | 370, 682, 489 |

At saturation, a commit took 64, 75 and 72 µs of CPU and 9.5 to 9.9 KB of disk writes.

Kafka ran after each saturated run, for the 55 s that the disk could hold, with 110,000 commits/s offered. It made 50,000, 78,000 and
76,000 commits/s at 121, 88 and 89 µs each, with steal times of 395, 50 and 104 s. Its five-minute peak is not measured.

The files in `workloads/variants` each ran three times on the same cores and disk, with `--warmup 9 --duration 4` and three rising
rates, while the host limited the main job to 140,000 commits/s. Latency is that of the middle rate: 100,000 commits/s, or 1,400 with
256 KiB payloads. The last rate is in thousands of commits/s, at any latency. Every effect was verified.

| Variant | p50, ms | p99, ms | Offered | Reached |
|---|---|---|---|---|
| 100 B payloads | 23, 19, 26 | 47, 39, 54 | 260 | 257, 255, 222 |
| 256 KiB payloads | 20, 11, 15 | 39, 35, 249 | 2.6 | 1.6, 2.0, 1.7, which writes 1.4 to 1.6 GB/s |
| One queue | 55, 142, 89 | 209, 504, 762 | 170 | 118, 118, 124 |
| 10,000 queues | 50, 165, 70 | 173, 1,540, 148 | 170 | 135, 117, 124 |
| Outputs to the same key | 31, 44, 41 | 61, 78, 84 | 170 | 153, 147, 140 |
| Named producers only | 133, 114, 120 | 643, 428, 416 | 170 | 109, 111, 116 |
| 49 outputs per commit | 122, 95, 230 | 276, 510, 438 | 140 | 108, 120, 102 |

`freight-peak.json` on five brokers of 4 cores ran its full two minutes and burst at 74,000 commits/s, with p99 above 100 ms in 4 of
those seconds. In three runs of 6 s per rate, p99 was 59, 69 and 350 ms at 80,000 commits/s, and 87, 101 and 142 ms at 100,000, where
the disk took 1.1 GB/s. The host withheld CPU during the slowest of them.

At 160,000 commits/s on three brokers, a commit took 59 µs of CPU, 8.6 KB of disk writes, 0.012 flushes and 9.0 KB of sent bytes.
That bounded the rate at 203,000 commits/s for 12 cores, and at 175,000 to 220,000 for a disk of 1.5 to 1.9 GB/s.

## Not tried before release 0.1.0

Assigning shards to loops by measured load; one transfer request for all shards of a destination broker; native epoll; and polling instead
of sleeping at low rates. A broker that holds both shards of an unstaged output still writes the body twice.
