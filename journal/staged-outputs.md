# Staged outputs

Prepared commits have replaced staging; see `one-write-commit.md`.

## Problem

The outbox writes a remote output's body to two logs, the source's and the destination's. On `freight.json` that is a third of all
log bytes.

## Options

| Option | Writes of a body | What a failed shard blocks |
|---|---|---|
| Outbox | 2 | A failed destination blocks the keys that wrote to it. |
| Stage the message in its key's order, then decide (not built) | 1 | A failed source also blocks destination keys until it aborts. |
| Stage only the body, decide, then transfer a reference | 1 | As the outbox, plus up to 500 ms before the commit keeps its body. |

The third keeps the outbox as the only mechanism for order and atomicity. Its abort is garbage collection, which is never urgent.
It adds one round trip and one flush to each commit with remote outputs.

## Measurement

Commit 2f290df, three brokers of 4 cores sharing one disk on an otherwise idle 32-core AMD EPYC machine. The designs ran alternately,
three times each, 8 s per rate, and every run verified all effects.

```
tiller bench --workload workloads/freight.json --broker-cpus 0-3:4-7:8-11 --client-cpus 12-27 --warmup 22 --duration 8 \
  --rate 30000,2000,50000,130000 --set queue.staging.min-bytes-per-s=0    # 9000000000 for the outbox
```

| Offered sends/s | Measure | Outbox | Staged |
|---|---|---|---|
| 2,000 | p50, ms | 6.5, 6.2, 5.8 | 8.5, 9.0, 7.0 |
| 30,000 | p50, ms | 30, 26, 27 | 34, 39, 33 |
| | p99, ms | 50, 42, 45 | 67, 1,655, 60 |
| | CPU per commit, µs | 100, 91, 96 | 108, 109, 104 |
| | Disk per commit, KB | 9.7, 9.6, 9.8 | 7.4, 7.3, 7.3 |
| | Network per commit, KB | 9.1, 9.0, 9.1 | 7.9, 8.0, 7.9 |
| 50,000 | p99, ms | 983, 1,384, 88 | 117, 164, 95 |
| | CPU per commit, µs | 79, 73, 70 | 75, 81, 67 |
| | Disk per commit, KB | 11.2, 10.7, 10.0 | 7.6, 7.7, 7.4 |
| 130,000 | Commits/s, thousands | 102, 96, 110 | 101, 95, 104 |
| | Disk per commit, KB | 16.3, 15.7, 15.1 | 14.9, 14.7, 13.7 |

## Decision

Neither wins everywhere. Staging saves a quarter of the disk bytes, which lowered the median p99 only where the outbox was at the
disk's limit, about 1.1 GB/s. Below that it costs latency and CPU. Both stay, and each broker switches by its rate of remote output
bytes. It emits about 22 MB/s at 30,000 sends/s and 37 MB/s at 50,000 (computed, not measured), and the default threshold of 24 MiB/s
lies between. On brokers with fast disks of their own, a higher `queue.staging.min-bytes-per-s` should be better.

The wrong guess was that fewer copies would raise the peak in proportion. The peak did not move, and under overload most of the saving
disappears. The likely reason, not verified, is that waiting messages then reach checkpoints and the third replica's log.

Both designs were measured with the bug that serialized each queue's reads (see `delivery.md`). It may have capped both peaks.

## On separate machines

The machines and the method are those of `packets.md`. The designs alternated, three times each, and every run verified.

| Brokers | Measure | Outbox | Always staged |
|---|---|---|---|
| 48 | p50 / p99 at 96,000 commits/s, ms | 73 / 146, 86 / 199, 74 / 158 | 114 / 231, 119 / 259, 112 / 223 |
| | p50 / p99 at 240,000 commits/s, ms | 157 / 309, 172 / 3,457, 157 / 307 | 228 / 426, 230 / 430, 226 / 420 |
| | Disk per commit at that rate, KB | 12.1, 12.3, 12.1 | 9.6, 9.7, 9.7 |
| | Network per commit at that rate, KB | 11.3, 11.5, 11.3 | 10.3, 10.3, 10.3 |
| | Commits/s at saturation, thousands | 456, 414, 463 | 457, 442, 487 |
| 6 | p50 / p99 at 30,000 commits/s, ms | 102 / 212, 82 / 156, 83 / 150 | 128 / 242, 115 / 198, 120 / 211 |
| | Commits/s at saturation, thousands | 64, 64, 74 | 62, 66, 69 |

One more pair on 6 brokers, with 72,000 commits/s offered, gave 66,000 and 71,000.

To see what failed shards block, one of 12 brokers was paused for 8 s at 36,000 commits/s. Four clusters each ran both designs, two
in each order.

| Measure | Outbox | Always staged |
|---|---|---|
| Commit rate in the first two seconds, % of normal | 86, 86, 85, 87 | 86, 83, 85, 84 |
| Longest stall of a queue, s | 2.3, 2.8, 2.2, 3.4 | 2.3, 2.6, 2.2, 3.1 |
| p99 over 28 s, ms | 631, 647, 537, 942 | 606, 868, 549, 897 |

Both block the same work. Staging adds 25 to 55% to the median latency and at most 7% to the peak, so **the outbox stays the
default** at these rates, which are below the threshold; staging remains for a disk at its limit. An earlier single pair of runs
(`fleet.md`) had shown lower latency with staging, and did not repeat.
