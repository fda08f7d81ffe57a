# The size of the log

## Problem

With workers 10 s behind (`workloads/freight-lag.json`), the log kept growing, and three brokers on one disk reached half of the target of 160,000 commits/s.
[We had concluded](segment-allocation.md#the-disk-is-slow-only-for-new-blocks) that only new blocks are slow, so a log that stops growing would meet the target. **That was wrong.**

## The disk's limit depends on the size of the logs

[The same program](segment-allocation-roofline.py), with `reuse:3:6:24 reuse:3:12:39 reuse:3:24:60`. One run on an idle virtual machine, at most 1,500 MB/s offered:

| Three logs, together | MB/s in each 3 s | Mean after the growth |
|---|---|---|
| 6 GB | 1,432, 1,434, 1,409, 1,435, 1,428, 1,433, 1,439, 1,438 | 1,430 |
| 12 GB | 1,074, 531, 557, then reused: 913, 772, 722, 673, 708, 875, 1,433, 1,356, 571, 610 | 860 |
| 24 GB | 560, 571, 544, 543, 523, 518, 509, 945, then reused: 1,432, 857, 424, 412, 559, 556, 533, 549, 553, 534, 502, 1,146 | 670 |

Overwriting is slow too once the logs exceed a size between 6 and 12 GB, apart from a burst about every 30 s. That fits a write-back cache of the host in front of a device that writes 500-550 MB/s, which was
[the first explanation](values-in-the-log.md#the-disks-limits). We cannot see the host, and one earlier host overwrote 20 GB at 1,420 MB/s.

The target keeps 1.6 million bodies on three replicas, which is 12.3 GB without any overhead, and writes 1,490 MB/s. **No order of reuse meets it on this disk.** At 9.3 KB per commit, 550-670 MB/s are 59,000-72,000 commits/s.
But a workload with a *small* backlog is fast only while its log stays small, and that was not so.

## What kept the segments

| Cause | Evidence | Change |
|---|---|---|
| Any slow queue keeps every segment, until a sweep copies its values after 30 to 60 s. | 500 sends/s to one lagging queue beside 100,000 commits/s: the logs grew from 4 to 30 GB in 45 s. | Values are copied at once while they are under an eighth of the log. |
| A worker's queues took equal turns, so its backlog collected in the busiest ones. | With a lag of 10 s, queues were up to 26 s old after a minute. | The oldest backlog gets extra turns. |
| The benchmark's workers share one schedule, and some take more of its turns. | With extra turns, one worker's queues were all 5 s old, and another's 16 s. | None. A broker cannot give a slow worker's messages to a worker of other queues. |

## Copying rare values

`freight.json` at 70,000 sends/s in three steps of 13 s. From the second step, a second `tiller bench --bootstrap` runs [one slow queue](size-of-the-log-slow-queue.json) with 500 sends/s on the same brokers.
The builds alternated on an idle machine: fe372fd2, and the same with 43a413cb, fad9264e and bcef13fc. The main load verified all effects; the slow queue's process was killed without a verdict.

| Three runs each | fe372fd2 | With the changes |
|---|---|---|
| Alone: commits/s, thousands | 74, 140, 140 | 140, 140, 140 |
| Alone: CPU per commit, µs | 88, 57, 58 | 58, 58, 57 |
| Alone: p99, ms | 25,428, 55, 64 | 88, 51, 69 |
| Beside the slow queue, last step: commits/s, thousands | 85, 53, 145 | 139, 140, 140 |
| The same: p99, ms | 15,991, 15,270, 4,096 | 120, 120, 50 |
| The three logs at the end, GB | 19, 19, 26 | 5, 5, 5 |

The host withheld 179 CPU seconds from the first run of fe372fd2, which [collapsed](overload-collapse.md) before the slow queue started. The third was catching up in its last step.
The copying alone, in one pair on a shared machine at 100,000 commits/s: 30 GB and 47,000 commits/s without it, 4 GB and 100,000 with it.

It costs a second write of up to an eighth of the log, and of the first 24 MiB of a new backlog on each broker. A slow queue with *more* than an eighth of the bytes still keeps every segment for its lag, or for 30 to 60 s.

## Extra turns for the oldest backlog

The change alone against fe372fd2, one pair for each row. The runs of a pair ran at the same time on a shared machine, and verified all effects.

| | p99, s | Longest, s | Logs, GB |
|---|---|---|---|
| `freight-lag.json`, 4,000 sends/s, concurrency 48; the ideal is 20 s | 43.0 to 36.7 | 63.4 to 46.9 | 5.2 in both |
| The same with 10,000 sends/s and its own concurrency | 36.7 to 32.4 | 48.2 to 41.2 | 9 to 8 |
| The simulated fleet; the ideal is 10 s | 45.6 to 29.9 | | |

```sh
./tiller simulate-fleet --brokers 3 --speed-ratio 1 --min-round-trip-ms 1 --max-round-trip-ms 2 --queues 100 --key-zipf 0 \
  --workers 16 --clients 6 --concurrency 8 --lag-ms 10000 --rate 400 --cost-scale 10 --warmup 20 --duration 240
```

It shortens the longest waits and raises no rate. Serving only the oldest was rejected by reasoning, because a quiet queue would wait for another's whole backlog.

**The log of `freight-lag.json` still grows.** On tmpfs and a shared machine, bcef13fc held 100,000 commits/s at about 58 µs for 50 s, while its logs grew from 20 to 31 GB. We stopped it there, so it is not verified.
The share of messages in tails fell from 99% to 77%, so some workers had caught up at the expense of others.
A run with `--client-per-worker`, which paces each worker alone, was meant to confirm that. At a load average near 100 it reached only 74,000 commits/s, and shows nothing.

## `freight-lag.json` on the final code

90eb82f9 with `--ramp`, one run each on an idle machine. Both verified all effects. The measured interval includes the 20 s in which the two stages reach the full rate.

| | Disk | tmpfs |
|---|---|---|
| `--rate`, `--warmup`, `--duration` | 30,000, 45, 100 | 80,000, 60, 80 |
| Sends/s; commits/s | 29,700; 58,300 | 78,700; 156,400 |
| Skipped sends | 0 | 56,346 |
| Send p99, s | 8.3 | 22.9 |
| To the last commit, p50 and p99, s; the ideal is 20 | 20.1 and 39.6 | 18.7 and 50.6 |
| CPU and bytes per commit | 101 µs, 9.9 KB | 66 µs, 9.5 KB |
| Logs at the end, GB | 19 | 40 |
| Messages in tails, at first and at the end | 100%, 78% | 100%, 64% |
| CPU seconds that the host withheld | 131 | 1 |

**Neither held its rate cleanly, and both logs still grew.** The disk wrote 470-650 MB/s apart from one burst, so 60,000 commits/s are at its limit. On tmpfs the brokers used 10-11 of 12 cores, so 160,000 are at the CPU's limit.

## What failed

One run each on an idle machine, whose host withheld 77-470 CPU seconds from each. All were stopped after 100-130 s, so none is verified. The rates are the means of the last 30 s.

| Variant | Sends/s offered | Commits/s | Logs, GB | Device, MB/s |
|---|---|---|---|---|
| fe372fd2 | 60,000 | 71,000 | 24 | 570 |
| Extra turns; spare segments kept up to the log's recent peak, which halves each minute | 60,000 | 61,000 | 23, growing | 510 |
| The same | 80,000 | 57,000 | 15, constant for 60 s | 510 |
| Spares kept; a segment that is under an eighth live in two consecutive sweeps is copied | 80,000 | 70,000 | 19, constant for 55 s | 630 |

The last two logs stopped growing, and **the disk was no faster**. The third run had almost no backlog left and used a third of its cores, yet stayed slow, probably because its spares kept 15 GB in rotation. Neither variant was merged.
The up to 2 GiB of extra spares per broker rest on the same wrong guess; removing them is untried.

## Where the time goes

`freight-lag.json` on the disk, from the first row above:

| | Measured | Limit, and how it is counted |
|---|---|---|
| Commits/s | 71,000, with late sends | 59,000-72,000: the disk's rate for 24 GB of logs, at 9.3 KB |
| Disk | 400-640 MB/s, with bursts to 1,600 | 410-560 MB/s, with bursts to 1,430 |
| Computing | 3.4-4.3 of 12 cores between the bursts | About 200,000 commits/s at 60 µs |
| Waiting | The rest, [for flushes](bytes-of-a-backlog.md#where-the-time-goes) | |

The bodies alone are 7.7 KB of the 9.3. What remains is a disk for each broker, or [fewer copies](bytes-of-a-backlog.md#options-that-were-not-built).

## The other scenarios

One run each, on 18 cores of a machine that also ran the test suites, with the data on its shared disk. Each verified all effects. **All are scaled down, and none is a timing.**

| Scenario | Result | Target | Verdict |
|---|---|---|---|
| `cold-drain`, scale 0.5 | 111,000 commits/s; seconds at 53-162% of the mean; live sends p99 354 ms | 160,000; 75-125%; 100 ms | Missed |
| `backlog-leases`, scale 0.7 | A stall of 0.9 s with 326,000 leases | 2 s with 450,000 | Met at this scale. A full-size run was stopped during its read-back; its drain fell to 19,000 commits/s. |
| `backlog-size`, scale 0.25 | Heap 99%, resident memory 102%, restart 116%, commit rate 98% of the small backlog's | Within 20% | Met at this scale |
| `overload-recovery`, scale 0.35 | 141% of a "peak" of 69,000 commits/s | 90% | None: the other load lowered the peak, so the run was no overload. |

The cold drain wrote about 5.9 KB and read 3.7 KB per commit, so the target needs 940 MB/s of writes beside 600 MB/s of reads, with 17-25 GB of logs. That is above the disk's limit.
An earlier, stopped run without the copying reached 135,000-174,000 commits/s at 57-79 µs, using 10 of 12 cores, so the CPU's limit is near the target too. Its logs grew to 31 GB.
A fifth of the backlog was written again, because its keys are hot. [`backlog-outputs`](prepaid-commits.md) has its own entry.
