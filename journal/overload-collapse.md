# Why an overload collapsed

## Problem

With 290,000 commits/s of `freight.json` offered to three brokers of 4 cores, 13d20110 [reached 172, 174 and 248 thousand](thread-scheduling.md#reverted), and ef950c09 251, 229 and 199.

One run of each on a loaded machine showed that ef950c09 has an accidental admission control: its busiest loop saturates first, at 87 to 92% of a core, which keeps about 10,000 messages in flight. With balanced loops, about 30,000 are.
Workers take turns among queues, so those messages wait in the busiest queues, where they pass the 500 ms at which a [tail](tails.md) starts.

## The cause

A temporary build of fe372fd2 read its thresholds from a file, and a script sampled the metrics and the open segments. Six runs on an idle 32-core EPYC virtual machine with one disk had steps of 8 s,
at 180,000, 220,000 and twice 300,000 commits/s offered. **They were stopped before their verification.** The last two columns cover the three steps from 220,000.

| Run | Tails start after | Thousand commits/s at 220,000; at 300,000 | Thousand messages/s into tails | New segments of 64 MiB |
|---|---|---|---|---|
| 1 | 500 ms | 220; 82, 145 | 0, 15, 8 | 38 |
| 5 | 500 ms | 198; 137, 75 | 8, 20, 14 | 50 |
| 4 | 500 ms, and the log never uses the page cache | 196; 81, 49 | 11, 21, 16 | 81 |
| 2 | 3 s | 219; 203, 219 | 0 | 12 |
| 6 | 3 s | 212; 207, 206 | 0 | 11 |
| 3 | 3 s, and sends limited by held entries | 220; 209, 234 | 0 | 8 |

1. A tail's bodies stay in the log, so every segment that has one is kept for another checkpoint. A twentieth of the messages suffices to keep them all.
2. The three logs grow by 2.5 to 5 GB, and this disk's rate falls from 1,450 to 530-1,130 MB/s. These runs do not separate [new blocks](segment-allocation.md#the-disk-is-slow-only-for-new-blocks) from the logs' larger size.
3. Flushes then exceed a tick, which ends [the deferral of the third copy](deferred-replication.md). Its omitted bytes fell from 2.7 KB per commit to 0.3-2.0.
4. Messages wait longer, so more of them join tails.

**Earlier runs had missed this.** [One series](sends-beside-a-backlog.md#a-wrong-guess) found no cost of tails, and [another](steady-tail.md#what-failed) changed their start within a run, after the logs had grown.

## Options

Except for the first two, each was switched on for single steps of those runs, at 300,000 offered and with tails after 3 s. Such steps without any option reached 203 to 219 thousand commits/s, and 151 just after a collapse. One step of the unchanged rule, in which no tail started, reached 250.

| Option | Thousand commits/s | Verdict |
|---|---|---|
| **A tail starts after 3 s if its queue has made a grant in the last second** | Below | Kept. A queue without workers, or whose workers have stopped, starts one after 500 ms as before. |
| No page cache for the log | Run 4 | It is not the cause. |
| Sends get a pressure from the bytes of held entries | 209, 234, 234, 222, 215 | Perhaps 5%, and half as many messages in flight. Rejected: one slow handler keeps entries held, so it would cap such traffic. |
| Sends get a pressure from their loop's delay | 239, 206 | No clear gain. Many connections also delay a loop, which would then starve its sends. |
| Three times the write pressure for sends | 238 | One step; not pursued |
| Four times the outputs' pressure for sends | 209 | No gain |
| Every queue without credit limits its sends | 208 | No gain |
| A checkpoint every 600 MiB of log; every 1.5 GiB | 183; 142 | The first costs CPU time. The second made the logs grow, and so did what tails had done. |

Not built: a rule by the rate of grants, because one hot queue that briefly lacks credit would start a tail, and one suffices.

## Measurement

ef950c09 and the change alternated three times on an idle machine, with a ramp of 25 s and steps of 12 s. Every run verified all effects. The host withheld at most 10 CPU seconds from a run.

| Offered | Measure | ef950c09 | With the change |
|---|---|---|---|
| 160,000 | p99, ms | 1,020, 371, 52 | 74, 102, 77 |
| | CPU per commit, µs | 52.7, 51.1, 48.6 | 53.0, 53.6, 51.5 |
| 220,000 | Thousand commits/s | 220, 210, 223 | 220, 220, 220 |
| | p99, ms | 582, 6,259, 120 | 379, 122, 171 |
| | CPU per commit, µs | 41.9, 41.7, 39.0 | 42.4, 42.5, 42.4 |
| 290,000 | Thousand commits/s | 220, 182, 259 | **251, 253, 248** |
| | CPU per commit, µs | 43.0, 47.1, 37.7 | 42.6, 41.5, 42.1 |
| | Disk per commit, KB | 7.0, 6.8, 7.3 | 7.4, 7.7, 7.7 |

The price is that up to 3 s of a slowly consumed queue's backlog are key and message rows, which [cost more](tails.md). A backlog that stays between 0.5 and 3 s never gets a tail, unless its keys fill half of their memory. That case was not timed.

## Where the time goes

| With the change | 220,000 offered | 290,000 offered | Limit, and how it is counted |
|---|---|---|---|
| Commits/s | 220,000 | 251,000 | 285,000 by 12 cores at 42 µs; 290,000 by the disk's 2.2 GB/s at 7.6 KB |
| p50; p99 | 49-51 ms; 122-379 ms | 0.8-1.3 s; 5.7-6.6 s | The floor: 14; 43 ms at 230,000 |
| Computing | 9.3 of 12 cores | 10.5 | |
| Disk | 1.5 GB/s | 1.9 GB/s | |
| The slowest 1% waited for | A loop 29-85%, a flush 7-69%, admission up to 36% | The client's send window | |

Under overload, loops take about 65% of a core each, and checkpoints and RocksDB 60% of one per broker instead of 30% at 180,000: a checkpoint writes the bodies in flight.

## The CPU time that was added since ef950c09

One profile of each build at 170,000 commits/s on a loaded machine had 43.0 and 45.9 µs per commit. **No addition is worth 1%,** so none was removed. Renamed and merged classes make the shares approximate.

| Added | µs |
|---|---|
| Decoding mutations, including the test for lists | 0.4 |
| The control thread: metrics for the readiness check, and the monitors of pauses and of the CPU supply | 0.25 |
| Checkpoints and RocksDB | 0.4 |
| Reads | 0.15 |
| Key entries, timers, holds, the outbox and transfers, at 0.1 to 0.2 each | 0.9 |
| The rest, less what the state cache and the buffers have saved | 0.8 |

## Pinning and priority

They were switched separately between steps of 8 s at 220,000 commits/s, in one verified run on a loaded machine. None shows a gain, so they [stay reverted](thread-scheduling.md#reverted). The trap limits and a larger spare log were not tried.

| Option | p99, ms | A checkpoint takes, ms |
|---|---|---|
| Neither | 107, 233, 88 | 480, 490, 400 |
| Pinned loops | 131, 140 | 725, 772 |
| Checkpoints at nice 5 | 168 | 433 |
| Both | 104 | 950 |
| Loops paced for up to 2 ms instead of 1 | 618 | 500 |
| That, and pinned loops, while the host withheld a core | 5,996 | 1,262 |

Pinning makes checkpoints half as long again, so the log is longer. That may be why the build that had it collapsed earlier.

## Other loads

**Each figure is one run** of a5497ffe on an idle machine, and verified all effects. The variants and the low rate ran both builds at the same time, on separate cores.

| Case | Result | ef950c09 | Target |
|---|---|---|---|
| `overload-recovery --scale 0.5` | **76% of a peak of 240,000,** at 52 µs and 7.3 KB. No backlog remained at the brokers. | | 90% |
| `freight-peak.json`, five brokers on one disk, 10 s | 60,000 commits/s at p99 52 ms and 194 µs | | 100 µs |
| Three times that rate | **It collapses to 65,000,** at 15.7 KB and p99 11 s. | | p99 150 ms |
| 2,000 sends/s after 14 s: p50, p99 | 5.7, 26 ms | 5.4, 20 ms | p99 7 ms |
| A cold start at 80,000 commits/s: seconds in which over 1% took 100 ms | **9** | 6 | 2 |
| Brokers of 4 and of 6 cores on tmpfs, 460,000 offered | 300,000 and 357,000, which is 1.19 times | | 1.35 times |

`overload-recovery` declares no rates and splits its queues under load. Its commits cost a quarter more CPU time than those above; we did not find out why. The collapse of `freight-peak.json` was not traced, and no earlier build ran it
on that machine, so **the later start of tails is not excluded as a cause.** Quiet queues beside a flood were not measured.

| Variant at its own rate, on tmpfs, 6 s | p99, ms: ef950c09 | a5497ffe | CPU per commit, µs: ef950c09 | a5497ffe |
|---|---|---|---|---|
| `fan-out` | 26 | 23 | 152 | 161 |
| `large-payloads` | 17 | 16 | 2,968 | 3,077 |
| `many-queues` | 25 | 23 | 172 | 169 |
| `named-producers` | 30 | 24 | 168 | 171 |
| `one-queue` | 22 | 21 | 157 | 159 |
| `same-key` | 17 | 18 | 162 | 164 |
| `small-payloads` | 16 | 14 | 149 | 145 |

Their peaks were not measured. Four of them report 2.7 to 3.9 KB more disk writes per commit, probably the zero-filling of a young log, which ef950c09 does not count.

Single unverified runs on a loaded machine checked two more cases:

- `freight-lag.json` at 60,000 commits/s on tmpfs put 58,000 messages/s into tails with and without the change, and wrote the same log.
- **Brokers with 1 GiB of heap collapse without any tail,** to 87-91 thousand commits/s with the change, 100-111 without it, and 84-89 with ef950c09. One run held 139,000 before. Entries leave memory early, so
  checkpoints write 3 KB per commit. The pressure from held entries removed those writes, but reached only 101-109 thousand. The machine's load was not constant, so a cost of the change is neither shown nor excluded.

## Five minutes

ef950c09 and 90eb82f9 alternated three times on an idle machine, with 160,000 commits/s offered for 300 s after a ramp of 25 s. Every run verified all effects.
The steps of 12 s above used `--duration 12 --rate 80000,110000,145000`, and fe372fd2 with only the change of c174dd94.

| | ef950c09 | 90eb82f9 |
|---|---|---|
| Thousand commits/s | 160, 160, 160 | 155.5, 160, 160 |
| p50, ms | 24, 24, 23 | 36, 29, 27 |
| p99, ms | 6,357, 4,981, 239 | 12,321, 885, 71 |
| Longest stall, ms | 954, 1,083, 396 | 1,457, 858, 106 |
| CPU per commit, µs | 48.9, 47.4, 48.0 | 50.7, 50.4, 51.0 |
| Disk per commit, KB | 6.7, 6.8, 6.7 | 7.3, 6.9, 6.8 |
| CPU seconds that the host withheld | 3, 3, 2 | 21, 2, 2 |

**Both builds fall behind for 30 to 55 s at a time in their first two runs.** The first run of 90eb82f9 did so twice, skipped 446,000 sends, and had not recovered at its end. In the three runs that did not wait mostly for the
send window, a flush caused 64 to 79% of the slowest 1%. We suspect periods in which the disk is slow, but took no disk counters. Both builds improved from run to run, and ef950c09 always ran first, so **neither is shown to be better.**
The floor ran for 10 s per rate after the first pair: p99 22 ms at 160,000 commits/s, and 25 ms at 300,000.

## What stands in the way

- Both the cores and the disk are within 15% of their limits at the peak, and the profile has no Java method above 2%.
- **The collapse is avoided, not removed.** A backlog of 3 s, a second without a grant, or a full key cache still starts a tail, and a saturated disk then becomes slower. Once in that state, run 4 stayed below 80,000 commits/s for the 30 s until its end.
