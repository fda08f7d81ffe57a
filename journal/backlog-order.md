# The order and the rate at which a backlog drains

## Problem

With 3,000 messages/s in and out on distinct keys, some waited 57 s behind a constant backlog of 15 s, and 195 s, the whole run,
behind one of 60 s. The target is twice the backlog. Keys outside memory were paged in by hash, and new keys overtook them.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| More keys in memory | An hour of backlog does not fit. |
| Hash order, with new keys waiting for the scan too | A cycle then takes twice the backlog, so the longest wait equals the limit. |
| A durable list of the keys that leave memory | Exact, but it needs mutations, a random read for each key, a rebuild after each split and a migration. |
| Hash order, loading only the oldest quarter in each cycle | Each key row is scanned about four times. |

By calculation, waits then range from 0.77 to 1.22 times the backlog, whatever its size. The only new stored value is the scan's
position, in a row that each batch writes anyway.

## Three causes

Longest waits in `constant-backlog-15` and `-60`, on three brokers of a heavily shared 32-core host:

| Code | 15 s | 60 s |
|---|---|---|
| Before | 57 s | 195 s |
| Paging by age (`d744ac56`) | 30.8 s | 145 s, with a p99 of 87 s and a p99.9 of 89 s |
| Also a ready list by age (`73ea7fc4`) and credit by age (`ec492e47`) | 20.4, 19.5, 20.6, 29.0 s | 70.8, 66.6, 62.4 s |
| `1c8ea932` | 20.7, 20.2, 20.6 s | 62.4 s |

In the run with 29.0 s, the host paused the brokers 59 times and the backlog itself grew to 19.5 s. Two more runs of `1c8ea932` missed
with 30.1 and 68.2 s. They were confined to eight cores at a load average near 150, where workers could not keep up and the backlog
grew to 25 and 33 s.

The first guess, that paging was the only cause, was wrong. The two others were not timed separately on real brokers.

- **Keys with two messages.** 94 of the 570,000 random keys were repeats. After a commit, a key went to the end of the ready list, so
  its nth message waited n times the list. It now ranks by the time of the run that it has just finished, which is a lower bound and
  needs no read. Failed messages still go last: otherwise old messages that always fail would starve the rest.
- **Shards with unequal traffic.** The slowest 1% all waited on one of eight shards, to which workers gave the same credit as to the
  others. Shards now report their backlog's age. Giving all credit to the oldest was rejected, since a slow broker would then hold
  every slot. The weight is 4, so it cannot equalize a larger ratio of traffic, and a new backlog beside an old one on another shard
  gets a fifth of a saturated worker instead of half. [Extra turns](bugs/worker-starves-large-shard.md) came later.

`BacklogOrderTest` has a backlog of 1,000 keys on one shard. Its longest waits, as multiples of the backlog, were 2.7 to 5.8 before.
With paging by age they were 1.21 to 1.26, except for two cases:

| Case | Longest wait |
|---|---|
| Groups of 50 unkeyed messages share a route key, so a page is no random sample | 1.68 |
| Ten failovers per backlog; the new leader continues after the last page | 1.77 |
| The same, but it repeats that page | 1.44 |

## Cost

Seconds to drain a backlog in `tiller bench` (the second stage of `freight.json`, three brokers of 4 cores, warm page cache), in three
alternating runs on an idle host:

| Backlog | Hash order (`926c095a`) | By age (`73ea7fc4`) |
|---|---|---|
| 2 million messages of 100 bytes | 8.1, 8.0, 7.3 | 7.7, 8.2, 8.0 |
| 300,000 of 1-4 KB | 2.32, 2.07, 1.96 | 2.47, 2.28, 2.08 |

The ranges overlap, but the short drain took 0.1 to 0.2 s longer in every pair. One pair with 4 million small messages on a shared host
gave 20.7 s before and 16.9 s after. A cold disk was not measured.

## The rate of a drain is still uneven

`steady-drain` requires each second's commits to be within 75-125% of the mean. It misses. Each range is one run, with the brokers'
cores nearly saturated; the hosts and their load differed, so only the miss itself is certain.

| Variant | Range | Longest `write_buffer` wait |
|---|---|---|
| Checkpoint pressure slows the grants of queues with outputs | 59-136%, 45-163% | 0.6-0.7 s |
| The same, and a grant from disk costs four times as much | 54-140% | 0.5 s |
| The first, with a quarter of the read-ahead | 59-134% | 0.6 s |
| That, with 128 pending commits per worker and four times the store's write rate | 30-147%, with 31 slow log flushes | 0.2 s |
| Checkpoint pressure slows only sends (`1c8ea932`) | 58-137%, 68-130% | 7.2 s, 2.8 s |

The first stage's outputs fill the write buffers faster than checkpoints empty them. A trace of the second variant showed the pressure
swinging between 0 and about 0.8 with each checkpoint, roughly once a second, and the commits with it. Without that limit, replication
pauses instead. In the last second of that trace, two of the three brokers had nothing left to deliver.

## Clock jumps

The suspicion was that a forward jump of the wall clock delays ready keys. It does not, but a backward jump did, as the correction of a forward one
is: new keys ranked before nearly all older ones in the ready list. That list is now first in, first out while its last rank is above the clock.

The longest wait in `BacklogOrderTest`, with a backlog of 1,000 ms and jumps of one hour:

| Jump | Backlog beyond memory | In memory, before the change |
|---|---|---|
| Forward | 1,810 ms | Under 1,750 ms |
| Forward, then back | 1,990 ms | 5,000 ms, which is until the sends ended |
| Backward | 2,350 ms | 5,500 ms, likewise |

All six cases now stay under 2,500 ms.
