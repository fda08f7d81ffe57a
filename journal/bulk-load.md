# Loading and draining a backlog beside live traffic

## Problem

While a backlog loaded or drained as fast as the brokers allowed, 500 two-stage sends/s on other queues had a p99 of 160 to 280 ms.
The criterion is 100 ms. Each live message needs four log commits and up to two state reads in sequence, so it tolerates about
15 ms for each.

Unless stated otherwise, the figures are single runs on three brokers with 4 cores and 1 GiB of heap that share one disk. They used
0.7 to 1 million messages of 1-4 KB ("full") or 3 to 9 million of 100 bytes ("small"), so the first second and the splits that a new
load causes weigh more than at full scale. Other changes to the broker landed between the rows.

## Which resource

One cluster ran with a fixed send rate per shard and a fixed RocksDB write rate, switched every 9 s. The cells are messages per
second, then the number of sampled batches in 8 s that took over 12 ms.

| Send limit per shard | RocksDB limit | Full | Small |
|---|---|---|---|
| None | None | 55,000; 1,111 | 306,000; 855 |
| None | 150 MiB/s | 47,000; 913 | 297,000; 1,083 |
| 16 MB/s | None | 25,000; 329 | 174,000; 696 |
| 16 MB/s | 190 MiB/s | 26,000; 53 | 162,000; 126 |
| 10 MB/s | None | 17,000; 21 | 105,000; 88 |
| 10 MB/s | 190 MiB/s | 19,000; 46 | 107,000; 41 |

The write limit helps only together with a send limit: alone, it fills the write buffers, and sends alternate between refusal and full
speed. Garbage collection was not the cause, with pauses under 30 ms.

The send window did not react enough, by reasoning because it counts batches: ten fast ones outweigh the slow one that most live
messages wait for.

## Loading

| Change | Full: sends/s, live p50, p99 | Small |
|---|---|---|
| Before | 77,000, 57, 254 ms | 363,000, 63, 249 ms |
| Paced sends (`send-throttling.md`) | 82,000, 40, 281 ms | 319,000, 39, 164 ms |
| RocksDB's tuned rate limiter, and sends throttled until checkpoints run 50% of the time | 29,000, 8, 262 ms | About 180,000, 15, 80 ms |
| A very slow batch drops the unused send window | 27,000, 13, 115 ms | About 180,000, 21, 105 ms |
| 40% of the time | 22,000, 7, 112 ms | 142,000, 23, 101 ms |

From the third row on, the p99 of full messages is the first second of the load: its slowest message took 520 ms, then 220 ms, against
10 to 55 ms in the later seconds of the last run. That run's other spikes with small messages coincide with splits and leadership
transfers.

Checkpoint time was chosen as the signal because it scales with both the bytes and the rows. A fixed byte rate suits only one message size.

**The cost is a load that is up to 3.5 times slower.** The throttle therefore applies only while the broker also commits messages, but
fewer than half of those that it stores. The main job and a load without consumers are not throttled.

## Draining

| Change | Full: commits/s, live p50, p99 | Small |
|---|---|---|
| Before | Not run | About 400,000, 90, 224 ms |
| Queues take turns for point reads | 178,000, 74, 186 ms | About 310,000, 65, 166 ms |
| Grants of old backlogs paced by commit latency | 93,000, 11, 82 ms | 110,000, 23, 80 ms |

Reader threads and compactions took 70% of the brokers' CPU. Two alternatives were rejected by reasoning. Fewer reader threads would
leave a cold disk idle. A lower priority for compactions would let level 0 grow under a lasting load, and every read probes each of
its files.

A pacer that follows latency could trap a busy cluster: after a failover its queues are old and its latency is high. The limit is
therefore on grants beyond the shard's new messages, and is at least 6,000 a second, so a paced backlog always shrinks.

## At full scale

Live p99 was 55 ms during the load and 82 ms during the drain of 4 million full messages (`c58ef6e`), and 94 and 81 ms with 50 million
small ones (`eb259a4`). The variants were not repeated alternately, so differences of under about 30% between rows may be noise.
