# The checkpoint store

Figures are single runs of `CheckpointStoreBenchmark` in the `storage` tests, on 4 cores of a shared AMD EPYC virtual
machine with ext4. CPU covers the whole process, compaction included. State rows have 17-byte keys and 160-byte values.

## Write each checkpoint in key order

Every commit rewrites a state row on three replicas, so microseconds per row matter. The first run wrote sorted batches of
5,000 rows that each spanned the whole key space, and 59% of its profile was skip-list insertion. When the batches of a
checkpoint ascend instead, each insertion starts next to the previous one.

| CPU and bytes written per rewritten row | 1 million keys | 20 million keys |
|---|---|---|
| Interleaved batches | 4.90 µs, 223 B | 8.97 µs, 805 B |
| Ascending batches, 250,000 rows per checkpoint | 2.56 µs, 252 B | 6.39 µs, 695 B |

A point read cost 10-11 µs with 1 million keys and 16-20 µs with 20 million.

## Blob garbage collection only when there is garbage

We assumed that RocksDB's blob garbage collection acts on garbage. It acts on age: a compaction copies every live blob that
it meets in the oldest files, so a backlog that is only growing is rewritten. `BlobCollectionPolicy` now enables it only
while two thirds of the blob bytes are garbage.

| 4 million rows of 2,500 B | Written per row, loading | Written per row, draining | CPU per row, loading | On disk after the drain |
|---|---|---|---|---|
| Always on | 4,146 B | 651 B | 24.7 µs | 0 MB |
| On demand | 2,697 B | 39 B | 21.7 µs | 0 MB |

The policy is evaluated at each explicit flush, and the benchmark flushes only at the end of a phase. A broker flushes
during the drain too, so by reasoning it copies up to half of the backlog once more. Loading was slower in the second run
(66,000 against 96,000 rows/s); the disk was shared, and we did not isolate the cause.

The two-thirds rule alone left the full-disk scenario stuck. Blob files mix all shards, so deleting one shard's range freed
nothing and its snapshot never fitted. Collection now also starts when the garbage exceeds half of the free space, and works
through the oldest files in passes that fit.

20 million rows of 100 B loaded at 3.2 µs and drained at 4.3 µs per row. Compaction triggered by tombstones freed all 2.3 GB
without a manual compaction.

## Partitioned indexes and filters

Late in the drain of 50 million messages, delivery fell to 1,000-4,000 a second for two minutes.

**Wrong guess:** that the pager's scans stepped over tombstones. It scans only key rows, of which that run has one million, so by
reasoning a cycle takes tens of milliseconds.

The cause was the block cache. Indexes and filters take about 2.5 bytes per row, and a drain adds a tombstone per row until compaction
catches up. Once they exceeded the 128 MiB, a point read loaded the whole filter of each file that it probed, and a 64 MiB file of
tombstones has a filter of several MiB. A store alone reproduced it: 50 million rows of 120 bytes, then 48 checkpoints that each
deleted a million rows across the key space, with 1,000 random reads after each. Without any deletion, a read took 9 µs up to 40 million
rows, 37 µs at 50 million and 50 µs beyond.

The figures are CPU time per read, from single runs on shared cores. The last column has 20 million states, whose metadata fits the cache.

| Indexes and filters | During the drain, worst checkpoint | When the metadata is cached |
|---|---|---|
| Whole | 1,524 µs | 17.9 µs |
| 4 KiB partitions, RocksDB's default size | 116 µs | 24.9 µs |
| 16 KiB partitions | | 22.8 µs |
| 64 KiB partitions (chosen) | 130 µs | 19.4 µs |

A test keeps the bound: with no cache, a read of a store with 500,000 rows loads under 200 KB, and 677 KB with a whole filter.

The live traffic stalled with the backlog for a second reason, found by reading the dispatcher. While a backlog filled a shard's
read-ahead, every other queue could wait for only one read at a time, which is one grant per second when a read waits that long. Each
queue may now always read 16 messages.

## What 20 million states cost

`large-state` reached 66% of the throughput with 1 million keys at `c58ef6e`, at 98 µs per commit against 61. In a profile at 60,000
commits/s, a read cost the reader threads 33 µs, twice what it costs in a loop of reads. A quarter of that was waking threads, since a
loop submits only a few reads per iteration. The rest was spread over `pread`, index searches and the block cache's lists.

A store alone, with 8 reader threads and 18,000 reads/s, ran these variants alternately on shared cores:

| CPU per read, four rounds | 4 reads per batch | 16 reads per batch |
|---|---|---|
| Every read fills the cache | 51, 44, 44, 36 µs | 30, 35, 31, 29 µs |
| One read in 8 fills it | 41, 41, 38, 32 µs | 33, 31, 27, 27 µs |

`read-pacer.patch` delays frequent reads by up to 4 ms to get the larger batches. It is not applied: it adds that delay to live traffic
beside a backlog, whose p99 has only 6 ms of margin, and the backlog scenarios have not been run with it.

## Options that gained nothing

10 million keys with 64-byte values, on tmpfs, four runs side by side on a busy machine:

| | CPU per rewritten row | CPU per point read |
|---|---|---|
| As chosen | 1.97 µs | 13.1 µs |
| Universal compaction | 2.28 µs | 14.4 µs |
| `multiGetAsList` of 50 keys | | 14.1 µs |
| Memory-mapped reads | 1.86 µs | 284 µs (cause not investigated) |

20 million keys, in runs side by side on shared cores. A rewritten row cost 0.44 µs to insert and about 3 µs in flushes and compactions.

| Change | CPU per point read, before and after | Outcome |
|---|---|---|
| Admit one read in 16 to the block cache (4 KiB partitions) | 24.9, 22.5 µs | Left out: the rows of a run share blocks, and would read each several times. |
| Also aligned blocks and interpolation search | 22.5, 23.4 µs | No gain |
| `HyperClockCache`, no filters in the last level (64 KiB partitions) | 19.4, 19.9 µs | No gain |
| `HyperClockCache`, no statistics (4 KiB partitions) | 23.1, 22.5 µs | Left out: the statistics supply the written bytes. |

## Reads do not use `multiGetAsList`

The method returns only values, so it has no way to report that one key's block failed its checksum, and a damaged row
must never look absent. The store calls `get` for each key, and a test flips a bit to check the exception.
