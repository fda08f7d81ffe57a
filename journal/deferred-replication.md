# Deferring the third copy

## Problem

Most messages are processed within milliseconds, yet each was written to three disks. Two make it durable.

## Options

Only the last was built; the comparison is reasoning.

| Option | Problem |
|---|---|
| The third replica writes no WAL and relies on checkpoints | It needs a checkpoint before it can replace a failed member |
| It delays its own writes and omits deleted values | Saves disk bytes only |
| **The leader delays its requests to that replica and omits deleted values** | A pause in the majority delays commits until the next tick or two |

The last changes neither Raft nor the follower. An entry without a value whose row a committed entry deletes is equivalent to the
original, so it can be stored, replayed and forwarded like any other.

At first, requests were released together, once per tick. A sliding delay would omit more, but would leave the third replica holding empty values
without their deletions at all times, which matters if an operator ever has to vouch for it alone. That could happen only if it
received part of a tick.

## Measurement

Commit `975420d` with `replication.deferral-bytes-per-second` very large and at its default, alternately, on an otherwise idle 32-core
virtual machine with one disk: `freight.json`, three brokers of 4 cores, 6 s per rate. The second run of each used ParallelGC.

| Commits/s offered | Measure | Off | On |
|---|---|---|---|
| 100,000 | Disk bytes per commit | 9,264, 9,355, 9,616 | 7,483, 7,416, 7,368 |
| | Sent bytes per commit | 9,957, 9,972, 10,144 | 8,116, 8,035, 8,045 |
| | CPU µs per commit | 90, 80, 81 | 80, 79, 77 |
| | p50 ms | 51, 38, 39 | 46, 43, 40 |
| | p99 ms | 103, 87, 100 | 91, 82, 78 |
| 140,000 | CPU µs per commit | 70, 62, 64 | 63, 59, 59 |
| | p99 ms | 164, 107, 111 | 153, 113, 113 |
| 160,000 | Commits/s, thousands | 129, 161, 139 | 161, 160, 149 |

It saves a fifth of the disk and network bytes, not the third that we expected: a message that is still alive at the tick is sent, and
at these rates latency is half a tick. We also expected the disk to be the limit, and so a peak higher by half. The limit is CPU, the
gain there is about 5%, and the latencies do not differ beyond the noise. It stays on for the bytes.

## A sliding delay

On separate machines a commit took 12 KB of disk. A message lived longer than a tick there, and a majority that needed over a tick to
flush counted as late, which ended deferral.

A request now waits as long as the leader [holds its entry](held-entries.md), and replaced writes lose their keys too. Voters are compared
with each other instead of with the tick. A timer ends deferral after one tick without a commit. Deferral continues through 2 s of low
traffic, because each interruption sends all live bodies. A heartbeat per tick keeps the deferred voter from campaigning.

`1b787fc` against its parent in `simulate-fleet --warmup 12 --duration 10`, whose results are deterministic. The runs with three brokers
add `--rate 400 --queues 100 --cost-scale 10`.

| Brokers, round trip | Omitted from the third copy | WAL MB | p50 ms | p99 ms |
|---|---|---|---|---|
| 3, 3-40 ms | 7% → 94% | 108 → 82 | 266 → 303 | 449 → 471 |
| 3, 40-100 ms | 0% → 76% | 87 → 68 | 754 → 766 | 1,016 → 983 |
| 20, 3-40 ms | 3% → 93% | 313 → 275 | 311 → 293 | 512 → 489 |

On one host, disk bytes per commit fell from 7.2 to 6.5 KB. A threshold of 64 KiB/s changed nothing on 20 simulated brokers.

The costs:

- Lags are measured in whole ticks, so the leader may defer the nearer of two followers. We did not find the cause of the first row's median.
- On a network so slow that nothing used to be deferred, a pause in the majority now delays commits by a tick and a round trip.
- While a shard is busy, the third replica almost always lacks rows whose deletions it has not received. It cannot serve alone, and a
  forced recovery from it would have to tolerate keys whose messages are missing.
- It has more to catch up on when a member of the majority fails: up to 9 MiB per shard instead of 6.

Dropping the deletion of an omitted row as well is unsound; `PayloadCompactor` lists the steps of the failure.

## A usable third copy

Omitting every replaced write left the third replica without any recent version of a row that is rewritten within 500 ms: the shard row,
the counts, a busy key's state. With two disks lost, the survivor was no state that the shard had ever had, and its omitted writes have no
keys, so nothing could tell which rows were old.

| Option | Verdict |
|---|---|
| Compact fixed windows, and let the follower apply only whole ones | Exact, but omits only half of the messages that live half a window, sends in bursts, and needs a rule for checkpoints inside a window |
| Omit any insertion that a deletion cancels | The recovery would have to repair every table's invariants, including those of later tables |
| **Omit only such insertions, in the tables that the service names** | The queue service names messages and outbox records, which have the bodies |

The survivor is then the state after its last entry, minus messages that were stored at most 500 ms before a commit that it lacks.
The [forced recovery](forced-recovery.md) closes those gaps. The third replica now also receives the shard, queue, key, watermark and state rows.

`886694c7` against its parent: `freight.json` at 140,000 commits/s for 30 s after a ramp of 20 s, three brokers of 4 cores on an idle 32-core EPYC,
three alternating runs, all verified. The bytes rise by 2%; CPU and latency do not differ beyond the noise.

| Measure | Before | After |
|---|---|---|
| CPU µs per commit | 55.0, 54.2, 52.6 | 53.0, 52.2, 54.2 |
| Disk bytes per commit | 6,604, 6,611, 6,604 | 6,716, 6,740, 6,729 |
| Network bytes per commit | 7,213 to 7,220 | 7,338 to 7,353 |
| p99 ms | 45, 48, 45 | 46, 39, 46 |

In one run on real brokers, 2,000 keys got 189,000 commits/s with bodies of 2,500 bytes, and each commit wrote the time into its key's state. All three brokers were then killed,
and each directory was recovered alone. The oldest state in each was 110, 99 and 106 ms older than the kill. Those messages lived about 20 ms; ones that live longer delay the third replica by up to 600 ms.
