# Allocating log segments

## Problem

Every new segment was filled with zeros, so a growing backlog wrote each byte twice. `tiller bench` did not count those writes, and reported half of what the device wrote.

## Options

| Option | Verdict |
|---|---|
| Appending, or a sparse file | Rejected by reasoning: a flush could lack space halfway, and a short file could not be told from a truncated one. |
| `fallocate` for every segment | Rejected: the first sync of each block also writes metadata. |
| **`fallocate` through JNA from a mean of 32 KiB per batch, and zeros below** | Chosen. Recovery reads the same zeros. Without JNA or `fallocate`, the log fills segments as before. |

The median time of a direct write and its sync, in µs, from 500 alternating pairs on a loaded machine. Its ext4 has no journal; one with a journal was not measured.

| Batch | 4 KiB | 32 KiB | 256 KiB |
|---|---|---|---|
| Zero-filled | 181 | 197 | 302 |
| From `fallocate` | 284 | 310 | 409 |

## Measurement

128784c9 against its parent, alternately on an idle machine: `freight-lag.json` at 45,000 sends/s for 30 s, most of which is growth. Every run verified all effects.

| | Zero-filled | `fallocate` |
|---|---|---|
| Writes of the device per commit of the whole run, KB | 17.9, 18.1, 16.2 | 10.5, 10.7, 10.6 |
| Sends stored of 1,350,000, thousands | 996, 1,235, 1,350 | 1,350, 1,350, 1,206 |
| Send p99, s | 17.3, 11.6, 6.1 | 2.8, 6.2, 12.2 |
| CPU per commit, µs | 174, 166, 178 | 166, 184, 174 |

**It saves 40% of the bytes, but the ranges of the rates overlap.** The guess that every byte is rate was wrong for this disk, as the next section shows.

## The disk is slow only for new blocks

[This program](segment-allocation-roofline.py) writes and syncs 1 MiB at a time in a ring of segments, at most 1,500 MB/s. One run on an idle virtual machine, in which the ring grew twice:

| Ring | MB/s in each 3 s |
|---|---|
| From 0 to 10 GB | 830, 720, 704, 689, 1,060, then 1,430 |
| To 14 GB | 680, 804, then 1,435 for 21 s, and 1,195 |
| To 20 GB | 595, 566, 564, 1,020, then 1,420 for 21 s |

A block's first write runs at 560-830 MB/s, and a later one at the program's limit. The zeros took the slow write, and the records the fast one. The program does not separate
the host's allocation of disk blocks from its allocation of the memory that caches them. On a shared machine, rings of 14 and 20 GB ran at 430-1,400 MB/s.

[The earlier explanation](values-in-the-log.md#the-disks-limits), a host cache of 8-9 GB, was wrong or holds only for other hosts. Following it, a change deleted the extra spare segments
to keep the ring small. This measurement showed the opposite, and it was dropped: a deleted segment returns as new blocks.

**A later run contradicts this section:** on another host, [overwriting 12 or 24 GB was slow too](size-of-the-log.md#the-disks-limit-depends-on-the-size-of-the-logs).
