# Kafka and Tiller with lagging workers

The target is to be ahead of Kafka with transactions and fsync when each stage runs 10 s behind. **Tiller is level with it while the backlog grows, so the target is missed.**

## After the changes to flow control and segment allocation

Both were offered 60,000 sends/s (120,000 commits/s), alternately on one idle machine: three brokers of 4 cores that share one disk. Each run measured 20 s after 22 s at that rate, and verified its effects.
There are **only two runs each**. Tiller was b0181512 with the change of 5a5aa24f. The commands are those below, with `--rate 60000 --duration 20`, and `--warmup 22` for Tiller. Neither system held the rate.

| | Kafka 4.4 | Tiller |
|---|---|---|
| Sends/s, thousands | 44, 36 | 37, 39 |
| Commits/s, thousands | 76, 62 | 105, 101 |
| Send p50, s | 2.8, 6.0 | 10.3, 10.7 |
| From the scheduled send to the last commit, p50 and p99, s | 26 and 41; 23 and 37 | 21 and 30; 22 and 31 |
| Broker CPU per commit, µs | 33, 24 | 62, 58 |
| Sends stored in the whole run, millions | 2.56 each, with 0.04 of warm-up | 1.83 each; 0.69 were skipped |
| Writes of the device per commit of the whole run, KB | 8.5, 8.6 | 9.9, 9.7 |

Tiller's higher commit rate is no win. Its sends were later, so its backlog was smaller and some messages never reached the third replica. Its latencies omit the skipped sends.
Kafka's producers skip nothing, and it kept running until it had stored them all. [The bytes of a backlog](bytes-of-a-backlog.md#where-the-time-goes) shows what limited both.

## Before them

Both were offered 80,000 sends/s (160,000 commits/s) on evenly used keys, alternately on one idle machine: three brokers of 4 cores that share one disk.
Each run measured 15 s, after 22 s at that rate for Kafka and 30 s for Tiller (15181b81). Every run verified its effects. Neither system held the rate.

| Three runs each | Kafka 4.4 | Tiller |
|---|---|---|
| Sends/s, thousands | 51, 62, 50 | 15, 14, 23 |
| Commits/s, thousands | 74, 95, 79 | 64, 93, 113 |
| Broker CPU per commit, µs | 68, 31, 34 | 114, 57, 62 |
| Disk per commit as the benchmark reports it, KB | 9.1, 8.9, 8.6 | 8.7, 6.4, 7.1 |
| Sends stored in the whole run, millions | 3.0 each | 1.78, 1.39, 1.50 |
| Writes of the device per commit of the whole run, KB | 8.4, 8.5, 8.5 | 18.1, 18.2, 19.5 |

- Tiller accepted 80,000 sends/s for 10 s. They fell to 19,000-26,000 when the first stage started, and did not recover. `sends-beside-a-backlog.md` has the cause and the later change.
- Its generator skips overdue sends, so its backlog shrank during the measurement. Kafka's sends were 11 s late, and its backlog grew. The commit rates therefore describe different states.
- Tiller's `disk_bytes_per_commit` counts log and checkpoint bytes, and `/proc/diskstats` showed over twice as many. The zero-filling of new segments and compactions are the suspects; they were not separated. A longer run may reuse more segments.
- The disk was busy for about 80% of each run of either system. A lower rate, at which both might hold the lag, was not measured.

```sh
benchmarks/kafka/run --client-cpus 12-27 --warmup 8 --warmup-rate 5000 --duration 15 --producers 3 --partitions 24 --rate 80000 --workers 2 \
  --producer-linger-ms 200 --commit-interval-ms 300 --broker-config num.io.threads=32,num.replica.fetchers=16 --lag-ms 10000 --key-zipf 0 --max-disk-gb 60
./tiller bench --workload workloads/freight-lag.json --rate 80000 --warmup 30 --duration 15 --broker-cpus 0-3:4-7:8-11 --client-cpus 12-27
```
