# Queue rankings and per-queue metrics

**Problem.** Finding a parked or deep queue took one request per queue, Prometheus had no per-queue series, and `/metrics` may hold no
queue name. Nine series for each of 60,000 queues would be 540,000.

## Options

| Option | Outcome |
|---|---|
| A meter per queue on each broker | Not built. It costs a lookup per message, moves with leadership, and after a split only the sum of the parts is exact. |
| Top queues in heartbeats | Not built. The controller would work while nobody looks, be stale after a failover, and could not filter by name or right. |
| Ask every shard on request | Chosen. A shard returns its top N whole queues and its parts of at most two split ones, so the merge is exact. |

A leader scans the queue rows once, at its first ranking, and loads no queue for it. `/v1/queue-metrics` is the union of the rankings.

Ages have no index. The queue row has a lower bound (8 bytes), set when the queue stops being empty. A ranking searches queues in the order of their
bounds until none can win.

## What failed

- Shards first reported ages. They answer at different times, so the same 60,000 queues gave different top 20s. They now report times.
- A ranking first failed with any one shard, which would hide a whole fleet. It now reports `complete: false`.
- A search first raised the bound only in memory. With 60,000 partly drained queues, a ranking after a kill took 0.61 s, and under traffic after
  leaders had moved 4.1 s and then 2.7 s. With the bound stored, it took 0.24 and 0.36 s from the kill.

## Measurements

Three brokers and 17 shards on a shared 32-core machine with a load average of 30 to 90. There are 60,003 queues, 60,000 with messages and one
of those with 200,000 keys. Each ranking has 20 queues.

| Case | Time |
|---|---|
| HTTP or Java, repeated | 12-100 ms; up to 0.27 s at a load average near 90 |
| First request; first after restarting all brokers | 0.56 s; 0.58 s |
| From `kill -9` of a broker | 0.09-0.43 s, with the same result as before |
| A scrape of about 1,800 series | 70-260 ms; 0.16-0.75 s beside 16,000 commits/s |
| `tiller queue list --sort` | 0.92-1.6 s, as for `queue show`: nearly all is the start of the JVM |
| Worst case: every bound stale, all brokers just restarted | 1.5 s; at a load average near 90, 5.6 s and incomplete, then 0.27 s |
| 200 simulated brokers, 601 shards, round trips of 3-40 ms, 1,200 of 60,000 queues with messages | 160-260 ms; 180-520 ms for a new client |

The main job was not timed against the parent commit. A stored message costs three more comparisons.
