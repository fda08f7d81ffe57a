# Pacing event loops

## Problem

At 40,000 commits/s the hottest frames of a broker's profile were the kernel's context switch and wake-up paths (15% of
samples), and socket writes took 14%. A loop woke for every packet and wrote a frame for every few responses.

## Batching in the replication layer was not enough

The first change made a shard's batch wait while two were uncommitted, and moved each replication connection to the loop that
owns its shards. The two were timed only together, once, at a load average above 50, against a run that was still catching up, so
we claim no figure for them. Frames to clients, which they do not affect, then cost more than frames to peers.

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

## Pacing slowed a cold start

The same two commits later alternated three times at 50,000 commits/s on disk. The warm-up of 10 s was too short for both, so these runs
measure catching up and do not confirm the saving above.

| Seconds 10 to 16 | Off | On |
|---|---|---|
| Commits/s | 51,400, 48,900, 50,300 | 44,900, 43,400, 45,300 |
| p99, s | 7.0, 8.3, 5.2 | 18.4, 18.1, 19.9 |
| CPU per commit, µs | 169, 157, 169 | 167, 164, 164 |

`f2480ec` has caught up by then at this rate. Whether pacing still slows its start at higher rates was not tested.

## What is left

In a profile at about 80,000 commits/s, 30% of the samples were in the kernel, 10% in write buffers and 8% in threads that read cold
states. No Java method had more than 6%, and the hottest are the first to touch a record or an object, which suggests
cache misses.
