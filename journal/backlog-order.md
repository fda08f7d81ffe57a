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

In the run with 29.0 s, the host paused the brokers 59 times and the backlog itself grew to 19.5 s.

The first guess, that paging was the only cause, was wrong. The two others were not timed separately on real brokers.

- **Keys with two messages.** 94 of the 570,000 random keys were repeats. After a commit, a key went to the end of the ready list, so
  its nth message waited n times the list. It now ranks by the time of the run that it has just finished, which is a lower bound and
  needs no read. Failed messages still go last: otherwise old messages that always fail would starve the rest.
- **Shards with unequal traffic.** The slowest 1% all waited on one of eight shards, to which workers gave the same credit as to the
  others. Shards now report their backlog's age. Giving all credit to the oldest was rejected, since a slow broker would then hold
  every slot. The weight is 4, so it cannot equalize a larger ratio of traffic, and a new backlog beside an old one on another shard
  gets a fifth of a saturated worker instead of half.

`BacklogOrderTest` has a backlog of 1,000 keys on one shard. Its longest waits, as multiples of the backlog, were 2.7 to 5.8 before.
With paging by age they were 1.21 to 1.26, except for two cases:

| Case | Longest wait |
|---|---|
| Groups of 50 unkeyed messages share a route key, so a page is no random sample | 1.68 |
| Ten failovers per backlog; the new leader continues after the last page | 1.77 |
| The same, but it repeats that page | 1.44 |
