# Reading and checkpointing states

At 100,000 commits/s of `freight.json`, point reads took 7% of the brokers' CPU, checkpoints 5%, and the state cache and hand-offs 3%.
Broker figures below are single runs on three brokers with four cores each. The machine was shared and its totals vary by several
microseconds, so shares of a profile are the better evidence.

## A filter for absent states

All states fit the cache, so nearly every read was for a key's first message and found nothing.

| Option | Outcome |
|---|---|
| Know that a shard's cache is complete | Rejected by reasoning: the first eviction ends it, and a workload of ever new keys always evicts. |
| A filter for each shard | Rejected by reasoning: its size is unknown in advance, so it needs growth and a budget. |
| **One fixed filter for each loop, and a cursor for each shard** | Other shards' keys and deleted states cause only false positives. |

| `f8fefab`, which also reads cached states in place | Parent | Change |
|---|---|---|
| CPU per commit | 79.2 µs | 70.1 µs |
| Reader threads | 6.7% | 0.4% |
| Cache, filter, state writes and hand-offs on the loops | 3.1% | 1.8% |

Two first attempts were wrong. When only real reads advanced the scan, it slowed as its coverage grew and did not end. And with more keys
than the filter holds, it would have restarted forever at full speed; a scan that follows an unfinished one is now four times slower.

A scan makes the leader apply its held entries, so they cancel fewer rows while it runs. That cost is not measured.

A false "absent" loses a state. With the scan made to skip half of the keys, 26 of 100 simulator seeds fail. The simulator has too few
keys to saturate a filter: with the clearing ignored, 200 seeds pass, and `StateReadTest` and `AbsentStateDetectorTest` fail.

The leader keeps both the cache and the write buffer's copy. The buffer is dropped at each checkpoint, so by calculation it would answer
only 40% of the main job's reads. A lookup costs two CPU cache misses, the bucket and the record, and a write adds the filter's word.
Cache and filter took 1.3% in the last profile.

## A cold state without a second entry

Starting the read when the message is stored is not enough, by reasoning: an idle shard seals its batch in the same loop iteration.
A small batch therefore waits for its first state read, up to 1 ms. The alternative, to lease first and attach the state at delivery,
would have needed grants that are encoded later than they are made.

`simulate-fleet` with three brokers and a tiny cache, for 8,000 commits and about 4,200 reads. It is not timed on real brokers.

| `9a27b1b` | Without the prefetch | With it |
|---|---|---|
| Log entries | 23,503 | 19,811 |
| Flushes | 44,895 | 43,211 |

## A cold read stays expensive

A store alone on tmpfs with 20 million states of 64 bytes took 26 checkpoints of 395,000 rows, with 16,000 uniform reads after each.
The variants ran side by side, once each; the first line ran twice with the same result.

| Variant | CPU per read |
|---|---|
| As configured | 25.2 µs |
| One read in 16 fills the block cache | 23.4 µs |
| That, with `multiGetByteBuffers` of 16 keys | 22.7 µs |
| That, with aligned 2 KiB blocks and a restart interval of 4 | 21.9 µs, and 0.25 µs more per written row |
| That, with aligned blocks and their hash index | 22.4 µs |
| That, with compaction at 4 files in level 0 | 21.5 µs, and 0.5 µs more per written row |
| That, with whole indexes and filters | 17.5 µs |
| Direct buffers for key and value | 25.5 µs |
| No limit on open files | 23.9 µs |
| That, with `HyperClockCache`, huge pages for `malloc`, or an index restart interval of 8 | 24.3, 24.4, 24.5 µs |
| That, with no filter in the last level, or 256 KiB partitions | 23.0, 23.3 µs |
| That, with whole filters | 19.6 µs |

A third of a read is the filters of the files above the row, and only 12% is `pread`. None of these is applied. Whole filters gain most
but stall a deep backlog's drain (`checkpoint-store.md`). The others gain at most 2 µs per commit of `large-state`, and most cost
writes, file descriptors or a backlog's cache hits.

By calculation, 20 million keys still cost about 17 µs more per commit than 1 million: half a read, and 2.4 rows with their compactions.
`large-state` has not been run to its end with these changes. A cold read that costs one `pread` would need an index of all states in memory.

## Filling RocksDB

The same store, in CPU per written row:

| Method | Building | Memtable | Flush and compaction | Sum |
|---|---|---|---|---|
| `WriteBatch.put` with arrays | 0.38 µs | 0.35 µs | 2.24 µs | 2.97 µs |
| **`put` through one direct buffer** | 0.27 µs | 0.35 µs | 2.20 µs | 2.82 µs |
| A batch serialized in Java | 0.12 µs | 0.34 µs | 2.29 µs | 2.75 µs |
| `SstFileWriter` and ingestion | 0.58 µs | | 1.67 µs | 2.25 µs |

`4affb58` uses the direct buffer and creates no object per row. The checkpoint thread went from 3.9% to 3.2%. That run's total rose
from 70.1 to 74.8 µs, with a quarter more log flushes, so only the share shows a gain.

A serialized batch would copy a backlog's bodies once more on the heap. Ingestion would save about 1 µs per commit, but:

- The Java binding's writer drops its file from the page cache (0 of 22 MiB were resident), so the newest rows would be read from the disk.
- It writes no blob files, so bodies would still need the memtable.
- Every shard's batch overlaps every other's, so they must be merged into one file, or each adds a file to level 0.

A vector memtable was not tried: every point read would sort it.

## Tombstones made every checkpoint compact all states

A checkpoint deletes the key and message rows that were in flight at the previous one. From about 8,000 messages, these filled half of the
window of 32,768 entries that marks a file for compaction, and a checkpoint's file overlaps the whole store. The window is now 262,144.

| A store with 2.4 million states, loaded and checkpointed 16 times | Written |
|---|---|
| 10,000 tombstones per checkpoint | 1,061 MiB |
| 40,000, old window | 4,033 MiB |
| 40,000, new window | 1,113 MiB |

On brokers that were offered 190,000 commits/s, `f56ceee` lowered compactions from 8.9% to 5.4% of the CPU. Both runs were overloaded,
at 144,000 and 145,000 commits/s, so it does not prevent that collapse. Up to seven files with fewer than 131,072 adjacent tombstones
each can now wait in level 0; the deep backlogs have not been run with that.

## Checkpoints stay at 1 GiB of log

They follow the log's size, so a faster log does not change their cost per commit. By calculation from the workload's distribution,
a replica writes 0.60 states per commit at 1 GiB, 0.51 at 2 GiB and 0.41 at 4 GiB. That is about 150 bytes per commit on three replicas
before compaction.

A run of 20 s with 4 GiB took 67.7 µs and 7.4 KB of disk writes per commit, against 65.8 µs and 7.2 KB, and its p99 was 283 ms against 75.
It was still zero-filling the longer log, which took 2.7% of the CPU. A longer run might gain 1 µs, but a restart would replay four times as much.
