# Leaving the bodies of waiting messages in the log

## Problem

With workers 10 s behind (`workloads/freight-lag.json`), each replica wrote a body twice: to the WAL and to a RocksDB blob file. Three brokers of 4 cores
reached 60,000 commits/s at 159 µs and 17.2 KB per commit. The goal, together with [tails](tails.md), was 160,000 at 65 µs and 10 KB.

## First attempt: a reference in each row

Every value of at least 1 KiB in the message tables became a reference of 28 bytes. The patch is `journal/values-in-the-log.patch` in commit 382b2192.
Three alternating runs at 30,000 sends/s, on an idle machine:

| | Parent | References in rows |
|---|---|---|
| Commits/s, thousands | 47.2; 44.4; 46.8 | 37.5; 37.6; 48.1 |
| CPU per commit, µs | 211; 181; 174 | 190; 190; 181 |
| WAL and store bytes per commit, KB | 19.9; 18.9; 18.9 | 13.4; 12.9; 12.3 |
| Cores of RocksDB's background threads | 2.9; 1.8; 1.8 | 0.3; 0.5; 0.5 |
| Cores of the checkpoint writer | 0.9; 0.7; 0.7 | 0.8; 0.8; 0.9 |

It gained nothing. The checkpoint writer's cost is rows, not bytes. The guess that direct reads would be cheap enough was wrong. The runs also used `--ramp`,
so they measured a growing backlog.

## The disk's limits

[This program](values-in-the-log-roofline.c) runs three logs that write and sync 512 KiB at a time, beside up to 160,000 random reads/s of 2.5 KB. Each row is one
run of 8-28 s on an idle 32-core virtual machine with one ext4 disk. The rates are totals, by quarter of the run.

| Space per log | Writes | Reads | Written, MB/s | Reads/s |
|---|---|---|---|---|
| 2 GiB, reused | Direct | None | 2,558; 2,458; 2,474; 2,585 | |
| 2 GiB, reused | Direct | Direct | 949; 1,043; 1,091; 1,036 | 60,000 |
| 2 GiB, reused | Buffered | Buffered | 473; 675; 704; 1,347 | 160,000 |
| 5 GiB, reused | Direct | None | 825; 678; 648; 1,987 | |
| 5 GiB, reused | Direct | Direct | 1,144; 636; 430; 422 | 37,000 |
| 5 GiB, reused | Direct | Buffered | 1,234; 710; 444; 437 | 57,000 |
| 5 GiB, reused | Buffered | Buffered | 665; 515; 526; 1,009 | 160,000 |
| 7 GiB, reused | Direct | None | 783; 2,067; 1,794; 556 | |
| 7 GiB, reused | Buffered | Buffered | 830; 588; 564; 551 | 160,000 |
| 2 GiB, right after the previous row | Direct | None | 672; 732; 707; 1,960 | |
| New, zero-filled | Direct | None | 968; 1,296; 992; 405 | |
| New, from `fallocate` | Direct | None | 1,464; 1,770; 552; 417 | |

- The disk absorbs 8-9 GB of distinct blocks, probably in its host's cache, and then sustains 400-800 MB/s. At 10 KB per commit, **that is 40,000-80,000 commits/s**,
  and the target needs 1.6 GB/s. Ten seconds of that are 16 GB, so no order of reusing files stays in the fast range.
- Reads must come from the page cache, so the writes must go through it too.
- Both kinds of growth end at the same rate.

## Design

A tail is an append-only list in the store, which does work per chunk of rows. [Storage](../docs/internals/storage.md#lists) has the format.

| Question | Choice | Rejected, by reasoning unless stated |
|---|---|---|
| Interface | Ordinary rows in two tables, where a deletion also deletes all lower positions | New mutations and methods, which snapshots, backups and recovery would each need too |
| Trims | The checkpoint writer deletes whole chunks and shortens one | A stored trim position, which outlives its list and hides a later one. Range tombstones, which slow every read. |
| Knowing that a segment is free | A sweep over one small summary per chunk | Reference counts, for which deleting a shard must read all its chunks, even damaged ones |
| Running reads | No pin. If the segment is gone, the chunk has changed, and is read again. | Epochs on the loops |
| Unflushed records | The entry is held until its flush, for at most 500 ms, and then its values are copied | A checkpoint that waits for the WAL, which on a full disk waits for the checkpoint |
| Held entries | Lists are applied apart from other tables | Applying all held entries for each scan, after which no short-lived row would cancel |
| Page cache | Chosen per segment, by the references in the previous one | Always, which costs workloads without lag. Per write, which mixes direct and cached access to one file. |
| Sparse segments | Their values are copied into the chunks | Appending them to the WAL, which needs a record type and keeps queues mixed |
| Checkpoint interval | Unchanged, 1 GiB | 256 MiB, to free segments sooner: measured at 144 µs against 111, with a WAL of 11.8 GB against 12.7 |

## Measurements

Tails and lists together; lists have no user without tails. Three brokers of 4 cores on an idle machine, 42 s of warm-up and 15 s measured, **one run each**.
Every run verified all effects.

| Data on | Offered commits/s | Reached | CPU, µs | Disk, KB | Disk, MB/s | Sends skipped |
|---|---|---|---|---|---|---|
| Disk | 60,000 | 59,600 | 111 | 9.6 | 557 | None |
| Disk | 90,000 | 64,200 | 118 | 8.1 | 567 | 32% |
| Disk | 160,000 | 57,700 | 98 | 8.7 | 642 | 63% |
| tmpfs | 160,000 | 126,600 | 75 | 7.4 | | 50% |

Runs that skip sends commit more than they store, which lowers their bytes per commit. On the disk, the rate stops at the disk's limit. In the tmpfs run, zero-filling
new segments took 9.6 µs per offered commit, while the host withheld 258 CPU seconds. All code of lists together took about 2.5% of the CPU time, without RocksDB's seeks.

On a loaded machine with tmpfs, RocksDB's seeks for pages of lists took 5.8% of the CPU time at 120,000 commits/s. `ChunkCache` answers most of those pages without a seek;
its gain in CPU time is unmeasured.

### Reading ahead in cold segments

[A patch](values-in-the-log-read-ahead.patch) loads 64 KiB into the page cache at the second read of that extent. It is not merged, because the kernel already reads ahead: without the
patch, the disk's reads averaged 12-60 KB. `tiller scenario cold-drain --scale 0.1` took 8.7 s without it and 8.4 s with it, in one run each on a loaded machine. Its mean rates were
87,000 and 102,000 commits/s, and its slowest seconds 69% and 51% of those.

## What remains

- New segments were still zero-filled, and the outbox was wrongly blamed for a quarter of the bytes. [A later entry](bytes-of-a-backlog.md) has both.
- Values that a replica received in a snapshot are in blob files, as before.
