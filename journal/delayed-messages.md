# Delayed messages

## Problem

Format 1 stored a shard's delayed messages under its start key, by due time. Nothing could find those of one queue or key: a purge
only recorded a number below which to drop them, so they filled the disk for up to a year, and after a split they were in another
shard than their `max_depth` and their key. A message whose move to its key was uncommitted when a purge scanned escaped it.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Keep the table, and filter it on each purge | A purge reads the bodies of all queues, and must find every shard that its range was ever split from. |
| Rows by key, with due times only in memory | Every failover reads all delayed rows before it can deliver one. |
| One index by time for the whole shard | A split between two queues also needs a rebuild. |
| Rows by key, and an index by time for each queue | Twice the mutations for a delayed message. A split inside a queue rebuilds the right half's index. |

## Measurement

Three brokers of 1 GiB heap on a shared 32-core machine at a load average of up to 60, with 1 KiB bodies. 07bf5f9 and the new code
(704740d, and 915b1b6 for two of the splits) ran at the same time, once unless a range is given.

| | 07bf5f9 | New |
|---|---|---|
| Send 500,000 delayed messages | 7.3 s | 8.2 s |
| 100,000 due together, until the last is ready | 3.4 s | 3.7 s |
| Purge of 100,000 ready and 500,000 delayed | 2.9 s, leaving the delayed rows | 17.1 s |
| Greatest lateness at a split inside a queue with 500,000 delayed, three runs | 0.10 to 0.11 s | 2.6 to 3.4 s |

## What failed

The first version found each queue's next due time by reading its index when leadership began. With a delayed message in each of 60,000
queues, the longest send stalls after three broker kills were 343, 951 and 65 ms, against 236, 516 and 52 ms on 07bf5f9. The queue row now
holds a lower bound on that time. Six more kills gave 438, 514, 39, 362, 398 and 39 ms, against 386, 601, 74, 350, 407 and 20 ms.
