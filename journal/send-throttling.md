# Throttling sends

## Problem

At three times the peak rate, commits must stay at 90% of the peak and quiet queues must keep their latency. Sends compete with
commits for the same disk, network and CPU.

## Options

1. **Refuse by backlog.** While batches took over 25 ms, a queue with 256 waiting messages refused sends. Each refusal made the client
   resend its whole pipeline. By reasoning, it would also refuse such a queue for good on any disk or link slower than 25 ms.
2. **Delay by a window** (a1b76fc). The bytes of uncommitted sends adapt to the latency above its recent minimum. Waiting sends are
   served fairly by session, and refused only when memory is full.

`freight.json` at 150,000 offered sends/s, three brokers of 4 cores, one 10 s run each on a busy machine, so only indicative:

| Option | Commits/s | CPU per commit | Disk per commit |
|---|---|---|---|
| Refuse by backlog | 85,721 | 110 µs | 20.3 KB |
| Delay by a window | 96,568 | 89 µs | 14.7 KB |

In one run each, `tiller scenario overload` kept about 60% of the peak with the first option and 97% with the second. The client's
halving of its pipeline after a refusal landed in between, so that gain is not the window's alone.

On 48 separate machines the window collapsed, so it has a floor; see `fleet.md`.

## Pacing

Quiet queues beside the flood still had p99 909 ms on idle cores. A client's batch is 128 KiB and a window always admitted one, so
nine shards could not be throttled below about the peak rate. Waiting sends also filled the heap until they were refused. Now the window
is also a rate (window / latency), and a reply that waited long tells the client to halve its pipeline.

The tables are phases of two runs, 8 s each, with parameters switched at run time: `freight.json` at 160,000 offered sends/s on three
brokers of 4 cores and 1 GiB, on disk, beside 500 quiet sends/s. **Each cell is one sample**; the shared machine had no time for repeats.
"Margin" is the batch latency that is tolerated above the base, and "slow" is the share of quiet messages above 100 ms.

| Run 1; each row adds to the previous | Commits/s | Slow | Batch p50, p99 |
|---|---|---|---|
| Window only, margin 15 ms | 94,000 | 65% | 8.7, 57 ms |
| Paced, margin 8 ms | 109,000 | 21% | 6.8, 30 ms |
| Margin 5 ms | 108,000 | 2.9% | 5.3, 20 ms |
| Replies halve the pipeline | 116,000 | 2.0% | 5.5, 19 ms |
| No staged bodies | 120,000 | 0.2% | 5.6, 19 ms |
| Checkpoint and compaction threads at nice 19 (not kept) | 121,000 | 0.1% | 5.1, 16 ms |

Staging is one more round trip, so quiet queues are now exempt from it (`StagingPolicy`). Run 2 has that. Its flushes took 1.4 to 2.5 ms
at the median, against 0.9 to 1.4 in run 1.

| Run 2 | Commits/s | Slow |
|---|---|---|
| Margin 5 ms, two phases; the first had a flush of 231 ms | 76,000 and 108,000 | 25% and 1.8% |
| Margin 5 ms, loop pacing 0.4 ms and flush pacing 1 ms (not kept) | 99,000 | 3.8% |
| Margin 10 ms | 100,000 | 22% |
| Margin 15 ms | 116,000 | 50% |

Client batches of 24 KiB and a gain of 0.06 instead of 0.25 changed nothing beyond the noise, on ten shared cores.

## A low margin was the wrong default

| Default | Result |
|---|---|
| 5 ms always (cd0b8df) | On separate machines an unloaded batch takes 3 to 4 ms, and every shard sat at the floor. |
| 15 ms, falling to 5 ms while a shard's sends wait half of the time (4680a96) | In `overload`, quiet queues had p99 162 ms, nearly all from the flood's first two seconds, but commits were 54% of the peak. The main job at 90% of its peak never recovered from one slow flush in four of six runs. |
| 15 ms, and 5 ms only while a backlog grows | Kept. In `overload`, 105,800 commits/s (75% of the peak) and quiet p99 274 ms. |

**Wrong guess:** that run 1 showed both criteria to be within reach. Only two or three shards are ever throttled, their batches take almost
twice as long as the others', and a sender's bounded buffer then holds back its traffic for all shards. Batch latency also rises
so slowly with load that one millisecond of margin is worth tens of thousands of commits a second. The two-level rule was metastable
besides: waiting lowered the capacity, which kept the sends waiting.

A quiet message shares four or more log batches with the flood, so no scheduling of sends can make it faster than those. Meeting both
criteria would need, by reasoning, shards and event loops that flooded queues do not use.

The scenario used to declare the flood's rate when it created the queues, although the peak's queues declared none. With that, the code
before pacing had 91,700 commits/s (84% of a lower peak) and p99 909 ms, and the two-level rule had 103,500 (74%) and 1,720 ms, with its
first 13 s below 90,000. By reasoning, those seconds went to splits in advance; the logs of those runs were not kept.

## Each commit against its parent

The figures above are single samples, so every commit later alternated with its parent three times, on an otherwise idle machine. Three
brokers of 4 cores and 1 GiB ran `freight.json` with `--no-presplit --warmup 16 --duration 8 --rate 12000,130000`. A second process sent
500 messages a second to 20 quiet queues and measured 8 s from about the start of the flood, so its p99 includes the onset. Every run
verified. Compare only within a row: the host withheld 0 to 109 CPU seconds per run.

| Change | Thousand commits/s: before | After | Quiet p50 / p99, ms: before | After | Gain by itself |
|---|---|---|---|---|---|
| A refusal halves the client's pipeline (`27b28c8`) | 99, 96, 90 | 112, 109, 104 | 307 / 598, 264 / 860, 299 / 811 | 266 / 770, 283 / 598, 281 / 676 | 14% more commits |
| Delay by a window (`a1b76fc`) | 55, 51, 50 | 73, 59, 63 | 627 / 1,679, 524 / 1,245, 471 / 3,277 | 141 / 614, 165 / 1,081, 113 / 377 | 25% more commits; a quarter of the p50 |
| Pacing, and replies that halve the pipeline (`cd0b8df`) | 70, 72, 66 | 82, 76, 72 | 184 / 647, 188 / 729, 184 / 651 | 78 / 444, 78 / 524, 83 / 465 | 11% more commits; p50 57% and p99 29% lower |
| No staging for quiet queues (`e3fbe16`) | 82, 76, 72 | 74, 66, 72 | 78 / 444, 78 / 524, 83 / 465 | 61 / 430, 63 / 442, 75 / 442 | p50 17% lower |
| Polling after 2 ms of tasks (`957f130`) | 74, 66, 72 | 79, 64, 59 | 61 / 430, 63 / 442, 75 / 442 | 65 / 408, 69 / 487, 72 / 573 | None here; it is for `lease-storms.md` |
| Two levels of margin (`4680a96`) | 64, 67, 72 | 61, 69, 72 | 78 / 469, 69 / 432, 68 / 475 | 79 / 453, 73 / 467, 86 / 553 | None; replaced by `a0bbfdd` |
| Dropping an unused window at a slow batch (`12f43d9`) | 69, 68, 62 | 74, 67, 75 | 126 / 598, 139 / 518, 191 / 590 | 148 / 315, 124 / 256, 117 / 313 | Half the p99 |
| The low margin only while a backlog grows (`a0bbfdd`) | 98, 91, 104 | 93, 105, 116 | 72 / 283, 91 / 309, 69 / 289 | 132 / 289, 131 / 303, 115 / 365 | 7% more commits, but the ranges overlap; **p50 63% higher** |
