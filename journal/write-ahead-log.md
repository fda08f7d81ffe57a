# The shared write-ahead log

Figures are from `WalBenchmark` in the `storage` tests: four appenders of 25 KB records on 4 cores of a shared AMD EPYC
virtual machine, ext4, JDK 17, 3 s per phase. Two values in a cell are two runs.

## Telling a torn write from corruption

Segments are reused, so the bytes after the last batch are old data and the file size says nothing. The usual rule, "the
first bad checksum ends the log", turns a flipped bit into silently lost acknowledged records. The options, by reasoning:

| Option | Problem |
|---|---|
| Corrupt only if a later batch verifies | Damage in the last batch still passes as torn |
| Write a commit marker after each batch | A second flush, or a window without a marker |
| A checksum in every sector | 2,000 checksum calls per MB |
| **The batch's position stamped on every sector** | 1.6% of the space, and copies in 504-byte pieces |

With stamps, a bad batch is torn only if one of its sectors lacks the stamp. Two consequences were not obvious at first:

- Recovery must erase a torn batch. The next batch has the same position and stamp, so after a second power loss the
  sectors of the two could add up to a fully stamped batch with a bad checksum.
- Recovery must sync what it replays. After `kill -9` a complete batch can be readable but not durable.

`WalFuzzTest` checks both directions: repeated power loss, during recovery too, is never reported as corruption, and a
damaged word is either reported or changes no record.

A manifest lists the segments because file names cannot show that the last segment is missing. It also makes reuse one
small write ahead of time instead of a rename on the flush path.

## Direct or buffered I/O

| | `O_DIRECT` | Buffered |
|---|---|---|
| 600 MB/s offered while new segments are being zero-filled | 610, 610 MB/s at 0.87, 0.93 cores | 357, 344 MB/s at 1.52, 1.46 cores |
| 600 MB/s offered, reusing segments | 0.77, 0.78 cores | 0.80, 0.84 cores |
| Unlimited, zero-filling | 1,116 MB/s | 347 MB/s |
| Unlimited, reusing | 1,305 MB/s at 1.03 cores | 1,477 MB/s at 1.41 cores |

We expected direct I/O to win on steady-state CPU. It barely does at 600 MB/s. It wins while the log grows, which is when
load has just risen, so it is the default on ext4 and XFS.

The CPU figures cover the whole benchmark process. In a profile, encoding (copy and checksum) took 17% of the samples and
the kernel's context switch 18%.

## Spacing flushes

At 600 MB/s, flushing back to back made 835 flushes/s at 0.95 cores. With `ThroughputFlushPacer` it made 390-421 at 0.77
cores. A fixed interval would add its delay at low load too, so the interval follows the write rate.

## Idle latency is wake-ups

An append to an idle log took 0.9-1.7 ms at the median, against 0.15 ms expected for the write and sync. The first guess,
that the virtual disk does not really allocate zero-filled blocks, was wrong. In a C program, write plus `fdatasync` took:

| | Filled with 0x00 | Filled with 0xFF | 0x00, `O_DSYNC` |
|---|---|---|---|
| Back to back | 149 µs | 157 µs | |
| After a 1 ms sleep | 577 µs | 530 µs | 589 µs |

So each wake-up from idle costs about 0.2 ms on this machine, and the benchmark's path has two thread hand-offs besides.

## Replay

Replay with direct I/O ran at 215-742 MB/s in a JVM with the default collector and a growing heap, and at 1,334 MB/s (one
run) with ParallelGC and a pre-touched heap.
