# The bytes of a backlog

## Problem

With workers 10 s behind (`workloads/freight-lag.json`), the device wrote 18-19.5 KB per commit, against Kafka's 8.5. Each commit stores one body of 2,560 bytes on three replicas, so the least is 7.7 KB.
`tiller bench` now reports `disk_bytes_by_cause`. The figures of this page come from single runs on a shared machine unless stated, so the bytes are reliable and the times are not.

## Where the bytes go

At 40,000 sends/s, a commit wrote 9,323 bytes of log and 585 of checkpoints. Decoding 128 MiB of one broker's log gave 3,054 bytes for each body:

| Part | Bytes |
|---|---|
| The body | 2,560 |
| Key rows: insertion, a second write for 44% of the leases, deletion | 139 |
| The state | 86 |
| The tail's row header and index | 71 |
| Sector stamps; padding | 47; 24 |
| Prepare rows and their deletions | 44 |
| Queue rows; shard, session and watermark rows | 39; 38 |
| The rest | 6 |

- The excess was [the zero-filling of new segments](segment-allocation.md).
- **The outbox was not the cause**, although an earlier entry blamed it for a quarter of the bytes. Outputs are [prepared](one-write-commit.md), and 0-38 bytes per commit were logged twice.
- The kernel's count of a process's writes was up to 2.2 times the sum of the causes, which the device's count matched. The likely reason is that it counts a whole large folio for each small write.
- About 1.5% of the bodies were in message rows. A queue writes at least 256 such rows before its tail starts, and a checkpoint writes their bodies again: 180 MB per broker at the start of the load.

## Changes

| Change | Evidence | Its own gain |
|---|---|---|
| No zero-filling | Above | 40% of the bytes while a backlog grows |
| A write buffer refers to records that are not yet flushed. The log serves them from memory, and only a checkpoint copies them. | At 55,000 sends/s on a saturated disk, up to 4% of a broker's log in 5 s was copied, mostly because a scan applied unflushed entries. | At most those bytes; not timed. It deletes the queue of entries that waited for their flush. |
| Sweeps are paced by the summaries that they read, not by their duration | One sweep waited 1.3 s for a flush, and so no segment was freed for 13 s. | Not timed |
| A checkpoint evicts only the cached chunks of the lists that it changes | Seeks for chunks took 3.0% of a broker's CPU time. | At most that; not timed |
| No survivors are copied while the live bytes fall | Near the end of a cold drain, such copies took 11% of the CPU time. | At most that; not timed |

## Where the time goes

Tiller's two runs of [the comparison with Kafka](kafka-with-lag.md), on an idle machine at 60,000 sends/s offered:

| | Measured | Limit, and how it is counted |
|---|---|---|
| Stored sends/s; commits/s | 37,000-39,000; 101,000-105,000 | While the log grows, 33,000 and 65,000: 500 MB/s of new blocks at 7.7 KB. In reused segments, at least 93,000 and 186,000: 1,430 MB/s. |
| Disk | Busy 82-98% of the time. It wrote 450-810 MB/s, except for 10 s at 890-1,200. | [New blocks](segment-allocation.md#the-disk-is-slow-only-for-new-blocks) take 430-830 MB/s. Kafka mostly wrote 430-780. |
| Flushes | 2.4 MB each, 106 per second and broker, so 9 ms apart | |
| Computing | 5.6-6.2 of 12 cores: loops 4.1, checkpoints and RocksDB 0.8-0.9, reads 0.4, the log 0.3, the JIT 0.2. Of those, 1.3 are in the kernel, which includes sending. | 200,000 commits/s at the measured 60 µs |
| Waiting | The loops were idle for 46-56% of the time. | |
| Typical and slowest 1% | 21-22 s and 30-31 s from the scheduled send to the last commit | The workload's own 20 s |
| Why the slowest were slow | 79-100% waited for the send window, during 71-75 slow flushes. | |

**What stands in the way is the growth.** The target needs about 25 GB of log, which takes this disk 40 s to write for the first time, while the load offers it in 17 s. The sends fall behind meanwhile.
After that, 160,000 commits/s at 9.9 KB need 1,580 MB/s, which is above what the disk was tested at.

One run on tmpfs reached 168,000 commits/s at 60 µs with its loops 79-90% busy. It does not meet the target either: the first use of memory was slow, the sends were 19 s late, and so little backlog stood.

## The space in use

At 55,000 sends/s a broker logged 315 MB/s and held 5.1 GB, which is 16 s for a lag of 10 s. A trim reaches the store with the next checkpoint, up to 1 GiB or 3.4 s later. The oldest message
decides for all: workers share their turns equally among queues, so some were 16 s behind. Neither cause was removed, on the guess that only the growth to that size is slow.

**A longer run did not confirm that guess.** On a shared machine, the load rose to 55,000 sends/s in 70 s and stayed there for 60 s. It reached 47,000 sends/s and 83,000 commits/s, at 68 µs and 10.2 KB.
The data of the three brokers grew throughout, to 39 GB, and the slowest 1% of the messages took 58 s instead of 20. Probably the oldest queues kept every segment, the log then needed new blocks, and the slow disk
aged those queues further. A run in which the log stops growing has not been observed on a disk. Copying the oldest queues' values earlier, or serving them first, [was tried later](size-of-the-log.md), and the disk was no faster.

## Options that were not built

| Option | Gain, computed | Objection |
|---|---|---|
| The third replica receives a waiting body only after 30 s | A third of the bytes | When a member of the majority fails, commits wait until it has received the whole lag, which is gigabytes. Messages have two copies for 30 s instead of 0.5 s. |
| It writes bodies without syncing them | The same, while the page cache holds them | It must sync them before its first acknowledgement counts. After a power loss of the cluster, every broker would need snapshots. |
| Erasure coding of bodies | A third to a half | One disk no longer suffices for a recovery. |
| Writing trims to the store ahead of the checkpoint | A fifth of the space | After damage to the log, the store would be no state that the shard ever had. |
| Freeing segments without flushing the store | The same | After a crash, every reader of the store would meet references to reused segments until the next checkpoint. |
| Shorter key, queue and tail rows | About 5% | Several stored formats for little gain |

## Named producers

A named producer's backlog archives 1.65 times its size. Its session has one home shard, which logs each forwarded body in its outbox on two replicas, before the destination logs it on three: 5/3.
With `named_fraction` 1, `outbox_bodies` was 2,470 bytes per send. Those copies are dead within milliseconds, but share segments with live ones, and a sweep tolerates as much garbage as live data.

A prepare cannot replace them. A session's requests are pipelined to several shards, and a new leader could find a later sequence stored and an earlier one lost. A reference to the
outbox's record would help only where both shards have the same brokers, as in a cluster of three.

## Cold reads

`tiller scenario cold-drain --scale 0.25` read 3,048 bytes per commit from the disk, where 1,300 are needed, in requests of about 50 KB. The kernel reads ahead into the records of shards that other brokers lead.
Without read-ahead, the target rate would need about 50,000 reads/s, which is [this disk's limit](values-in-the-log.md#the-disks-limits). Reading whole records is untried.
