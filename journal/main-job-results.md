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
five-minute p99 follows the steal time (`docs/performance.md`). Even 80,000 commits/s missed 100 ms while the host withheld three or four cores.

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

## Not tried

Assigning shards to loops by measured load; one transfer request for all shards of a destination broker; native epoll; and polling instead
of sleeping at low rates. A broker that holds both shards of an unstaged output still writes the body twice.
