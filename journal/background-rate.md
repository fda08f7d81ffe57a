# Background work that yields to the log

## Problem

Checkpoints and compactions could write 384 MiB/s on any disk. On a simulated disk of 125 MB/s ([the case](admission-by-delay.md)), each sync of theirs took an equal turn with the log, which needs 58% of it at 70% load.
So the log fell behind during every checkpoint, and p99 was 1.0 to 1.8 s or more with no overload.

## Options

| Option | Verdict |
|---|---|
| A rate from the growth of the write buffers | Not built. It does not know what compactions need. |
| RocksDB's own tuning | [Removed earlier](flow-control.md#from-fourteen-adaptive-mechanisms-to-seven). It follows its own demand, and not the log. |
| A lower priority for the threads | [It starved the checkpoints](steady-rate.md#windows-and-background-priority). |
| **Multiplicative steps by the log's delay, above a share of the log's rate** | Kept. Snapshots and backups use the same rate. |

The first build with it had a p99 of 203 and 438 ms at 70% load, against 963 ms before, in single runs on a machine that also ran tests. That build also had a new limit for sends, so the gain is not this change's alone.

## What failed

- **Lowering the limit by a factor in each tick** was too slow. It had risen to 130 MB/s while the disk was idle, and the next checkpoint delayed the log by 120 ms. It now falls from what was used.
- **Hurrying every flush that somebody had asked for** cost a quarter of the rate for seconds when a replica moved under overload. The removal of a replica and the installation of a snapshot now wait, unless the shard is unavailable.
- **The log's own zeros were background work too.** On a disk of 60 MB/s at 40% load, the delay reached 100 to 200 ms with no checkpoint running. We attributed that to the zero-filling of new segments, which now syncs every 2 MiB,
  and stops once the batches have grown.

## What remains

A split waits for all that the checkpoint writer has queued. In one run on disks of 60 MB/s, a split during a checkpoint left its child without a leader for 4.8 s.

A repair keeps only a quarter of the log's rate under overload. A tester's repair of 2 GB on disks of 20 to 40 MB/s took 260 s.
