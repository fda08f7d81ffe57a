# Baseline

Commit `9c75b1c`, tagged `baseline`, is the first that was run for five minutes at 10,000 sends/s. Later measurements are compared
with it. Nothing had been profiled or tuned.

## Figures

`workloads/freight.json` at 10,000 sends/s on a 32-core AMD EPYC virtual machine with one shared disk, OpenJDK 17.0.15, G1 and 3 GiB
of heap per broker. Each row is one run. Builds and simulations ran on the same machine and disk, with a load average of 21 to 59.

| Run | Measured | Commits/s | p50 ms | p99 ms | Max ms | Stall ms | CPU µs | Disk bytes | Sent bytes | Sent frames | Flushes per 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 brokers | 300 s | 20,000 | 6.4 | 13.8 | 39 | 32 | 327 | 13,938 | 12,859 | 5.3 | 160 |
| 3 brokers, one killed | 30 s | 20,003 | 7.3 | 194 | 811 | 755 | 275 | 10,950 | 9,916 | 3.6 | 123 |
| 5 brokers | 30 s | 20,025 | 5.2 | 14.9 | 270 | 273 | 455 | 14,533 | 13,047 | 7.9 | 401 |

The last five columns are per commit, for all brokers together. No run lost, duplicated or reordered a message or read a wrong state.

```sh
B="./tiller bench --workload workloads/freight.json --json --client-cpus 15-19"
$B --broker-cpus 0-3:4-7:8-11 --duration 300
$B --broker-cpus 0-3:4-7:8-11 --kill-broker-at 10
$B --broker-cpus 0-2:3-5:6-8:9-11:12-14 --brokers 5
```

## The first attempt overloaded the machine

To save time, all three configurations first ran side by side for 300 s each, unpinned on 20 cores, with the kill at 150 s. Eleven
cold brokers and other work took the load average to 154. Each run fell about 70 s behind in its first 80 s and then caught up.

| Run | Sends saved | Commits | Violations | p99 | CPU µs per commit | Sent frames per commit |
|---|---|---|---|---|---|---|
| 3 brokers | 3,200,000 | 6,400,000 | 0 | 61 s | 155 | 0.30 |
| 3 brokers, one killed | 3,200,000 | 6,400,000 | 0 | 62 s | 132 | 0.19 |
| 5 brokers | 3,200,000 | 6,400,000 | 0 | 53 s | 233 | 0.83 |

These runs count as five-minute tests of correctness, and not as measurements of latency. They do show that CPU per commit depends
on batching: the starved brokers sent 18 times fewer frames and used half the CPU. Compare that figure only at equal load.
