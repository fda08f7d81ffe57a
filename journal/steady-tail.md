# The slowest 1% of the main job, and its collapse

`freight.json` on three brokers of 4 cores that share one disk. **Each figure is one run,** and every run verified all effects. [The sustained rate](steady-rate.md) has the earlier work.

## Where the time goes

73df2b89 on disk, on a loaded AMD EPYC virtual machine. The floor, which does only the I/O, ran on an idle one of the same type.

| | Commits/s | p50 / p99, ms | CPU per commit, µs | Disk per commit, KB |
|---|---|---|---|---|
| The floor | 230,000; 301,000 | 14 / 43; 16 / 28 | 16; 13 | 5.9 |
| The floor's limit, which is the disk's 2.2 GB/s | 385,000 | 47 / 405 | 12 | 5.8 |
| 200,000 offered | 200,000 | 65 / 249 | 45 | 6.8 |
| 280,000 offered | 211,000 | 4,260 / 8,585 | 48 | 7.4 |

At 6.8 KB per commit, that disk allows about 325,000 commits/s. In the overloaded step, the cores were idle or waited for I/O 7 to 21% of the time. A loop ran 60% of the time, and waited for a core 22%.

| What the brokers computed | Share | µs |
|---|---|---|
| Queue logic, codecs, dispatch and Raft | 41% | 19.7 |
| Sockets and wake-ups of the loops | 14% | 6.5 |
| Checkpoints and RocksDB | 13% | 6.1 |
| Row mutations and write buffers | 10% | 4.8 |
| Copies of bodies | 8% | 3.8 |
| The compiler, 50 s after the start | 7% | 3.4 |
| The log's threads | 4% | 2.0 |
| Reads and other | 3% | 1.5 |

At 200,000, the slowest 1% waited 130 to 490 ms for `admission` on the busiest shards. The longest flush took 33 ms, the longest lag of a loop 24 ms, and the longest collection 23 ms.
**Flow control multiplied short waits.** Beneath it were a busy loop for 65% of these messages, a transfer for 7%, and nothing for 28%.

## Changes

The pinning, the priority, the trap limits and the spare segments below [were reverted](thread-scheduling.md#reverted).

| Cause | Change |
|---|---|
| A busy queue's deliveries wait for almost every round, which limited its sends to two thirds of its deliveries. | The limit starts after 30 ms of backlog. |
| After leaders had migrated, 66% of the time in peer messages followed a hand-off between loops. | A follower moves to the loop that receives its entries, which left 0.1%. |
| Loops shared cores with background threads. | [Pinning and priority](thread-scheduling.md) |
| Those waits also caused migrations, after which reader threads took 15 to 20% of a core instead of 8. | A migration needs 5 s of imbalance instead of 2. Not timed. |
| An overload takes branches that the compiler has left out. It then took 16 to 21% of a core. | `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`: 2 to 10% in one overloaded run, on another machine. |
| By calculation, a checkpoint can release more than the 1.25 GiB of spare segments. | 2 GiB. Not timed. |
| [Cache misses and copies](cache-misses.md) | About 3% less CPU time |

An idle machine ran steps of 9 s on disk, after a ramp of 30 s. Cells show thousand commits/s, p50 / p99 in ms, and µs per commit. Each row adds to the one above.

| Build | 200,000 offered | 240,000, twice | 290,000 |
|---|---|---|---|
| 73df2b89 | 130; 7,012 / 24,772; 59 | 112 and 156 | 129 |
| Fewer misses, aligned followers, `fallocate` | 199; 39 / 81; 45 | 238; 62 / 321; 40 and 239; 60 / 166; 39 | 157 |
| **The limit after 30 ms** | 199; 34 / 72; 43 | 240; 46 / 144; 38 and 237; 54 / 292; 40 | 245 |
| A checkpoint every 2 GiB, nice 5, flushes 0.8 ms apart | 196; 41 / 315; 43 | 155 and 155 | 192 |
| Also pinned loops | 182; 78 / 1,966; 47 | 162 and 90 | 196 |
| Three loops, neither pinned nor at nice 5 | 172; 216 / 22,937; 45 | 73 and 60 | 160 |

## What failed

- **Rarer checkpoints,** which should have saved 3% of the CPU time. All three runs fell behind with their loops at 23 to 49%, and the first two waited for `flush`. With 1.25 GiB of spare segments, each checkpoint
  deleted some that were then allocated anew. We did not separate that from the log's larger size, or from the flush interval. These rows therefore say nothing about the threads.
- **No flow control.** Once behind, a cluster without it fell from 187,000 to 103,000 commits/s on tmpfs, at 15 KB per commit. The host withheld three cores in that run.
- **Tails that start after 600 ms instead of 100.** Every collapsed step above had put 40,000 to 210,000 messages into tails, and no step that kept up had any. Switching within one overloaded run gave 211 and 195 against
  186 and 199 thousand commits/s, which is no clear gain.

## What stands in the way

At 240,000 commits/s, `flush` causes 20 to 55% of the slowest 1%, and a busy loop 22 to 59%. The log then writes 1.6 GB/s of the disk's 2.2, and 300,000 would need 93% of it.
The busiest loop takes 68 to 79% of a core and the mean one 60 to 65%, so it would also saturate near 300,000. An overload still costs up to a quarter more disk bytes per commit, because messages outlive their held entries.
