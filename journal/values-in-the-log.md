# Leaving the bodies of waiting messages in the log

**Not merged.** [The patch](values-in-the-log.patch) applies to e29d4af7. It logs and stores a third fewer bytes per commit, but its only benchmark showed no
gain in CPU and less throughput, and three simulator seeds fail for unknown reasons.

## Problem

With workers 10 s behind (`workloads/freight-lag.json`), each replica writes a body twice: to the WAL and to a RocksDB blob file. Three brokers of 4 cores
reached 60,000 commits/s at 159 µs and 17.2 KB per commit. The goal, together with fewer rows per message, is 160,000 at 65 µs and 10 KB.

## Design of the patch

A value of at least 1 KiB in a designated table (`Tables.REFERENCED_TABLES`) stays in the WAL. The write buffer and the store hold 28 bytes: a marker, the record's
position, the offset, the length and a CRC32C. The store's readers resolve them, so services, snapshots, cuts, the scrub and forced recovery see whole values.

| Question | Choice | Rejected, by reasoning only |
|---|---|---|
| Telling a reference from a value | A secret random marker per store | A fixed prefix, which old data can contain. A second key space, which doubles lookups and tombstones. |
| Knowing that a segment is free | Mark and sweep over the designated tables, then a flush. References written meanwhile keep their segments. | Reference counts: a deletion does not know the position, so each replica would read the row first. |
| When to sweep | When the WAL has grown by half of the referenced bytes, or after 20 times the last sweep's duration | After every checkpoint, which is quadratic in the backlog |
| Snapshots and cuts | Each pins the segments that were referenced when it opened | |
| Running reads | No pin. If the segment is gone, the row has changed, and is read again. | Epochs on the loops |
| Truncated, omitted and unflushed records | A reference is made when an entry is applied, and only to a durable record | |
| Sparse segments | A sweep copies their survivors into the store, sparsest first, until the garbage is below the live bytes and a quarter of the spare space | Appending them to the WAL, which needs a record type and keeps queues mixed |
| Replay | Unchanged: a checkpoint per GiB. Archived segments are in the manifest, but are not replayed. | An index per segment |
| Steady load | The first eighth of `buffer-bytes` after each checkpoint is copied as before | |
| Damage | A bad value marks the store as damaged. The existing copy writes whole values. | |
| Full disk | No references below twice the reserve, or while the store is damaged | |
| Shard sizes | The size sample weighs a reference by its value | |

Blob files remain for copied survivors, received snapshots and old data, so their tuning stays.

A returning replica could catch up from archived segments: its leader would pin them as a snapshot does, and keep the entries' positions. That is not built, and
positions before the replay position would need an index to outlast a restart.

## Measurements

The patch against its parent 238ecdc5, alternating, on an idle 32-core machine with one shared disk. Every run verified all effects.

```sh
./tiller bench --workload workloads/freight-lag.json --rate 30000 --warmup 33 --duration 15 --ramp \
  --broker-cpus 0-3:4-7:8-11 --client-cpus 12-27
```

| | Parent | Patch |
|---|---|---|
| Commits/s | 47,226; 44,438; 46,810 | **37,485; 37,608**; 48,121 |
| Skipped sends | 32,371; 90,456; 60,922 | 0; 0; 0 |
| p99, s | 28.7; 28.6; 29.2 | 32.0; 32.4; 31.6 |
| Broker CPU per commit, µs | 211; 181; 174 | 190; 190; 181 |
| WAL and store bytes per commit, KB | 19.9; 18.9; 18.9 | **13.4; 12.9; 12.3** |
| All bytes written in a 10 s sample, GB (includes zero-filling) | 9.8; 8.4; 8.9 | 9.0; 9.2; 10.7 |
| Bytes read from the disk in that sample, GB | 0.05; 0.34; 0.34 | **2.1; 2.5; 3.4** |
| Cores in that sample: RocksDB's background threads | 2.9; 1.8; 1.8 | 0.3; 0.5; 0.5 |
| Checkpoint writer | 0.9; 0.7; 0.7 | 0.8; 0.8; 0.9 |
| Read pool, including sweeps | 1.7; 1.3; 1.4 | 1.4; 1.5; 2.4 |
| Event loops | 3.4; 2.1; 2.4 | 3.1; 3.5; 4.2 |

**The run was badly designed.** The stages lag the ramp by 10 and 20 s, so the backlog was still growing, roughly 46,000 commits/s were due instead of 60,000,
and per-commit figures are too high on both sides. The parent also skipped sends, so the two did unequal work. The steady state, in which segments are reused, is unmeasured.

- The CPU time of RocksDB's flushes and compactions fell by 70-90%, as intended.
- The disk wrote no less while the backlog grew, probably because zero-filling a new segment replaces the blob file's write.
- Wrong guess: that direct reads would be cheap enough. The parent reads bodies from the page cache. The patch reads each from the disk, on 8 threads that share
  it with zero-filling. That probably explains the lower commit rate; it was not isolated.
- The checkpoint writer gained nothing, so its cost is probably rows, not bytes.

One run each on a loaded machine, at 6,000 commits/s without a ramp, wrote 22.7 and 11.5 KB per commit. Their flush counts differed threefold, so padding is part of that.

## Checks of the patch

All ran on 238ecdc5 or shortly before it, except `StoredDataTest` and the planted bug, which ran on e29d4af7.

| Check | Result |
|---|---|
| Tests of `storage`, `replication`, `recovery` and `broker`, with 21 new cases; `StoredDataTest` | Pass. The new cases were not run against broken code. |
| Seeds 41000001 to 41001000 | 41000618 (an entry exceeds the size limit) and 41000890 (a request never completes) fail. Neither reports a wrong answer. |
| Tests of the simulator | Seed 98 of `SimulationTest` fails: a move does not finish. `LateRequestScenarioTest` lacked a case for a request type, and the patch adds no such type. |
| Planted bug `segment-reused-early` | Caught by seeds 2, 3 and 4 |
| `tiller chaos` on a backlog: 4 power losses, 4 kills, 3 moves, 1 split | No violation. It was not confirmed that this run archived segments. |

## What remains

1. Explain the three seeds. Any change alters a seed's schedule, so they may be older bugs.
2. Make reads cheap. Measure `buffered-wal` first, which shows what the page cache is worth. Then try buffered reads of sealed segments, more read threads, and
   arrival-ordered rows, whose scans the patch already merges into few reads.
3. Avoid zero-filling while a backlog grows: compare it with writing into space from `fallocate`.
4. Measure without `--ramp`, after at least 45 s of warm-up, and measure `freight.json`, which has not been run.
5. A sweep also reads the whole values in its tables, so it is slow on a replica that came from a snapshot.
6. Every segment stays open: 16 descriptors per GiB of backlog.
7. Run the other system tests. `DamagedDiskTest` and chaos's `corrupt-shards` look for bodies in blob files, and no process test damages a value in a segment.
8. Describe the format and the settings `min-referenced-bytes` and `copied-value-bytes` in `docs/internals`. Once format 4 is released, references need a new format number.
