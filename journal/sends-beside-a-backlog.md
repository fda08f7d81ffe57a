# Sends beside a backlog

## Problem

In `freight-lag.json` at 80,000 sends/s, sends fell to 12,000-26,000/s when the workers started, also on tmpfs. Kafka kept 50,000-62,000 (`kafka-with-lag.md`).

They did recover, but only once the backlog was gone, 25 s later. Temporary counters recorded which limit kept each waiting flow closed. The largest share was the
quota of "finish before admitting". It gave a queue's sends two thirds of its deliveries, and the second stage did the same to the first. Workers also take turns
among queues, so the busiest queue got the least relative to its traffic. Its sends then filled the producers' buffer and held back all others.

That rule pays while a backlog is in memory, where a commit costs about 42 µs instead of 63. For a backlog that is already on disk it saves nothing.

## Options

Three brokers of 3 cores on tmpfs, 60,000 sends/s offered without a ramp, which saturates them while the JIT compiles. Two clusters shared an otherwise idle machine.
**Each row is one run,** measured from 25 to 40 s. The factor multiplies the quota of a queue whose tail is 3 s old.

| Factor | Sends/s in each 5 s from the workers' start, thousands | Measured sends/s, commits/s | Remark |
|---|---|---|---|
| 1, as before | 17, 14, 8, 11, 29, 45 | 28,000, 101,000 | The host withheld 82 CPU seconds from this pair. |
| 3 | 18, 14, 3, 9, 29, 29 | 22,000, 84,000 | The same pair. It shows no gain. |
| 1.5 | 24, 60, 21, 30, 36, 62 | 43,000, 118,000 | |
| 1,000 | 28, 55, 29, 61, 57, 55 | 58,000, 119,000 | |
| 3, with 4 cores, on disk, 80,000 offered | 56, 91, 72, 99, 63, 92 | 160,000 commits/s from 20 s on | Stopped during its read-back, so not verified |

The factor is 3, which lets a queue store two messages for each that it delivers. Without any quota, sends could crowd out the commits that wait for credit, as they did
on nine brokers (`flow-control.md`). Giving sends priority was not built, because commits could then not stay at 90% of their peak under overload.

## Two more causes

Tests with a simulated loop found these. They were not timed on real brokers one by one.

| Cause | Change | Sends per commit in the test |
|---|---|---|
| A round allowed the minimum of a quota and a rate limit, and kept neither. A quota arrives in few rounds, and a rate allows a little in each. | A burst of unused quota is kept. | 0.06 before, over 0.5 after |
| Write pressure and the outputs' pressure stopped sends before they slowed a drain. On an overloaded machine, live sends beside `cold-drain` waited 26 s. | Behind an old tail, deliveries share the sends' limit, and sends ignore the outputs' pressure. | |

Together, in `simulate-fleet --brokers 12 --speed-ratio 1.2 --max-round-trip-ms 10 --rate 900,1500,1800,700 --warmup 15 --duration 15`, they raised the two overloaded steps from
2,433 and 2,248 commits/s to 2,574 and 2,558.

## At full length

One run of all changes on an idle machine: `freight-lag.json` on disk with `--ramp --warmup 45 --duration 120 --rate 80000`, three brokers of 4 cores. It verified all effects.

| Sends/s | Commits/s | CPU per commit | Device writes per commit | Longest stall |
|---|---|---|---|---|
| 36,000 | 80,000 | 60 µs | 9.2 KB | 2.1 s, behind flushes of 0.7 s |

**The target of 160,000 commits/s is missed.** Sends and commits now fall together, so the backlog was 730,000 at the end of the ramp and shrank only slowly. Most 5 s had 45,000-75,000
commits/s, and a few 160,000-217,000. The brokers used 40% of their cores, and the device wrote 735 MB/s on average, which is its rate for new blocks (`segment-allocation.md`).
We therefore take the disk for the limit. The run that held 160,000 above had another host and an earlier build, and no run separates those two. The CPU figure is for a smaller lag than 10 s.

## A wrong guess

We suspected that tails start under overload and make `freight.json` slower there. With 300,000 commits/s offered to three brokers of 3 cores, tails took 0-1.5% of the messages
in each 5 s. Single runs reached 177,000 and 168,000 commits/s as built, 186,000 with tails that start after 2 s, and 187,000 without tails, on a host that withheld up to 35 CPU seconds.
Their disk bytes per commit were equal within 5%, although a tail adds a third copy. The start of tails was not changed. One broker's sends waited for rounds four times as long as the others'.

## Where the time goes with lag

One profile of `freight-lag.json` at 130,000 commits/s on tmpfs, three brokers of 4 cores on a shared machine, 72 µs per commit.

| Share of the brokers' CPU | Work |
|---|---|
| 15% | Sockets |
| 12% | Applying entries on three replicas, and what follows their commit |
| 11% | Commits, transfers and sends |
| 9% | Grants, of which admission from tails 2% and prefetching 1.5% |
| 10% | Checkpoints and RocksDB, mostly states, since the keys are used evenly |
| 7% | Reader threads: 3.4% for bodies, 1.8% for the chunks that locate them |
| 7% | Writing the log and preparing its segments |

No part of tails exceeds 4%. The distance to `freight.json` is the third copy of each body, its read, and states that do not cancel in memory.
