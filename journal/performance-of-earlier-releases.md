# Measurements of releases 0.1.0 to 0.3

These figures predate the bug fixes of protocol 3, whose cost is in `journal/cost-of-bug-fixes.md`. A figure that names no commit
is from the first release, 0.1.0, or its development, before the present [flow control](../docs/internals/flow-control.md#known-limits).

## Main job

Three brokers of 4 cores sustain **200,000 commits/s** [for five minutes](#five-minute-runs), with a p99 of 258 ms. In steps of seconds
they reach 236,000 to 254,000, which is 1.6 times release 0.1.0 and twice what [Kafka](#kafka-and-the-io-floor) reached with fsync.
On tmpfs, Kafka has the same throughput at a lower p99. The target, 260,000 commits/s at a p99 of 100 ms, is missed.

The workload is `freight.json`: 1-4 KB messages through two stages, so one send is two commits. Latency runs from the scheduled send to
the second commit. Each system had three brokers of 4 cores, three replicas and fsync before every reply, on an otherwise idle 32-core
AMD EPYC virtual machine with one disk and OpenJDK 17. Tiller used its default settings, and its runs verified every effect.
CPU time and bytes are sums over all brokers. `journal/data-path.md` compares the figures with their targets, most of which are missed.

### Short runs

`272a8da` and release 0.1.0 alternated three times, with 4 s per rate. A cell shows each run; tmpfs had one. The peak is the throughput
at any latency, with 260,000 and 160,000 commits/s offered on disk, and 330,000 and 190,000 on tmpfs.

| | `272a8da` | 0.1.0 |
|---|---|---|
| p50 at 2,000 sends/s, ms | 4.0, 3.9, 4.5 | 4.2, 3.9, 3.9 |
| p99 at 2,000 sends/s, ms | 9.0, 9.9, 9.4 | 8.3, 7.0, 8.0 |
| p50 at 60,000 commits/s, ms | 12, 12, 13 | 23, 22, 22 |
| p50 at 100,000 commits/s, ms | 16, 16, 18 | 41, 37, 36 |
| p99 at 100,000 commits/s, ms | 28, 29, 32 | 78, 70, 77 |
| p99 at 160,000 commits/s, ms | 42, 144, 42 | 3,228, 2,687, 2,556 |
| p99 at 200,000 commits/s, ms | 397, 75, 512 | Not reached |
| Peak on disk, thousand commits/s | 254, 236, 251 | 157, 157, 158 |
| Peak on tmpfs, thousand commits/s | 263 | 165 |
| Broker CPU per commit at the peak on disk, µs | 37, 42, 39 | 64, 63, 62 |
| Disk writes per commit at that peak, KB | 6.7, 7.4, 7.0 | 9.0, 8.8, 8.3 |
| Bytes sent per commit at that peak, KB | 7.3, 7.7, 7.4 | 9.3, 9.2, 8.9 |
| Heap allocation per commit at that peak, KB | 3.2, 3.9, 3.2 | Not reported |
| Load generator's CPU per commit at that peak, µs | 18, 21, 21 | Not reported |

![p99 latency against throughput on disk](../docs/images/latency-throughput.svg)

The figures exclude the warm-up, during which the JVMs compile. At a low rate, a message waits for four replicated flushes in sequence,
of about 1 ms each.

```sh
export TILLER_JAVA_OPTS="-Xms6g -Xmx6g -XX:+UseParallelGC"    # The load generator's JVM
B="./tiller bench --workload workloads/freight.json --ramp --broker-cpus 0-3:4-7:8-11 --client-cpus 12-27"
$B --warmup 13 --duration 4 --rate 50000,30000,2000,80000,100000,130000    # 0.1.0: the first four rates
$B --warmup 13 --duration 4 --rate 130000,165000 --data-dir /dev/shm       # 0.1.0: 70000,95000
```

### Five-minute runs

`0ad8c22` ran once at each rate, on another machine of the same type. These runs include checkpoints and compaction. The host withheld
less than 10 s of CPU time from each.

| Commits/s offered | Reached | p50 | p99 | CPU per commit | Disk, sent and heap bytes per commit |
|---|---|---|---|---|---|
| 200,000 | 200,000 | 34 ms | 258 ms | 43 µs | 6.6, 7.2 and 3.2 KB |
| 260,000 | 199,000 | 34 s | 75 s | 40 µs | 6.6, 7.2 and 3.2 KB |

One broker caused 87% of the slowest messages' latency in the first run. In the second, sends waited for the send window of one shard,
while the brokers used 8 of their 12 cores. The highest rate with a five-minute p99 within 100 ms is not measured.

```sh
$B --warmup 30 --duration 300 --rate 100000    # Also 130000
```

### Kafka and the I/O floor

Both ran on the machine of the five-minute runs, for 10 s per rate. Kafka 4.4 with transactions ran once per row, with the best settings
found earlier, and verified every effect. It was offered no higher rate, so its peaks may be higher. The floor, which ran twice, is a Java
program outside this repository. It does the main job's socket I/O, checksums and flushes on the same cores, without queue semantics.

| | Commits/s offered | Reached | p50, ms | p99, ms | Broker CPU per commit, µs |
|---|---|---|---|---|---|
| Kafka on disk | 130,000 | 125,000 | 2,120 | 2,898 | 40 |
| Kafka on tmpfs | 260,000 | 259,000 | 323 | 613 | 32 |
| Floor on disk, after 10 s of warm-up | 300,000 | 301,000, 301,000 | 15, 14 | 21, 21 | 14 to 16 |

```sh
K="benchmarks/kafka/run --fsync on --client-cpus 12-27 --warmup 10 --warmup-rate 5000 --duration 10 --producers 3 --partitions 24"
$K --rate 65000 --workers 2 --producer-linger-ms 200 --commit-interval-ms 300 --broker-config num.io.threads=32,num.replica.fetchers=16
JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=/dev/shm $K --rate 80000,130000 --workers 3 --producer-linger-ms 50 --commit-interval-ms 100 \
  --max-disk-gb 60
```

### Other workloads

Each file in `workloads/variants` ran once per build between the short runs, with `--warmup 9 --duration 4` and two or three rising
rates. Latency is that of the first rate: 100,000 commits/s, or 1,400 with 256 KiB payloads. Throughput is that of the best step, in
thousands of commits/s at any latency. Where it is close to the offered rate, as in most runs of 0.1.0, the peak may be higher.

| Variant | `272a8da`: p50 / p99, ms | Reached / offered | 0.1.0: p50 / p99, ms | Reached / offered |
|---|---|---|---|---|
| 100 B payloads | 15 / 29 | 441 / 460 | 22 / 39 | 303 / 300 |
| 256 KiB payloads | 8 / 26 | All of 3.2 | 13 / 26 | All of 2.4 |
| One queue | 18 / 43 | 199 / 200, then 194 / 260 | 39 / 86 | 169 / 170 |
| 10,000 queues | 17 / 46 | 256 / 260 | 37 / 72 | 165 / 170 |
| Outputs to the same key | 17 / 43 | 281 / 280 | 34 / 64 | 183 / 190 |
| Named producers only | 22 / 39 | 214 / 260 | 70 / 135 | 144 / 170 |
| 49 outputs per commit | 29 / 48 | 147 / 240 | 57 / 93 | 141 / 140 |

## Scale scenarios

The figures for both deep backlogs, `large-state`, `full-disk`, `many-queues` and `durable-ack` are from
builds without the [commit window](../docs/internals/clients.md#large-commits).

### Leases, queues and overload

Each scenario runs on three brokers with 4 cores and 1 GiB of heap each, which share one disk of a 32-core AMD EPYC virtual machine
with JDK 17. Its host was shared with other work. Every run verified every effect, with nothing lost, duplicated or
reordered, and no broker exceeded the limit of 2 GiB of resident memory. Each figure is one run at full scale, so a list shows several runs. A peak is the highest
commit rate of `freight.json` over 5 s in the same run, at any latency.

```sh
TILLER_JAVA_OPTS="-XX:+UseZGC -Xms12g -Xmx12g" ./tiller scenario NAME --broker-cpus 0-3:4-7:8-11 --client-cpus 12-21
```

| Scenario | Criterion | Measured | |
|---|---|---|---|
| `failover-storm-pause` | With 500,000 leases, 99.9% commit with their original token | 100% | Met |
| | Stall ≤ 750 ms | 0.90, 1.12 and 1.69 s | **Missed** |
| `expiry-storm` | Every late commit is rejected | 504,936 of 504,936 | Met |
| | Redelivery follows credit | At most 3,003 leases for 3,000 handlers | Met |
| | Other queues have p99 ≤ 100 ms | 131, 152 and 181 ms | **Missed** |
| `durable-ack` | With 2 ms flushes, 80% of the peak | 82%: 92,700 of 113,300 commits/s | Met |
| | A broker makes at most 20 flushes per 1,000 commits | 2.1, and 3.1 with normal flushes | Met |
| | No reply precedes its flush | With 100 ms flushes, the fastest of 30 replies took 104 ms | Met |
| `many-queues` | 60,000 queues are created in 60 s | 1.8 s | Met |
| | With 20,000 idle workers, a broker uses 0.1 core | 0.073; 0.123 in a new JVM, which is still compiling | Met |
| | A quiet queue is as fast as a busy one | p50 6.1 ms and 7.2 ms | Met |
| `hot-key` | One key sustains 10,000 commits/s | All 12,000/s offered, p99 15 ms | Met |
| | Its million waiting messages delay no other key | p99 60 ms | Met |
| `overload` | At three times the peak rate, commits stay at 90% of the peak | 73%: 106,900 of 146,100 commits/s | **Missed** |
| | Senders get back-pressure | 53,400 of 219,100 sends/s accepted | Met |
| | Quiet queues have p99 ≤ 100 ms | 256 ms | **Missed** |

- **Pause.** The new leader serves after about 500 ms. The retried commits then wait for reads while it scans the leases.
- **Expiry.** Other queues are slow for the five seconds in which one broker expires and rejects 100,000 leases a second, with garbage
  collection pauses of up to 49 ms. Their p50 is 9 to 13 ms.
- **Overload.** The row predates the present [flow control](../docs/internals/flow-control.md#known-limits), with which commits were 91 and 114% of the peak, on tmpfs.
  Quiet queues share cores and write buffers with the flood, so the two criteria pull against each other.

### Failover

`tiller scenario failover` fails one of three brokers at 60% of the peak. These runs had 118,000 commits/s, on an otherwise idle machine.
The two survivors are then almost saturated, so p99 can stay above 1 s.

| Failure | Longest stall, ms | Target |
|---|---|---|
| Pause | 645, 763, 902 | 500: **missed** |
| Partition | 564, 529, 558 | 500: **missed** |
| One-way link | 1,888, 1,430, 1,755 | 1,500: **missed twice** |
| Flapping link | 620, 477, 577 | 1,500 |
| Pauses of 180 ms in every 270 | 288, 318, 422 | 750 |
| SIGTERM | 108, 116, 77 | 75: **missed** |
| SIGKILL | 328, in one run | 150: **missed** |

### Backlog, state and disk

Each figure is one run at full scale, on three brokers with 4 cores and 1 GiB of heap each that share one disk. Every effect was
verified. Live traffic is 500 two-stage sends/s on other queues.

```sh
./tiller scenario NAME --broker-cpus 0-3:4-7:8-11 --client-cpus 12-21
```

| Scenario | Criterion | Measured | |
|---|---|---|---|
| `deep-backlog` | 4 million 1-4 KB messages load steadily | 22,000/s; slowest quarter 19,700/s | Met |
| | Restart in 10 s | 2.3 s | Met |
| | Drain from a cold cache at half the peak | 91,700/s; the peak is 117,000/s | Met |
| | Live traffic has p99 ≤ 100 ms | 55 ms during the load, 82 ms during the drain | Met |
| | Disk space returns | 11.2 GiB falls to 3.1 GiB within 35 s; 1.1 GiB before the load | Met |
| `deep-backlog-small` | 50 million 100-byte messages load steadily | 130,000/s; slowest quarter 123,000/s | Met |
| | Restart, drain and disk space as above | 4.1 s; 194,000/s; 8.4 GiB falls to 1.3 GiB | Met |
| | Live traffic has p99 ≤ 100 ms | 94 ms during the load, 81 ms during the drain | Met |
| `large-state` | 20 million keys reach 70% of the peak with 1 million | 66%: 86,600 and 130,800 commits/s | **Missed** |
| `dedup-state` | 2 million sessions, half named, open at 10,000/s | 84,700/s | Met |
| | Memory stays flat while 10 million anonymous sessions pass | The idle heap grew by 8 MiB; the limit is 16 | Met |
| | All of them are trimmed | All, by the brokers' counters, which counted 256 too many | Met |
| | Replays after a 35 s partition, a snapshot, a restart and trimming store nothing | 0 stored, of a 0.1% sample | Met |
| | A steady producer has p99 ≤ 100 ms while 4 million sessions expire | 19 ms | Met |
| `full-disk` | Sends are refused, workers drain, and sending resumes unaided | After 112 s, with 1 million messages on volumes of 4, 4 and 8 GiB | Met |

- The backlog figures predate the present [flow control](../docs/internals/flow-control.md), which loads and drains about twice as fast. Live
  traffic now [misses its criterion](../docs/internals/flow-control.md#known-limits).
- With 20 million keys, more than half of the deliveries read their state from RocksDB. A commit costs 98 µs of CPU instead of 61 µs.
- After each million sessions, the live heap was 30 to 92 MiB, including write buffers. Native memory grew by 160 MiB, 25 MiB of it
  during the last three million; the store's cache and memtables may take 320 MiB. See `journal/memory-measurement.md`.
- The cold cache is the virtual machine's; its host may still have cached the files.
- `full-disk` ran on tmpfs and 10 shared cores. Its time is that of copying live values out of partly consumed blob files.

## Cluster changes

Each scenario starts broker processes on one machine, verifies every effect, and exits non-zero if a criterion is missed.

```sh
./tiller scenario grow-and-shrink --broker-cpus 0-3:4-7:8-11:12-15:16-19:20-23 --client-cpus 24-31
```

The machine is a 32-core AMD EPYC virtual machine with one disk for all brokers. The load is `freight.json` at 10,000 sends/s.
No run lost, duplicated or reordered a message, or reported an error to a client. The stalls are listed per run.

| Scenario | Brokers | Longest stall | Limit | Other results |
|---|---|---|---|---|
| `grow-and-shrink` | 3, 12, 6 | 594, 491 ms | 1 s | Balanced within 24 s of growing, with the busiest broker at 1.11 to 1.14 times the mean load. Six brokers drained in 7 s, leaving at most 1.08. |
| `queue-spread` | 6 | 7 ms | 1 s | One queue with default settings spread in 33 s. Every broker then led 0.83 to 1.12 times the mean. |
| `broker-loss` | 5 | 440\*, 288 ms | 1 s | An emptied broker was rebuilt in 3.5 s. A destroyed one was replaced in 33 s, of which 30 s is the repair delay. |
| `zone-loss` | 6 | 1,961, 2,258\* ms | 2.5 s | One zone is paused, and later another is killed. |
| `rolling-restart` | 3 | 209, 203, 348\* ms | 250 ms | The marked run missed the limit. Each restart took 5 to 7 s. |
| `controller-outage` | 3 + 3 | 287 ms | 1 s | Two brokers are killed and restarted while all controller replicas are dead. |

\* The host withheld 66 to 266 CPU seconds from the virtual machine during these runs.

The stalls depend on spare CPU, because a restarted JVM compiles its code while it serves. With other programs competing
for the cores, `rolling-restart` stalled for 0.5 to 3.3 s.

`wide-queue` measures the time from send to commit, less the handler's time, on a queue with 18 shards while some worker is
idle. Its limit is 100 ms. It ran on 18 shared cores, without the CPU options.

| Workers | Handler time | Sends/s | p99 | Maximum |
|---|---|---|---|---|
| 2, with 256 handlers each | 0 | 5,000 | 19 ms | 52 ms |
| 8, with one handler each | 200 ms | 5 | 79 ms | 79 ms |
| 500, with one handler each | 200 ms | 1,500 | 13 ms | 26 ms |

### 200 broker processes

200 brokers with 601 shards formed a cluster on 18 cores and about 25 GB of memory, and passed one minute of
[`tiller chaos`](../docs/internals/chaos.md) with 25,547 commits. The faults drawn were a partition, a power loss, a kill, a wiped disk, slow
disks, a controller failover, and killed and paused clients. The timers are three times their defaults, because each broker
has less than a tenth of a core. The run therefore shows correctness, not latency: its longest stall was 8 s.

```sh
./tiller chaos --workload workloads/freight.json --brokers 200 --rate 200 --warmup 5 --duration 60 --seed 1 \
  --broker-jvm-flags "-Xms32m -Xmx128m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1" \
  --set loop-count=1 --set read-thread-count=1 --set store.cache-bytes=8388608 --set store.memtable-bytes=4194304 \
  --set replication.tick-ms=300 --set router.silence-timeout-ms=4500 \
  --set control.heartbeat-interval-ms=1500 --set control.broker-timeout-ms=9000
```

### Control plane at 1,000 brokers

The real controller and 1,000 real control agents run in one process on a virtual clock. Replication and load are modelled.
Traffic counts frames in both directions, without TCP or TLS overhead. The controller's CPU excludes its network I/O.

```sh
mvn -q -Dquick -pl server/controller -am test -Dtest=ControlPlaneBenchmark \
  -Dsurefire.failIfNoSpecifiedTests=false -DargLine='-Xmx11g -XX:TieredStopAtLevel=4'    # about 10 minutes
```

| Phase | Bytes/s per broker | Frames/s per broker | Controller cores | Longest controller task |
|---|---|---|---|---|
| Idle, 3,001 shards | 971 | 6.6 | 0.07 | 20 ms |
| Creating 2,000 queues, over 10 s | 12,053 | 6.8 | 0.10 | 22 ms |
| Balancing a new Zipf load over 60,000 queues, 180 s | 5,474 | 6.7 | 0.16 | 107 ms |
| Steady load, 4,328 shards, busiest leader at 1.14 times the mean | 1,381 | 6.6 | 0.15 | 54 ms |
| The controller's leader is destroyed and replaced, 60 s | 1,450 | 6.7 | 0.11 | 44 ms |
| The controller is unavailable | 4,301 | 14.3 | | |

Each new queue costs every broker about 55 bytes, once. The catalog of this run has 2,000 queues, because 1,000 copies of
60,000 do not fit into one process. The controller shares an event loop with queue shards, so in a cluster of this size its
planning round, twice a second, delays those shards by up to the longest task.

## Interfaces

Messages per second into and out of one queue on one shard, with three replicas and fsync. Each figure is the median of
three rounds after a warm-up, with the slowest in parentheses, and every round is verified. Three brokers with 4 cores each and a
client with 6 shared one AMD EPYC virtual machine and its disk with other work. A trial lasts from 0.3 to 16 s, so compare
the rows with each other: they are not sustained peaks.

```sh
tiller bench-interfaces --broker-cpus 0-3:4-7:8-11 --client-cpus 12-17    # 100,000 messages of 100 B
# Add --tls, and --body-bytes 262144 --messages 1000, for the other columns.
```

| Operation | 100 B | 100 B, TLS | 256 KiB | 256 KiB, TLS |
|---|---|---|---|---|
| Send, Java | 265,000 (231,000) | 256,000 (255,000) | 918 (895) | 631 (554) |
| Send, HTTP | 228,000 (190,000) | 152,000 (145,000) | 511 (459) | 434 (362) |
| Send, `tiller send --jsonl` | 60,000 (57,000) | 40,000 (38,000) | 304 (301) | 241 (228) |
| Consume, Java | 313,000 (261,000) | 297,000 (289,000) | 2,977 (2,117) | 1,694 (1,658) |
| Consume, HTTP with `/v1/commits` | 105,000 (86,000) | 86,000 (82,000) | 1,548 (1,499) | 1,390 (1,373) |
| Consume, HTTP with one commit per request | 13,100 (11,800) | 7,500 (6,100) | 1,463 (1,375) | 1,263 (1,166) |

HTTP uses 24 connections, each with one request at a time of up to 200 messages or 1 MiB. The command line's time includes
starting its JVM and checking the whole file before it sends.

A client that waits for each 100 B message before the next reached these rates, in two rounds:

| One at a time | Java | HTTP | Why HTTP is slower |
|---|---|---|---|
| Sends/s | 1,093, 1,231 | 284, 299 | This run used named producers, so a message is flushed by the session's shard and then by its own. |
| Commits/s | 1,361, 1,310 | 214, 250 | A receive and a commit are two requests with a flush each, and a receive looks up the queue and subscribes. |

## Features

Each row is one run of a [scenario](../docs/internals/benchmarking.md#scenarios) on an AMD EPYC virtual machine, with four cores per broker. It was otherwise idle, except for the marked row.

| Scenario | Result, by round | Target |
|---|---|---|
| `idempotent-sends`, loaded machine | 105, 70, 46, 84% of a producer's rate; 2 MiB more heap for 15 million more records | 70% |
| `topic-copies --scale 0.6` | 100, 96, 96% of the rate with three outputs | 100% |
| `timer-churn` | 59, 69, 76% of the rate of plain commits | 70% |
| `sqs-batches --scale 0.6` | Sends at 61, 78, 71% of the native API; consumption at 96, 96, 87% | 70% |
| `restore-100` | 928, 1,089, 1,232 MB/s, which is 32, 59, 66% of the disk's speed | 50% |
| `rolling-upgrade` | No stall over 312 ms | 1 s |

## From 6 to 48 brokers

Each broker had its own 4-core virtual machine, with one 4-core load machine per two brokers, on the network and with the workload
and commands of [the next section](#separate-machines). Cells show three runs, each of which verified every effect. Saturation is
measured for 20 s while a backlog grows. Packets are the TCP segments of brokers and clients, pure ACKs included.

| Brokers | Commits/s at saturation, thousands | Mean per broker | Packets per commit | Broker CPU per commit, µs |
|---|---|---|---|---|
| 6 | 64, 64, 74 | 11,200 | 0.6, 0.7, 0.6 | 143, 139, 119 |
| 48 | 456, 414, 463 | 9,300 | 1.1, 1.1, 1.1 | 153, 176, 147 |

A broker among 48 makes 83% of the commits of one among 6; the target is 80%, and the worst run reached 77%.

| Brokers | Commits/s | p50, ms | p99, ms | Packets per commit |
|---|---|---|---|---|
| 6 | 12,000 | 72, 54, 53 | 147, 108, 111 | 5.4, 6.3, 6.7 |
| 6 | 30,000 | 102, 82, 83 | 212, 156, 150 | 2.2, 2.5, 2.6 |
| 48 | 96,000 | 73, 86, 74 | 146, 199, 158 | 6.9, 6.5, 6.9 |
| 48 | 240,000 | 157, 172, 157 | 309, 3,457, 307 | 2.9, 2.7, 2.9 |

`journal/packets.md` counts the packets by kind.

### Failure at peak

Two runs on the 48 brokers, in three zones, offered 155,000 sends/s: 70% of the saturation above, and 66% of the 473,000 commits/s of
one run on the same machines. One broker lost power, without TCP resets, and restarted after 10 s. Then a zone was isolated for 15 s. Of 62
million sends, none was lost, duplicated or reordered. Stalls are merged across load processes. Recovery is the time until p99, sampled
every 3 s, stays in its fault-free range. **The power loss met its targets in one run, and the isolation in neither.**

| Fault | Longest stall (target 2.5 s) | Highest p99 | Recovery (target 10 s) |
|---|---|---|---|
| None: the 30 s before the isolation | 1.4, 2.7 s | 0.54, 1.0 s | |
| Power loss | 2.2, 3.0 s | 1.8, 2.2 s | 5, 11 s |
| Zone isolation | 10.3, 7.3 s | 25, 3.9 s | Over 44 s (the load ended) and 11 s, from the zone's return |

The total commit rate was back within 3 s of the isolation. One election in five needed a second term. In the first run one survivor
was overloaded, which balancing did not detect, because it counts completed operations. The second run's stall is not explained.

## Separate machines

Each broker had its own 4-core virtual machine, with 6 GiB of heap, in three zones. The workload is `tidemark.json`, scaled to the
broker count; in full it has 60,000 queues and 20,000 workers, here on 112 load machines of 4 cores with two clients each. The network is
tunnelled in software: a round trip takes 2-3 ms when idle, the tunnel takes about as much CPU as the broker, and machines differ
in speed by up to a factor of two. [benchmarks/fleet](../benchmarks/fleet/README.md) has the commands, and `journal/fleet.md` the other runs.

**200 brokers hold 1.2 million commits/s for two minutes with a p99 of 0.55 s, and reach 2.19 million.** This is one run of 4445516 with default
settings, `--ramp --warmup 50 --duration 30` and the rates below. It verified all 324 million commits, and no lease expired.

| Commits/s offered | Reached | p50, ms | p99, ms | Longest stall, s | Controller changes | CPU per commit, µs |
|---|---|---|---|---|---|---|
| 800,000 | All | 110 | 496 | 2.8 | 41 | 269 |
| 1.2 million, four steps | All | 145, 141, 136, 137 | 549, 481, 469, 434 | 4.3, 3.4, 2.9, 2.5 | 29, 14, 15, 6 | 185 to 188 |
| 1.7 million | All | 172 | 778 | 4.0 | 60 | 146 |
| 2.2 million | 2.19 million | 226 | 7,471 | 7.0 | 78 | 124 |

- **At 1.2 million, two targets are missed:** no stall above 2.5 s, and under ten controller changes a minute. About four times a minute, a host
  withheld 1.2 to 2.2 of a broker's four cores for seconds. The longest stalls were on those brokers, and [placement](../docs/internals/placement.md) moved their leaderships.
- A commit took 7.6 to 8.1 KB of disk writes and 8.9 to 9.1 KB of the network.
- No higher rate was offered. At 2.2 million, the median broker machine had one core idle and the median load machine 1.6. Two thirds of the slowest 1% waited for three brokers.

One run of d8ad7dd on 24 brokers, with 20 s per rate, held 144,000, 220,000 and 300,000 commits/s with a p99 of 203, 365 and 438 ms.

Faults were measured with an earlier build on 197 brokers at 200,000 sends/s, 55% of its saturation, in a run of 47.5 million sends with none lost, duplicated or
reordered. Both stalls miss the target. This run measured them in each load process alone, so they are upper bounds. With 60,000
mostly quiet queues, one late message is a stall, and the figure without a fault was 3.3 s.

| Fault | Longest stall (target 2.5 s) | p99 in that step | Recovery (target 10 s) |
|---|---|---|---|
| One broker loses power | 5.0 s | 635 ms | Commits dipped by 4% for one second. |
| A zone of 65 brokers is cut off for 18 s | 7.0 s | 3.4 s | The commit rate was back after 3 s. p99 was back in the step that began 15 s after the zone returned. |

### 1,000 machines

200 brokers of 2 cores and 800 load machines ran the three workloads of [benchmarks/fleet](../benchmarks/fleet/README.md) at once, for
four minutes at 20,000 sends/s, with balancing off and `buffered-wal` on. **Every saved message was verified by identity: none was lost,
duplicated or reordered.** This is one run.

| Workload | Processes | Producer sessions | Saved sends | Commits | Sends that failed |
|---|---|---|---|---|---|
| `sessions.json` | 758 | 2,175,044 | 4,319,341 | 8,638,682 | 659 |
| `ordered.json` | 41 | 400 | 480,000 | 960,000 | 0 |
| `leases.json` | 1 | 1 | 500,200 | 500,200 | 0 |

Of the failed sends, 654 waited for a named producer whose opening timed out, and 5 were fenced. None of them was stored.

| Fault | Longest stall in `sessions.json` |
|---|---|
| Start of the load, when all machines open their first connections | 16 s |
| Unplanned: six brokers lacked links for a time, some to hundreds of machines | 3.3 s, between the warm-up and the first planned fault |
| The broker that had led 500,197 leases loses power while they are being committed, with about 242,000 left. None was redelivered. | 24 s |
| A broker is killed; another is paused for 9 s; a load process of `ordered.json` is paused for 15 s | At most 2.6 s for the pauses; the kill overlapped the stall above |
| Three brokers that share shards lose power together, and with it any unflushed writes | 26 s, until they had restarted |
| 20 brokers and 40 load machines are cut off from the rest, fully for 36 s and partly for up to 73 s | 63 s: some queues had all their workers inside the cut |

The 24 s stall was probably a lack of CPU time. On three otherwise idle machines of that size, the same fault stopped commits for about 1 s,
and with other programs competing for their cores for 2 to 7 s. With [50 brokers on one machine](../benchmarks/fleet/README.md#the-fault-run-on-one-machine)
it took 1.1 s, and 5 and 20 s when their event loops were starved of CPU time.

A one-hour backlog and 1,000 real brokers were not measured.
