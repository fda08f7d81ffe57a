# Queue rows and paging

## Problem

A broker with 1 GiB of heap must hold 50 million waiting messages, 20 million states and 500,000 leases, and a new leader must
serve within milliseconds. A split copies no rows, so every row has to start with its route key. That rules out the usual index
of ready messages by arrival time.

## Options

These were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| An index of all messages in memory | At 40 bytes each, 50 million need 2 GB, and a new leader would have to scan them first. |
| A durable ready list by arrival time | It cannot be split in place, and costs two more mutations per message on three replicas. |
| Scanning a key's messages | Each scan needs a RocksDB iterator and steps over the tombstones of the key's committed messages. |
| One row per non-empty key, and message rows by dense sequence | Order across keys is lost once a queue leaves memory. |

The contract orders only within a key, so the last option costs nothing that is promised. It did let keys starve, which
[backlog-order.md](backlog-order.md) corrects.

## Details that mattered

- **A send must not read.** A key that is not in memory might have a row. A scan cycle during which nothing was spilled proves
  that it has none, so a queue that keeps up needs one scan per period of leadership.
- **Scans race with writes.** A page may hold a row that was changed and evicted while the page was being read. The pager
  remembers the keys evicted during each scan and ignores their rows.
- **Sequences start at the shard's message counter,** not at 0. No message row key is then used twice, so a slow read can never
  return another message.
- **Leases have their own budget.** With one budget for all keys, 500,000 leases would push every ready key out of memory.
- **Delayed messages need time order,** which the route key prefix forbids. They belong to the shard as a whole, stay in the
  left half of a split, and take the outbox when due. Bucketing them by coarse route key would have constrained split keys.
  [delayed-messages.md](delayed-messages.md) replaced this.
- **Counts are additive.** A split cannot count the messages of each half without a scan, so it divides by estimate. The error
  would block a half at its depth limit for ever, so a shard learns its error whenever the queue is provably empty.

## Measurement

One run at 975420d on 14 heavily shared cores, with three brokers of 1 GiB heap: 2.5 million 100-byte messages on 673,000 keys loaded at
47,000 to 98,000 sends/s and drained in 27.2 s, with every effect verified. The queue module took about 9% of the brokers' CPU samples
while loading, and about 10% on `freight.json` at 30,000 sends/s (a1b76fc).

Two small changes followed from the latter profile: timers in per-millisecond buckets (the tree they replaced had 0.6% of the samples),
and no state reads for a queue that has never had state. The main job uses only the first. In three alternating runs at 24,000
commits/s, `a794d0f` took 262, 275 and 254 µs of CPU per commit and its parent 267, 272 and 262, so we claim no gain.

## The state cache overwrites recent records

Reader threads took 11% of the brokers' CPU with 1 million keys, although all their states fit the cache. The ring got a new record for
every miss and every commit, so it held mostly old states of busy keys. A record in the newest three quarters of the ring is now
overwritten in place. These miss ratios are from replaying 5 million commits of `freight.json`, after 5 million more, against the
caches of three 1 GiB heaps:

| Keys | Always append | Overwrite |
|---|---|---|
| 1 million | 13.1% | 2.2% |
| 2 million | 25.2% | 7.9% |
| 20 million | 60.9% | 51.9% |

On real brokers with those heaps, `3773ef0` alternated with its parent three times at 50,000 commits/s, measured for 10 s after 38 s. CPU
per commit went from 140, 140 and 143 µs to 133, 135 and 146, and p99 from 81, 47 and 64 ms to 42, 45 and 55. The ranges overlap.

## Bugs that tests found

- A leader that loaded a parked key while its catalog was stale never moved the message to the dead-letter queue (simulator seed
  24293). Queues with parked keys are now checked against the catalog on each tick.
- A send to a deleted queue consumed its sequence, so its resend to a recreated queue was reported as a duplicate although nothing
  was stored. It is now refused.
- Statistics left out a queue that a stale catalog did not know, so clients saw it as empty. The simulator stopped draining and
  reported a loss (seed 34718), although the message was intact. The answer is now `STALE_METADATA`.
