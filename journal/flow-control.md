# One design for flow control

## Problem

Three throttles (`send-throttling.md`, `bulk-load.md`) steered by batch latency above its minimum, or by checkpoint time. On 200 brokers, sends
waited up to 23 s in them beside an idle core. Nothing slowed transfers or counted small outputs, and fourteen mechanisms adapted to something.

## Options

| Option | Outcome |
|---|---|
| A window of bytes for each resource | Not built. Its right size is rate times latency, so it suits one network. |
| A threshold on the loop's lag | Not built. Virtual machines lag by milliseconds while they have a core idle. |
| Grants strictly before sends | Not built. A long backlog would stop its queue's producers until it had drained. |
| Delaying transfers at their destination | Not built. A stream is ordered, so quiet queues would wait behind a flood. |
| A bounded round per loop iteration, shared equally, and a rate limit that follows waiting bytes | Kept: `docs/internals/flow-control.md` |

## Jitter

Case A of `simulated-fleet.md` at 1-80 ms, with 4,500 sends/s offered. The simulation is deterministic.

| Build | Sends/s | p50, p99 |
|---|---|---|
| Parent | 2,479 | 5.6, 9.9 s |
| Flows | 4,519 | 0.75, 1.03 s |
| Also the client's window per shard and rounds of 256 KiB, on a later main | 4,514 | 0.40, 0.59 s |

## What failed

- **A round of constant size starved a loop that followers and connections kept busy.** With 20 simulated brokers at 1,200 sends/s, its iterations took
  100 ms and admitted one round each; p99 was 6.8 to 8.4 s for three seeds. Rounds now grow with the iteration, which gave 5.8 to 7.5 s. The parent had
  1.2 to 6.1 s. One loop was saturated in all these runs, and with placement by capacity p99 is 1.4 to 3.0 s.
- **Following the slowest destination.** On 24 real brokers, one slow shard held back the grants of every queue that fed it for 18 to 23 s, while
  their sends were admitted. A source now follows the mean. Write pressure also withheld grants on a broker with a degraded network, which grew
  its backlog; it now spares them up to 0.5.
  Sparing them entirely let a two-stage drain pause replication for 3 to 7 s. The offset was not timed.
- **A rate limit for each queue** did not bind a load on 100 queues. They now share it. Checkpoint pressure still peaks above 1 in a bulk load,
  by reasoning because a follower's pressure does not reach its leaders before it stops acknowledging.
- **Charging a delivery from disk four times** left the live p99 beside a drain at 225 ms. Under overload it let a backlog grow to 112,000 messages
  while the limiting loop used half of its core, since loop pacing allows under 800 rounds a second.

## Overload

A short form of `overload`: 200,000 sends/s offered for 19 s to new queues, on three brokers of 4 cores and 1 GiB. **Each row is one run,** on an
otherwise idle machine, without the read-back of states. The two groups are different builds, both of which followed the slowest destination.

| Variant | Commits/s | Quiet p50, p99, ms |
|---|---|---|
| Rounds of 512 KiB; the host withheld 58 CPU seconds | 76,000 | 165, 659 |
| 256 KiB | 84,000 | 24, 85 |
| 1 MiB | 94,000 | 220, 708 |
| 512 KiB, quiet queues split off by hand | 89,000 | 39, 1,003 |
| The same, with 12 loops on the 4 cores | 107,000 | 79, 407 |
| 512 KiB, log limit of 12 MB | 114,000 | 60, 436 |
| Later build: 256 KiB | 68,000 | 29, 401 |
| 256 KiB, quiet queues split off by hand | 63,000 | 27, 342 |
| 384 KiB | 87,000 | 49, 374 |

Small rounds buy latency only by leaving cores idle: at 256 KiB, the limiting loop exhausted every round at 69% CPU. **Shards of their own did not help
the quiet queues.** With three brokers, every replica shares the cores and write buffers, and the attribution names those.

## The main job

07bf5f9 and 506b3540, which also has other work, alternated three times on an idle machine: `freight.json`, three brokers of 4 cores, 6 s per rate.

| Commits/s offered | Measure | 07bf5f9 | 506b3540 |
|---|---|---|---|
| 100,000 | p99, ms | 74, 67, 62 | 68, 68, 66 |
| | CPU per commit, µs | 82, 79, 79 | 78, 77, 75 |
| 160,000 | Thousand commits/s | 149, 161, 164 | 158, 131, 159 |
| | p99, s | 1.6, 0.16, 0.22 | **4.2, 6.2, 3.2** |

Larger rounds did not restore the tail: 6.0 and 2.7 s with 1 MiB, and 3.3 s with 2 MiB. In those runs, the slowest 1% all waited in the client's
window for one shard.

**Wrong guess:** that the window causes this. Halving it only for refusals (`send-window-refusals-only.patch`, on 67dd0fca) gave p99 4.9, 5.3 and 3.0 s
against 7.8, 6.2 and 5.6 s, and 145, 144 and 154 thousand commits/s against 92, 138 and 145. The host withheld more CPU from each run without the patch, so
that is no clear gain, and it was not kept. The wait only moved to `admission`, and was on the same broker in all six runs. The next suspect is that
a saturated loop's equal shares put its whole deficit on its busiest queue.

## Many outputs

`many-outputs` had no error in any run. On a shared machine, quiet p99 was 125, 84 and 82 ms, against 1.9 s before; the miss was mostly loop lag.
On an idle one it was 67 ms with rounds of 256 KiB and 159 ms with 1 MiB, in one run each. `fan-out.json` with 200,000 commits/s offered held
112,000 and then 106,000, in one run.

## Loading and draining

One million messages of 1-4 KB, in the page cache, beside 500 live sends/s. Single runs of successive builds; those marked * shared their disk.

| Variant | Load: sends/s, live p99 | Drain: commits/s, live p99 |
|---|---|---|
| The deleted throttles, with 4 million (`bulk-load.md`) | 22,000, 55 ms | 92,000, 82 ms |
| A limit for each queue* | 59,000, 206 ms | 189,000, 227 ms |
| The same, and a fixed store write rate of 192 MiB/s* | 53,000, 235 ms | 197,000, 192 ms |
| A shared limit, tuned write rate | 58,000, 99 ms | 174,000, 246 ms |
| A shared limit, 192 MiB/s | 53,000, 91 ms | 205,000, 261 ms |
| The same, and the fourfold charge | 53,000, 87 ms | 176,000, 225 ms |
| 384 MiB/s, and one read batch in flight per loop instead of eight* | 58,000, 231 ms | 100,000, 67 ms |

**A drain is twice as fast, and live traffic beside it three times as slow.** Reader threads take the loops' cores. The last row would restore the old
trade, but was not kept: by reasoning it leaves a cold disk idle and slows the reads after a failover. Lower priority for the readers was not tried.

## From fourteen adaptive mechanisms to seven

| Before | Now |
|---|---|
| The shard's send window, the bulk-load throttle, the drain pacer | Flows |
| Each session's window of batches, the retry budget | One window per client and shard |
| The commit window, by latency | 4 MiB of cost. The broker now orders large commits. |
| The recall timeout, by response time | 80 ms. Adapting had shown no gain (`packets.md`). |
| The flush interval, by write rate | 0.2 ms, not timed. 1 ms is suspected of raising the p50 of `queue-ramp` from 32 to 77 ms. |
| RocksDB's tuned write rate | 384 MiB/s |

The client's window and the first three constants were timed only together with the rest.

# The peak and past it

Unless stated otherwise, **each figure is one run** on an otherwise idle machine with data on tmpfs, since its disk stalls for seconds after a minute of
load. Different tables used different machines. Temporary counters recorded each loop's CPU time, rounds and limits.

## Three causes

1. **A loop read each socket once per iteration.** A replaced Netty allocator does not inherit the default of 16 reads. Replication and commits thus
   stayed in the sockets while further rounds were admitted. The attribution showed it as `replication` without a slow flush beneath.
2. **A round of constant size kept a saturated loop from batching.** The busiest loop exhausted all of its 673 rounds a second at 85% CPU, while the
   others used 29 to 61%. Equal shares, our suspect, were not changed.
3. **Deliveries lacked credit, because saturated brokers made the leases long.** That looked like slow workers, so sends were admitted.

| `freight.json`, three brokers | 200,000 offered: commits/s, p99 | 260,000 offered | Its CPU and disk per commit |
|---|---|---|---|
| Parent | 113,000, 11 s | 124,000 | 84 µs, 10.5 KB |
| 16 reads per poll | 182,000, 9.2 s | 179,000 | 52 µs, 7.0 KB |
| Also rounds of 4 ms, and sends limited by deliveries (kept) | 199,000, 93 ms | 252,000 | 42 µs, 7.1 KB |
| The same with four shards per broker | 199,000, 1.0 s | 243,000 | 43 µs, 6.8 KB |
| Rounds of 2 ms, on a later build and another machine | 199,000, 289 ms | 225,000 | 43 µs, 6.9 KB |

On a busy host, the reads alone gained no throughput: 150,000 commits/s in both runs, at 63 and 53 µs. Rounds and limits were timed only together.
Before any of this, constant rounds of 4 MiB had raised the peak on disk from 167,000 to 186,000.

`tidemark.json`, scaled to 900 queues per stage, ran on nine brokers of 2 cores. Both builds have the 16 reads.

| Commits/s offered | Without the rounds and limits | With them |
|---|---|---|
| 180,000 | 131,000, p99 22 s, 128 µs, 9.4 KB | 180,000, p99 1.2 s, 95 µs, 7.0 KB |
| 260,000 | 92,000, 185 µs, 11.2 KB | 234,000, 74 µs, 7.1 KB |

07bf5f9 and c63fb608, which also has a cheaper data path, alternated three times **on disk** at 160,000 commits/s. Their p99 was 9.4, 1.6 and 0.62 s against
4.4, 0.18 and 0.14 s. The host withheld 48 and 79 CPU seconds from the first pair.

## Which waiting deliveries limit sends

`simulate-fleet --brokers 12 --speed-ratio 1.2 --max-round-trip-ms 10 --rate 900,1200,1500,1800 --warmup 20`; commits/s at the last two rates.

| Rule | Without any | With it |
|---|---|---|
| Only those with credit | 2,083, 2,115 | 2,137, 2,133 |
| Also all without credit (rejected: slow workers would stop their producers) | The same | 2,254, 2,284 |
| Without credit, if leases last under 32 delays of a saturated loop; a later build | 2,421, 2,302 | 2,479, 2,291 |
| Under 128 delays (kept) | The same | 2,573, 2,517 |

We had expected the first rule to suffice. The price of the last is that a queue with too few fast workers cannot grow its backlog on a loop that
other queues saturate. The rate of a bulk load into such a queue was not measured.

## What still misses

**`overload`.** Quiet messages wait for the saturated loops that hold their followers and connections (`loop`, 63% in the first row). Shards of their own,
tried above, do not avoid those. Shorter rounds help, but cost the main job its peak.

| Rounds | Peak | Overload | Quiet p99 | Remark |
|---|---|---|---|---|
| 4 ms, 15 s of overload | 191,000 | 91% | 191 ms | |
| 4 ms | 131,000 | 114% | 250 ms | A light scenario ran on other cores. The low peak is unexplained. |
| 2 ms, 15 s | 164,000 | 66% | 76 ms | The host withheld 147 CPU seconds. One shard had 29% of the load and was not split, for an unknown reason. |

**`steady-drain`** had 55 to 127% of the mean, all waiting for `dispatch`. The lowest seconds are the last, when some shards have finished. Eight shards per
broker gave 48 to 138%, with two splits during the drain. Four read batches of 8 keys gave 64 to 124%, on a later build.

**Live traffic in `deep-backlog --scale 0.25`,** on disk. Rows marked * ran on a busy host.

| Variant | Load: sends/s, live p99, cause | Drain: commits/s, live p99, cause |
|---|---|---|
| Default* | 81,000, 236 ms, `write_buffer` | 176,000, 367 ms, `read` |
| Reader, checkpoint and RocksDB threads at a lower priority* | 72,000, 136 ms, `loop` | 132,000, 324 ms, `loop` |
| Default: eight read batches of 32 keys per loop | 59,000, 406 ms, `flush` | 85,000, 231 ms, `loop` |
| One of 32 | 69,000, 795 ms, `flush` | 38,000, 45 ms |
| Two of 8, rounds of 2 ms | 65,000, 807 ms, `flush` | 55,000, 74 ms |
| Four of 8, store writes of 100 MB/s | 31,000, 205 ms, `write_buffer` | 68,000, 87 ms |

Fewer reads in flight (`MAX_BATCHES_IN_FLIGHT` and `MAX_BATCH_KEYS` in `ReadBatcher`) meet the drain's latency target. They were not kept: by reasoning,
32 reads per iteration would cap the state reads of a loop with long iterations, and that was not measured on a fleet.

**Still met, on tmpfs:** `many-outputs` with a quiet p99 of 95 ms, `constant-backlog-15` and `-60` with 21 and 78 s, and `overloaded-shard` with 10 s.
On disk and with ParallelGC in the load process, `many-outputs` missed with 166 ms, 81% of it in `client_loop`.

## Scenarios on the rebuilt data path

Three runs each of 0ad8c22, on 22 cores of a machine that also ran tests, and one run of 272a8da on disk. Every run verified.

| Scenario | 0ad8c22 | 272a8da on disk |
|---|---|---|
| `queue-ramp`, tmpfs | p99 47, 50, 60 ms | 186 ms |
| `overloaded-shard`, tmpfs | Spread in 6, 6, 5 s | 16 s, waiting for `flush` |
| `paused-broker-18`, tmpfs | p99 rose 2.6, 1.8, 2.3 times | 4.5 times, waiting for one broker's loop |
| `paused-broker-300`, tmpfs | No rise | 3.4 times, waiting for `flush` |
| `many-outputs`, disk | Quiet p99 206, 105, 100 ms | |
| `overload`, disk | 71, 91, 65% of the peak; quiet p99 918, 811, 881 ms | |
| `constant-backlog-15`, disk | Longest wait 19, 20, 20 s | |
| `steady-drain`, disk | 65-152%, 66-123%, 15-169% of the mean | |
