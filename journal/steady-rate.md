# The sustained rate of three brokers

The target is 300,000 commits/s of `freight.json` at a p99 of 100 ms and 30 µs per commit, on three brokers of 4 cores. ef950c09 holds 160,000.
[Balanced loops](loop-migration.md) were the first step. Every run below verified all effects, and **each figure is one run** unless several are listed.

## Windows and background priority

Prototypes with equal shards had held 240,000 commits/s with three changes together:

- **W**, larger windows: 256 MiB of unflushed log in buffers of 8 MiB, and for each shard 64 MiB uncommitted, 48 MiB in flight and 16 MiB cached.
- **I**, `SCHED_IDLE` for the checkpoint writer and RocksDB's threads.
- **R**, a log retention of 1 s instead of 5.

We repeated them on top of migrations, on an idle 32-core EPYC virtual machine with one disk. A ramp of 22 s to 230,000 commits/s proved too steep for its compiler, so
most runs **measure recovery from an overload** instead. The second step offered 280,000.

| Shards per broker, options | Thousand commits/s | CPU per commit, µs | Zero-filled bytes per commit | Host's steal, s |
|---|---|---|---|---|
| 6 | 203, 246 | 50, 42 | 104, 108 | 24 |
| 6, W R | 205, 229 | 51, 46 | 439, 336 | 1 |
| 6, I R | 166, 140 | 57, 56 | 1,569, 1,095 | 64 |
| 6, W I | 126, 121 | 59, 62 | 2,771, 44 | 2 |
| 6, W I R | 138, 157 | 61, 55 | 1,686, 1,462 | 26 |
| 4, W I R | 137, 135 | 62, 64 | 1,447, 1,097 | 41 |
| 9, W I R | 229 at p99 203 ms, 143 | 43, 58 | 510, 2,201 | 1 |
| 6, W I, on tmpfs | 232 at p99 92 ms, 178 | 43, 62 | | 2 |

**`SCHED_IDLE` turns an overload into a collapse,** and was rejected. Busy loops starve the checkpoint, so the log grows and must be zero-filled on a busy disk.
The growing write buffers also end the holding of entries, so bodies reach RocksDB and the third replica. W gained nothing under overload.
R cannot matter at this rate: by calculation, the log between two checkpoints is already as long as the retention.

## Below the overload

A second sitting ramped to 200,000 commits/s in 26 s, and then ran steps of 12 s on disk, with 8 shards per broker. The host withheld at most 2 s. Each row adds to the one above.
Cells show thousand commits/s, p50 / p99 in ms, and µs per commit.

| Change | 200,000 offered | 240,000 | 276,000 |
|---|---|---|---|
| Balanced loops alone | 176; 2,245 / 8,094; 58 | 229; 1,769 / 12,976; 42 | 232; 2,114 / 11,731; 43 |
| 128 MiB of unflushed log instead of 32 | 201; 53 / 217; 47 | 234; 100 / 541; 43 | 218; 2,294 / 8,847; 50 |
| Twice the held entries, buffer pool and bytes in flight | 201; 44 / 241; 46 | 239; 72 / 240; 41 | 221; 1,606 / 5,800; 47 |
| **Rounds of 2 ms instead of 4** | 200; 42 / 114; 45 | 237; 59 / 238; 40 | **274**; 141 / 1,073; 37 |
| Instead of those rounds: background threads at nice 7 | 202; 61 / 274; 48 | 241; 73 / 303; 42 | 247; 500 / 5,210; 44 |

- **The log's window was too small.** Throttling starts at an eighth of it, which was 8 ms of writes. The first row fell behind during its ramp and never recovered.
  The window now holds 300 ms of the disk's recent rate, so a slow disk keeps the old one.
- **Held entries sustained an overload.** Their limit fell to 0 as the write buffers grew, and each early release made the buffers grow. At 276,000 offered, the higher limit
  cut the disk bytes per commit from 8.9 to 7.7 KB. The limit is now 1.8 times the old one, and the pool a third larger. The bytes in flight stayed, since by calculation they suffice for 300 ms.
- **Shorter rounds raised the peak,** although [they had lowered it](flow-control.md#three-causes) while one loop was the limit. We assume that the round's size, which follows
  only its own loop, admitted bursts whose cost fell on the others.
- A lower priority gained no latency, and was not built.

The merged values differ from the measured ones as stated, and the order of the rows is within the noise of single runs. **The target of 100 ms is missed on this machine from 200,000 commits/s.**

Two checks of the merged build followed, neither a timing:

- Six simulated brokers (`simulate-fleet --cost-scale 20 --rate 1200,1800,2400`) peaked at 4,030 commits/s with rounds of 2 ms and 4,033 with 4 ms. At 3,600, p99 was 332 and 317 ms.
- On cores that other work took half of, with 250,000 commits/s offered on tmpfs, it reached 148,000 at 32 µs. 4e661627, before all these changes, reached 102,000 at 34 µs.

The [18% that were lost under overload](cost-of-release-0.4.md) were not traced to a commit. Compacting the third copy is 2.3% of a profile in all, and no hook of the new features is among
the costliest methods. Whether a run collapses as above varies the rate by more than 18%, which may be the whole explanation.

## Where the time goes

One profile at 280,000 commits/s on tmpfs, on a loaded machine that is faster than the one above: p50 30 ms, p99 99 ms, 32.4 µs per commit. The floor, which does only the I/O, takes 11 to 16 µs.

| Layer | Share | µs |
|---|---|---|
| Queue logic | 21% | 6.7 |
| Sockets and wake-ups in the kernel | 14% | 4.5 |
| Row mutations and write buffers | 13% | 4.2 |
| Checkpoints, RocksDB and reads | 12% | 4.0 |
| Packed codecs, mostly copies of bodies | 10% | 3.2 |
| The log, including 4.8% for tmpfs | 9% | 3.0 |
| Netty and frame decoding | 8% | 2.7 |
| Raft, replication and request dispatch | 8% | 2.5 |
| Compiler, collector and other | 5% | 1.6 |

No Java method has over 2.8%. These shares bound what each proposed change could save, and none was built:

| Change | Bound |
|---|---|
| One call per batch of requests | 3.4%, all of the dispatch layer |
| Reading frames in place | 1.8%, less one more system call per frame |
| Grants as parts of a frame | 2.0% |
| A flat key table | 2.3% in its index, hash and entries |
| Buffers that never grow or shrink | 2.4%, including their first allocation |

## Realistic traffic

`freight-peak.json` on three brokers, at the same rate per broker as on five, took 158 µs per commit, and 78 µs at three times that rate (p99 103 ms, on tmpfs).
The profile has no hot spot of its own. The cost is 3.3 frames per commit, which an idle loop sends because it can: [pacing](loop-pacing.md) starts at 37.5% utilization, and the loops settle at 40%.

| Pacing between | CPU per commit, µs | p50, p99, ms |
|---|---|---|
| 37.5 and 62.5% (kept) | 159 | 14, 44 |
| 15 and 50% | 121 | 23, 60 |
| 22.5 and 40% | 116 | 27, 65 |

The machine was loaded, more so in the last two runs. Earlier pacing saves CPU time that nothing else needs, and pays in latency, so it was not kept.

## The cold start

At 80,000 commits/s on the loaded machine, five seconds had a p99 above 100 ms. The first two are class loading and interpretation; in the next, the expected rates split eight shards
under traffic. `-XX:Tier3DelayOn=1` was worse (p99 of the run 2.7 s against 1.0 s). Without the optimizing compiler it was 0.7 s, so that compiler's queue is not the cause.

## Quiet queues beside a flood

Nothing was built. A prototype that limits the loops' utilization protects them at half of the flood's rate. The main job's own small queues are quiet queues too, so such a limit would also apply
while it catches up after a pause, and a load above the limit would never recover. The shorter rounds should help, since a quiet message waits for a loop at every step. The larger window
of the log should hurt where a fast disk is saturated. Neither effect is measured: `overload` gave no usable peak on the loaded machine.
