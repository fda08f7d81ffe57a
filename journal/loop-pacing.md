# Pacing event loops

## Problem

At 40,000 commits/s the hottest frames of a broker's profile were the kernel's context switch and wake-up paths (15% of
samples), and socket writes took 14%. A loop woke for every packet and wrote a frame for every few responses.

## Batching in the replication layer was not enough

The first changes made a shard's batch wait while two were uncommitted, and moved each replication connection to the loop that
owns its shards. Frames to clients, which they do not affect, then cost more than frames to peers.

## Pacing the whole loop

`IterationPacer` gives an iteration a minimum duration of up to 1 ms, rising with the loop's CPU utilization. Every kind of
batch grows together. Clients use the same transport, so they are paced too.

Commits `5d9b599` (off) and `1e248cc` (on) alternated on an otherwise idle 32-core virtual machine: `freight.json`, three brokers
of 4 cores, 7 s per rate, one run per cell. Cells show broker CPU in µs per commit, and p50 / p99 in ms.

| Commits/s offered | Pacing | 3 loops, G1, tmpfs | 3 loops, G1, disk | 4 loops, ParallelGC, tmpfs |
|---|---|---|---|---|
| 50,000 | off | 163; 14 / 69 | 157; 16 / 32 | 181; 14 / 26 |
| | on | 113; 22 / 36 | 111; 24 / 42 | 137; 20 / 33 |
| 80,000 | off | 107; 23 / 59 | 101; 23 / 50 | 120; 21 / 39 |
| | on | 78; 33 / 59 | 78; 40 / 74 | 92; 28 / 48 |
| 110,000 | off | 84; 37 / 88 | 78; 32 / 77 | 92; 26 / 57 |
| | on | 64; 45 / 88 | 71; 66 / 176 | 70; 33 / 61 |
| 140,000 | off | fell behind at 113,000 | 70; 76 / 1,950 | 76; 42 / 128 |
| | on | 68; 116 / 1,671 | fell behind at 97,000 | 59; 39 / 78 |

Pacing saves 10 to 30% of the CPU, and costs 6 to 34 ms at the median below the peak. It raised the peak in two configurations
and lowered it in one. We had expected a larger gain: an unpaced loop also batches once it saturates.

Because of the latency, the range of utilization over which pacing sets in was then narrowed from 25-75% to 37.5-62.5%. A limit
of 2 ms had been tried first, on a busy machine: 57 µs and 35 / 65 ms at 100,000 commits/s.

## Each change against its parent

Each pair alternated three times on an otherwise idle machine, not the same for every pair, with
`--warmup 20 --duration 6 --rate 12000,25000,40000` on disk. Every run verified. The limit on uncommitted batches shares `47e39eb` with
other changes, so its control is that commit with `PIPELINE_DEPTH` at `Integer.MAX_VALUE`.

| Change | Commits/s offered | CPU per commit, µs: before | After | p50 / p99, ms: before | After |
|---|---|---|---|---|---|
| Connections on the owning loop (`b86d8f7`) | 50,000 | 174, 160, 166 | 166, 162, 165 | 11 / 21, 9 / 18, 11 / 22 | 10 / 33, 10 / 22, 10 / 25 |
| | 80,000 | 117, 115, 111 | 114, 113, 114 | 17 / 53, 15 / 45, 14 / 40 | 15 / 44, 13 / 44, 13 / 38 |
| Two uncommitted batches (`47e39eb`) | 50,000 | 147, 148, 149 | 130, 128, 133 | 12 / 142, 11 / 46, 13 / 29 | 15 / 93, 13 / 24, 15 / 34 |
| | 80,000 | 102, 102, 102 | 88, 89, 95 | 17 / 51, 18 / 94, 21 / 99 | 20 / 56, 20 / 76, 27 / 92 |
| Loop pacing (`1e248cc`) | 50,000 | 148, 142, 139 | 100, 98, 99 | 15 / 144, 14 / 27, 13 / 25 | 21 / 34, 20 / 34, 21 / 35 |
| | 80,000 | 97, 95, 93 | 75, 69, 69 | 23 / 120, 21 / 41, 20 / 40 | 38 / 126, 32 / 58, 32 / 57 |
| Four loops instead of three (`eedb652`) | 50,000 | 99, 106, 100 | 117, 123, 116 | 23 / 39, 23 / 39, 21 / 35 | 19 / 33, 22 / 38, 19 / 30 |
| | 80,000 | 82, 73, 67 | 85, 85, 85 | 49 / 1,655, 37 / 166, 31 / 54 | 32 / 60, 32 / 62, 32 / 61 |
| Pacing from 37.5% utilization (`f835c3f`) | 24,000 | 237, 249, 224 | 240, 261, 254 | 12 / 21, 15 / 25, 11 / 18 | 11 / 16, 12 / 24, 12 / 18 |
| | 80,000 | 88, 118, 116 | 159, 94, 95 | 33 / 70, 56 / 4,915, 55 / 5,210 | 268 / 10,879, 46 / 836, 46 / 918 |

- Moving the connections gained nothing measurable. We had overestimated the hand-off between threads.
- The limit on batches saves 11 to 12% of the CPU, and pacing 25 to 31%. They add about 3 ms and 7 to 12 ms to the median.
- The fourth loop costs about 15% more CPU. It stays because p99 at 80,000 commits/s was steady with it and not without.
- The narrower range of utilization shows no gain. Both of its builds were slow at 80,000 commits/s, so we suspected its parent,
  `b96d868`. On another machine that commit had p99 53, 56 and 59 ms, and its own parent 57, 56 and 68 ms: it is no regression.

## Pacing slowed a cold start

`5d9b599` and `1e248cc` also alternated three times at 50,000 commits/s on disk. The warm-up of 10 s was too short for both, so these runs
measure catching up.

| Seconds 10 to 16 | Off | On |
|---|---|---|
| Commits/s | 51,400, 48,900, 50,300 | 44,900, 43,400, 45,300 |
| p99, s | 7.0, 8.3, 5.2 | 18.4, 18.1, 19.9 |
| CPU per commit, µs | 169, 157, 169 | 167, 164, 164 |

`f2480ec` has caught up by then at this rate. Whether pacing still slows its start at higher rates was not tested.

## One busy loop

24 HTTP callers with one request each kept one shard's loop at 45 to 55% of a core, while its broker used 1.4 of four cores. More load lengthens the iterations, which slows
such callers, so the pacer held the loop there. Saving CPU time is worth a delay only if the process lacks it, so a loop now counts as at most 1.5 times as busy as the mean
of its group. `sqs-api.md` has the runs, whose noise is as large as the gain. Evenly loaded loops are paced as before; the main job was not timed for this change.

## What is left

In a profile at about 80,000 commits/s, 30% of the samples were in the kernel, 10% in write buffers and 8% in threads that read cold
states. No Java method had more than 6%, and the hottest are the first to touch a record or an object, which suggests
cache misses.
