# What the fixes of release 0.5.0 cost the main job

33602f05 and 26836db1 alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with three brokers of 4 cores and default settings.
The data was on tmpfs, so this measures CPU and not disks. Every run verified all effects.

```sh
TILLER_JAVA_OPTS="-Xms6g -Xmx6g -XX:+UseParallelGC" ./tiller bench --workload workloads/freight.json --rate 80000,150000 \
  --warmup 20 --ramp --duration 15 --broker-cpus 0-3:4-7:8-11 --client-cpus 12-27 --data-dir /dev/shm
```

| Offered | | 33602f05 | 26836db1 |
|---|---|---|---|
| 160,000 commits/s | Reached, thousands | 164, 160, 160 | 160, 160, 160 |
| | Broker CPU per commit, µs | 55.5, 53.3, 50.5 | 53.4, 51.5, 52.4 |
| 300,000 commits/s | Reached, thousands | 224, 301, 299 | 245, 300, 300 |
| | Broker CPU per commit, µs | 47.1, 34.5, 35.0 | 45.7, 35.1, 36.3 |

The first pair was slower on both commits. The other two pairs show 2 and 4% more CPU at the higher rate, and no consistent difference at the lower one.
Latency, topics and TTLs, whose paths changed most, were not compared.
