# What the features of release 0.4.0 cost the main job

ef950c09 and 087b38b4 alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with three brokers of 4 cores and default settings. Every run verified all effects.

```sh
TILLER_JAVA_OPTS="-Xms6g -Xmx6g -XX:+UseParallelGC" ./tiller bench --workload workloads/freight.json --rate 80000,130000 \
  --warmup 20 --ramp --duration 15 --broker-cpus 0-3:4-7:8-11 --client-cpus 12-27
```

| Offered | | ef950c09 | 087b38b4 |
|---|---|---|---|
| 160,000 commits/s | Reached, thousands | 153, 161, 160 | 160, 160, 160 |
| | p99, ms | 6,423, 185, 54 | 516, 188, 63 |
| | CPU per commit, µs | 55.1, 50.9, 49.5 | 53.6, 50.3, 48.8 |
| 260,000 commits/s | Reached, thousands | 167, 229, 243 | 213, 188, 199 |
| | CPU per commit, µs | 48.0, 40.6, 38.7 | 44.7, 44.7, 44.9 |

The host withheld 140 CPU seconds from the first run of ef950c09, 10 from the first of 087b38b4, and at most 1.3 from the others.

Below saturation the cost is the same. **Under overload, the two undisturbed pairs are 18% slower,** at 10 to 16% more CPU per commit. The cause is not
known. The candidates are the third replica, which now [receives more rows](deferred-replication.md), and the larger log reads and window of a follower that catches up.
