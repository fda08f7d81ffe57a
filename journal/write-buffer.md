# Write buffers and checkpoints

## Problem

Every replica applies about seven mutations per commit. Most rows live for milliseconds; state rows live until the
checkpoint, and so survive young collections. The aim was under 1 µs per commit and replica.

## Options

`WriteBufferBenchmark`, since replaced by [`RowsBenchmark`](held-entries.md), applied seven mutations per commit, one with a 1-4 KB value, with 2,000 live messages and 400,000 new
state rows per checkpoint. JDK 17, G1, 1 GiB heap, 4 cores of a virtual machine whose load average was 55; three rounds each.

| Buffer | Apply, ns per commit | GC pauses, ns per commit |
|---|---|---|
| `TreeMap` of copied keys and values | 4,721-4,869 | 379-462 |
| `HashMap` of the same | 2,571-2,896 | 307-359 |
| One open-addressing table over an arena | 1,048-1,326 | 14-20 |

The maps do less than a buffer must: they keep no deletions.

The first plan kept large values as slices of their frame and copied only the survivors of a tick. We dropped it by
reasoning: one survivor pins a whole frame, so up to 200 ms of traffic would pass through young collections, while a copy
into a block that was just freed allocates nothing.

## One table per row table

In a broker's profile, the probe of the hash table was the hottest Java frame (4% of samples). Short-lived message rows were
spread over a table that state rows had made large, so each probe missed the cache. Each row table now has its own hash
table and arena. Three alternating runs with a 512 MiB heap, which are not comparable with those above:

| Buffer | Apply, ns per commit |
|---|---|
| One hash table | 1,855, 1,891, 1,916 |
| **One per row table** | 1,197, 1,266, 1,271 |
| The same, loading the records of 32 mutations first so that their misses overlap | 1,198, 1,373, 1,384 |

Prefetching gained nothing and was dropped. The aim of 1 µs is missed. In the broker, the write buffers' share of the profile
did not fall: the miss moved to the record's key.

## Checkpoints cover the whole broker

Checkpoints per shard would need every shard to track the oldest WAL record that it depends on: entries, terms, and the log
of a replica whose deletion is not yet durable. With one ordered writer and one flush for all shards, the rule is that
everything before the position noted at the start is covered, except unapplied entries.

A frozen buffer is dropped when RocksDB shows its rows, not when they are flushed, because the WAL still holds them.

## The order of scanned tables

A scanned table kept copies of its keys in a tree. While sessions were trimmed, heap histograms showed up to 300,000 tree nodes with a key
array each, and the buffer's size counted neither. `OrderedIndex` keeps sorted pages of record addresses instead. We expected it to
remove the collection of about 200 ms in the pause storm, but that remained. It does not change the main job's speed either: in three
alternating runs at 80,000 commits/s, `1a1e2a1` took 93, 95 and 90 µs of CPU per commit, and its parent 96, 94 and 92.
