# Storing, granting and committing a message

The leader's queue logic took 8.2 µs per commit and allocated about 4.6 KB, without the copies of bodies. The goal was 4 µs and a few hundred
bytes. It now allocates 1.0 KB and takes 7.6 to 8.1 µs, of which 1.7 µs copy the body into the log entry and into the grant; other layers used to
make those copies. **The goal was missed.**

Method: `freight.json` at 100,000 commits/s on three 4-core brokers of a shared, busy host. A figure is a share of one async-profiler run times that
run's CPU or allocation per commit. Unchanged code differed by up to 0.15 µs between runs. Other layers changed between some of the runs.

## Each change

| Change | µs per commit, before | After | Bytes per commit, before | After |
|---|---|---|---|---|
| Catalog map keyed by queue number | 1.02 | 0.56, 0.53 | | |
| An array of descriptors in front of that map | 0.59, 0.47 | 0.26 | | |
| Own SipHash-2-4; the signatures are unchanged | 0.97 | 0.26 to 0.51 | 730 | 73, for the handle |
| Open-addressing key table; an entry and its key bytes instead of five objects | 1.07 | 0.85 to 1.04 | 290 | 240 |
| A worker's leases in a linked list | 0.49 | 0.12 to 0.21 | | |
| Lease timers sorted only after a tick (reverted) | 0.18 | 0.22 to 0.30 | | |
| Meters updated once per batch | 0.14 | 0.01 to 0.06 | | |
| Key and queue rows encoded by hand | 1.52, 1.61 | 1.02 | 810 | 36 |
| Those rows collected in an array, then copied | 1.02 | 0.89 to 0.95 | | |
| Message rows with a fixed header, written in place | 1.76 | 1.92 to 2.18, with the body's copy and the state's prefetch | 890 | 50 |
| Queue and flow maps hashed by queue number | 0.46 | 0.20 | | |
| Outbox owners counted by route key, so most keys build no `RowKey` | Not separable | | 145 | 60 |
| A constant commit response | Not separable | | 95 | 0 |

Queue IDs are bit-reversed numbers, so the first 127 have 24 low zero bits. The hash functions of the JDK and of fastutil put them all into one
slot. We had planned caches of descriptors, permissions and flows; removing the collisions needed no invalidation, so we did that instead.
Load sampling costs 0.02 µs and was left alone.

The key table gains little time, because its keyed hash costs 0.17 µs. The unsorted timer list shows no gain at this rate, where the
leases of one millisecond already shared a tree node. It should save a node per lease on a quiet shard, which was not measured.
It was reverted: `queue-hot-path-unsorted-timers.patch`.

## Variants

One run each, on tmpfs. These compare whole builds, so they include the packed frames, shared buffers, held entries and state filter.

| Workload, offered commits/s | Earlier build | Commits/s, p99, µs per commit | Later build |
|---|---|---|---|
| Unkeyed, 100,000 | 7889e43 | 100,000, 31 ms, 68 | 100,000, 16 ms, 58 |
| One queue with 200 keys, which forms runs, 100,000 | 7889e43 | 102,000, 299 ms, 69 | 100,000, 48 ms, 57 |
| 10,000 queues, 100,000 | 0.1.0 | 100,000, 80 ms, 75 | 100,000, 25 ms, 66 |
| 160,000 | 0.1.0 | 138,000, 8,028 ms, 67 | 160,000, 52 ms, 50 |
| 240,000 | 0.1.0 | 132,000, 6,554 ms, 72 | 240,000, 2,785 ms, 42 |
| One queue, 100,000 | 0.1.0 | 100,000, 64 ms, 78 | 100,000, 26 ms, 66 |
| 160,000 | 0.1.0 | 156,000, 1,004 ms, 63 | 160,000, 48 ms, 48 |
| 240,000 | 0.1.0 | 167,000, 5,243 ms, 61 | 226,000, 1,638 ms, 37 |
| 100-byte payloads, 100,000 | 0.1.0 | 100,000, 32 ms, 77 | 100,000, 17 ms, 63 |
| 160,000 | 0.1.0 | 159,000, 70 ms, 55 | 160,000, 26 ms, 42 |
| 240,000 | 0.1.0 | 240,000, 75 ms, 36 | 240,000, 75 ms, 32 |

A backlog of two million 500-byte messages drained in 15.8 s on 7889e43 and in 14.1 s afterwards. Loading and draining it took 370 and 303 CPU-seconds, of
which queue logic is 6% and the threads of RocksDB are about half.

## Tried or considered

| Option | Result |
|---|---|
| One row for "stored and leased" | Not built. A renewal or a later grant would rewrite the body, and paging would read bodies. A message keeps two inserts, two deletes and its state; replicas cancel the pairs. |
| Count deltas in one row per batch, instead of queue rows and the shard row | Not built. Writing those rows takes the leader 0.2 and 0.15 µs per commit, and together 0.3% of the CPU on 24 brokers. Every reader of queue rows would have to merge the deltas. |
| Testing a transfer response's size before its pressure map, which allocates even when absent | 0.25 µs before and after, and 48 bytes instead of 36. Reverted: `queue-hot-path-pressure-map.patch`. A repeated field would avoid the cost. |

## A bug

"The queue is fully resident" was taken to mean that any of its keys can be stored at once. A key whose read began before the scan ended is still
loading, and storing into it halted the broker. The simulator found it in one seed of 300. `PagingTest` now scripts it.

## What remains

No method other than the two copies exceeds 0.35 µs. Of the 1.0 KB, the entry, its key and its lease are about 300 bytes. Most of the rest are short-lived
views and a grant's list of messages, which the compiler does not eliminate.
