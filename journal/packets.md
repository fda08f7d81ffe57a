# Packets per commit

## Problem

A broker in a cluster of 48 made 70% of the commits of one in a cluster of 6 (`fleet.md`).

All runs here use `tidemark.json` scaled to the broker count, on 4-core virtual machines whose network is tunnelled in software.
There is one load machine, with two clients, per two brokers. Every run verified every effect. Segments are the kernel's counts
from `ss -ti`; those without data are pure ACKs. Busy cores include the tunnel and stolen time.

## Counting first

Per commit, on 48 brokers at ba739b5. A frame is classified by its first message.

| Offered sends/s per broker | 300 | 1,000 | 3,500 |
|---|---|---|---|
| Client to broker: commits with their credit | 0.98 | 0.92 | 0.70 |
| Client to broker: sends | 0.50 | 0.48 | 0.45 |
| Client to broker: recalls, and credit alone | 0.04 | 0.07 | 0.11 |
| Broker to client | 2.2 | 1.7 | 0.77 |
| Transfers and their responses | 1.1 | 1.1 | 0.77 |
| Replication, with heartbeats | 6.1 | 0.93 | 0.12 |
| Pings and their responses | 0.02 | 0.00 | 0.00 |
| **Segments from brokers** (pure ACKs) | 13.3 (3.8) | 5.0 (1.3) | 2.5 (0.7) |
| **Segments from clients** (pure ACKs) | 2.6 (1.1) | 2.1 (0.6) | 1.4 (0.2) |
| Busy cores of a broker's machine | 2.2 | 2.5 | 2.8 |

This removed half of our ideas. Pings are negligible, credit and commit indexes already share other frames, and replication batches
by itself as the load rises, so fewer replication peers would gain nothing at the peak. The clients hardly batched at any load:
`loop-pacing.md` reacts to a loop's own CPU time, and here the loops were mostly idle while the kernel and the tunnel paid for the packets.

## Fixed delays

One run on 48 brokers, with the options switched every 7 s. `packets-options.patch` holds them for ba739b5, as system properties.

| Option, at 1,000 sends/s per broker | Segments per commit | Busy cores | p50, ms |
|---|---|---|---|
| None | 7.1 | 2.50 | 77 |
| A: write requests and responses every 5 ms | 5.7 | 2.41 | 98 |
| B: A, and one transfer connection per broker pair | 5.5 | 2.43 | 99 |
| C: B, and a queue's grants stay with one worker while it has credit | 5.3 | 2.43 | 101 |
| D: C, and shards seal a batch every 5 ms | 4.9 | 2.27 | 100 |
| D with 15 ms for requests and responses | 3.8 | 2.15 | 132 |
| Only sealing every 5 ms | 6.6 | 2.44 | 79 |
| Only loop iterations of at least 2 ms | 5.9 | 2.21 | 114 |

| Option, with 336,000 commits/s offered | Segments per commit | Commits/s | p50, ms |
|---|---|---|---|
| None, before and after the others | 3.9, 3.8 | 284,000, 292,000 | 414, 418 |
| D with 10 ms | 1.8 | 321,000 | 295 |
| D with 20 ms for clients, 40 ms for transfers, 10 ms for sealing | 1.2 | 331,000 | 268 |

A delay costs latency below the peak and lowers it at the peak, so it must follow the load. Worker affinity saved no CPU, and the
seal interval changed nothing at the peak; neither was kept. CUBIC in place of the machines' BBR was no better in one run on 6 brokers.

## What was built

1. **Frame spacing.** A connection leaves an interval between small frames: two thirds of its median request latency above 15 ms,
   up to 40 ms. Latency is the signal because it rises whichever resource is short, on either machine, and because it bounds the
   relative cost. A frame after a pause does not wait, so neither does a client with one request at a time.
2. **One transfer connection per broker pair** and direction, instead of one per loop.
3. **A recall timeout that follows the response time.** It was 20 ms, so under load one backlog recalled credit from many shards.
4. **A send throttle that tolerates a slow network.** Its margin had just been lowered to 5 ms on one host, where an unloaded batch
   takes under 1 ms. Here it takes several, and the throttle held sends back with a core idle. The margin is now at least ten
   times the lowest batch latency, up to 40 ms.

A first survey switched them at saturation, in 5 s steps of one run. Spacing was then half of the latency above 10 ms, up to 32 ms.

| Changes | 48 brokers: commits/s | Segments | Recalls per commit | 6 brokers: commits/s |
|---|---|---|---|---|
| None | 320,000 | 3.7 | 0.16 | 44,400 |
| 1 | 353,000 | 2.1 | 0.16 | 48,000 |
| 2 | 330,000 | 3.3 | 0.10 | 45,100 |
| 3 | 316,000 | 3.9 | 0.12 | 43,400 |
| 1, 2 | 369,000 | 1.6 | 0.13 | 50,200 |
| 1, 2, 3 | 348,000, 363,000 | 1.7, 1.7 | 0.07, 0.04 | 51,500, 48,800 |
| 1, 2, 3, spacing by 0.25 of the latency | 345,000 | 2.0 | 0.06 | 52,200 |
| 1, 2, 3, spacing by 0.8 up to 64 ms | 376,000 | 1.4 | 0.04 | 51,600 |
| 1, 2, 3, and a fixed throttle margin of 35 ms | 434,000 | 1.2 | 0.17 | 64,100 |

## Each commit against its parent

Six consecutive builds ran in turn, three times, each time as a new cluster on the same 24 brokers and 12 load machines. Only a commit
of tests lies between `2a7c789` and `e99d84e`. A run had 22 s of warm-up, 4 s at 36,000 sends/s, and two steps of 4 s with 132,000
offered, whose mean is the saturation.

| Commit | Saturation, thousand commits/s | Segments per commit | CPU per commit, µs | p50 at 72,000 commits/s, ms | Gain by itself |
|---|---|---|---|---|---|
| `b65dbf9`, before | 175, 151, 168 | 2.31, 2.54, 2.42 | 212, 240, 216 | 109, 118, 118 | |
| `fe9be37`, change 1 | 179, 181, 184 | 1.23, 1.26, 1.27 | 209, 212, 207 | 116, 111, 110 | 10% more commits, 48% fewer segments |
| `222fcff`, change 2 | 179, 194, 180 | 1.06, 0.89, 1.06 | 214, 210, 222 | 134, 137, 119 | 20% fewer segments; p50 rose |
| `2a7c789`, change 3 | 172, 179, 186 | 1.09, 0.98, 1.02 | 227, 214, 213 | 118, 138, 112 | None |
| `e99d84e`, spacing by two thirds above 15 ms | 195, 179, 199 | 0.95, 0.97, 0.87 | 192, 219, 203 | 116, 132, 118 | 7% more commits, but the ranges overlap |
| `001238f`, change 4 | 212, 216, 217 | 0.79, 0.75, 0.78 | 201, 195, 197 | 132, 137, 120 | 13% more commits |

All 18 runs verified. In the second round, the script's time limit ended `b65dbf9` and `fe9be37` while they read back the states, so those
two runs have no result; both were repeated at the end. The second step was faster than the first in every run, by 7 to 29%, so
these short runs understate the saturation and serve only to compare the builds.

**Wrong guess:** that throughput would rise as packets fell. Halving the segments gained a tenth. The largest gain is change 4, which
removes a limit that we had introduced ourselves. Change 3 stays because it cut the recalls in the survey.

## Result

ba739b5, whose throttle had a margin of 15 ms, alternated with the four changes on top of 4680a96. The new build thus also has
other work of the same hour. Saturation is the mean of two 10 s steps with 6,000 sends/s per broker offered, or 7,500 on 6 brokers.

| | Old | New |
|---|---|---|
| 48 brokers: commits/s at saturation, thousands | 312, 334, 328 | 456, 414, 463 |
| Segments per commit | 3.5, 3.4, 3.5 | 1.1, 1.1, 1.1 |
| Broker CPU per commit, µs | 218, 192, 194 | 153, 176, 147 |
| p50 / p99 at 240,000 commits/s, ms | 198 / 36,438, 179 / 2,556, 191 / 4,653 | 157 / 309, 172 / 3,457, 157 / 307 |
| p50 / p99 at 96,000 commits/s, ms | 71 / 1,425, 70 / 148, 70 / 164 | 73 / 146, 86 / 199, 74 / 158 |
| 6 brokers: commits/s at saturation, thousands | 55, 62, 59 | 64, 64, 74 |
| Per broker, 48 against 6 | 69% | 83% |

A first round on 6 brokers offered too little to saturate them and is left out (57 and 66). Machines differ, so the same 48 also
ran as eight clusters of 6: 73, 68, 72, 72, 51, 55, 71 and 63 thousand commits/s, which makes the ratio 85%. The worst run at 48 is
below 80% by either measure. e5f1a0b, with default settings on new machines, made 450,000 and 62,000 in one run.

## The cost on three brokers

`freight.json` on one host, 4 cores per broker, alternating runs with steps of 4 s. Other work shared the disk, so the spread is wide.

| Build | Commits/s under overload, thousands | p50 at 60,000 commits/s, ms | p50 at 4,000 commits/s, ms |
|---|---|---|---|
| Without the changes | 111, 103, 124 | 27, 34, 23 | 4.5, 4.9, 4.0 |
| With them | 105, 100, 103 | 31, 26, 24 | 5.3, 4.6, 4.1 |
| Later, on a busier disk: without | 83, 89, 108 | 48, 34, 36 | 15.9, 8.9, 6.3 |
| e5f1a0b | 110, 89, 99 | 41, 42, 44 | 7.1, 8.0, 13.4 |

The first version lost 9% under overload. We suspected that the small response to a large transfer waited a whole interval, and that
transfers passed through more busy loops. In e5f1a0b a response counts with its transfer's size, and the first three peers keep one
connection per loop; the two fixes were not separated. Against its parent, in three alternating runs with 160,000 commits/s offered, it made
126, 110 and 110 thousand, and the parent 123, 161 and 92. The host withheld 2 to 78 CPU seconds per run, and no gain shows.
Spacing from 10 ms had raised the p50 at 60,000 commits/s from 24 to 35 ms in one pair of runs.

## What is left

- No rate on 48 of these machines met a p99 of 100 ms. At 300 sends/s per broker the p50 was already 48 ms: a message crosses the
  network 15 times or more, and the hosts withheld up to two cores from some brokers.
- A lightly loaded cluster replicates as fast as the network allows, and keeps two cores of each machine busy with it.
- Reasoning, not measured: with 200 brokers a pair exchanges about 10 transfers a second, which no acceptable delay can batch.
  Relaying through a grid of peers could, at the price of sending each body twice and of a failed broker stalling other pairs. It was not built.
