# Admitting sends by the delay of their work

## Problem

With saturated disks, release 0.4 fell to 35-42% of their limit, and stayed there after the load had fallen. The case is `freight-peak.json` without its burst on five brokers. Their data is on tmpfs, and a preloaded
library makes each sync wait until a simulated disk of 125 MB/s has written the file's bytes. At a nominal 8.8 KB per commit, the **limit** is 71,000 commits/s. The load is 70%, 150%, 150%, 70% and 70% of it.

A temporary build printed each broker's bytes and the log's delay in every tick. It showed four causes:

1. The pressure's curve settled at about 160 ms of unflushed writes on such a disk, and sends arrived in bursts of several times that.
2. A follower's full log did not reach its leaders, which sent it most of its bytes.
3. With lags of a tick or two, the choice of the deferred voter changed several times a second. Each change sends the bodies in flight, so the third copy was hardly omitted: 2 to 15 of 45 MB/s.
4. Each queue had its own burst and minimum rate, so no limit bound thousands of them.

## Options on saturated disks

These runs used 3 cores per broker on a machine that also ran tests, with steps of 10 to 15 s. **Each is one run,** and verified all effects. Each row adds to the one above.

| Build | Overload steps, % of the limit | Log + checkpoint per commit, KB | Remark |
|---|---|---|---|
| Before | 46 | 16.3 | 48% at the next step of 70% |
| A. One limit per shard, as a steep function of the leader's own delay; the [background rate](background-rate.md) | 77, 80; 64 in a second run | 10.5, 10.3 | The delay swung between 0 and 500 ms. |
| B. A controller with low gains; followers report their delay; congested followers keep their roles | 94, 95 | 8.5, 8.6 | With 20,000 queues: 92, 75. Shards beside a busy follower fell to the minimum rate, and waited 3.6 s at 70% load. |
| C. The target rises as a shard's rate falls; removals and snapshots no longer hurry the checkpoint | 94, 91 with 20,000 queues | 8.5, 9.0 | p99 330 ms before, and 160 ms after |

The three parts of B were built together, so their separate gains are unknown. A run of C gave 40% while all five brokers' loops were late by up to a second at once and the disks were half idle; we took that for the host.

**Wrong guess:** that a steeper curve would do. Only a quarter of a send's bytes are written at once by its leader. The rest follow 50 to 150 ms later and elsewhere, so any gain above about one factor e per 200 ms oscillates.

## Workers with few slots, and brokers that lack CPU time

`simulate-fleet --brokers 3 --cores 2 --cost-scale 10 --disk-mb-per-s 40 --speed-ratio 1 --min-round-trip-ms 1 --max-round-trip-ms 2 --clients 2 --producers 8 --rate 400,1050,1050,400,400,400 --warmup 4 --duration 4`
is deterministic. Its limit is 1,600 commits/s. Cells show the two overload steps. Each row changes the one above.

| Build | 8 workers of 64 slots, 50 queues | 4 of 16, 50 queues | 4 of 16, 1,000 queues |
|---|---|---|---|
| Before | 702, 751 | 447, 516 | |
| C, and a queue's quota also applies beside a congested disk | 1,653, 1,621 | 1,012, 1,046 | 907, 904 |
| A lease's duration is measured to its end, not to the queue's next grant | The same | 1,023, 1,189 | 1,008, 974 |
| D. The mean wait of grants, here and downstream, is a delay | 1,727, 1,711 | 1,457, 1,428 | 1,277, 1,207 |
| That wait counts as 85 ms at most | The same | 1,427, 1,359 | 1,196, 1,160 |
| The fixes below | 1,716, 1,714 | 1,395, 1,345 | 1,131, 1,123 |
| **It counts as 120 ms at most, and also for old keys outside tails (kept)** | The same | 1,399, 1,344 | 1,286, 1,260 |

C did nothing for brokers that lack CPU time: [24 of them](overload-at-full-size.md) still fell to 71% of their peak. Their logs had a delay of 2 ms, and no single queue exceeded its burst. D fixed that.

The loop's own delay, times four, was tried as a signal once on one machine, in a run that the host spoiled. It was not kept: on separate machines a broker with stolen cores has 76 ms at a load that it holds, so its sends would stop.

## What a tester found in it

A model tester that had not written the change found four bugs, all before a release. Its scripts pass now.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A broker halted after a shard had migrated to another loop. | The stopped service's timer read the delay from its former replica. Five of 2,000 seeds found it too. | A stopped service reads 0. | `WriteDelayTest` |
| Beside a busy disk, a queue with two handlers of 100 ms saved 0-70 of 500 sends/s. | Its leases were under 16 write delays, so it got only its quota. | A disk sets no quota. It only makes a grant's wait count, and a slow queue has few grants. | `FlowControlTest` |
| Large outputs, or leaders of release 0.4, drove other shards' sends to the minimum. So were the deliveries of an old backlog. | They fill the log whatever the delay, and the controller integrated for ever. | A shard keeps a quarter of its share of the log. Deliveries without outputs are not limited. | `AdmissionRateTest`, `FlowControlTest` |
| Syncs of 50 ms halved the rate of an idle disk. | The batch in the disk counted as waiting. | The latency of a sync is estimated and subtracted. | `SyncLatencyTest` |

A second tester showed that the share of the log was not enough: beside four queues with outputs of 64 KB on disks of 40 MB/s, a queue saved 39 to 137 of 500 sends/s. Grants that prepay large outputs now obey the admission rate too,
and it saves them all. That change came after the timings below and the runs on separate machines, whose workloads have no such outputs.
In one run each at half scale, `many-outputs` was unchanged, but the longest stall of `backlog-outputs` rose from 1.5 to 8.0 s. Release 0.4 had 3 to 10 s there, and sends that time out are worse, so it stays.

A minimum over a window was rejected for that latency, by reasoning: under a steady overload no flush is small, so the minimum would follow the target upwards.

Under overload with kills, pauses, partitions, power losses and an upgrade, the tester saw no loss, duplicate or reordering in 1.3 million messages. Replicas that lagged did not catch up while the overload lasted, as in release 0.4.

## Costs

- Behind a tail of 3 s on a saturated loop, producers store one message for each delivery instead of two. That change was not timed by itself.
- At a write pressure of 1, a quiet queue's send waits for one turn. It used to have a burst of its own.
- While the deferred voter's disk is congested, a pause in the majority delays commits by 300 ms instead of 100.
- An overload's excess waits in the producers, and no longer in the brokers.
- From feature level 5, six bits of a peer frame's header carry the delay. `TransferResponse` has one more field, which release 0.4 ignores.

## Measurements

Unless stated, release 0.4 (33602f05) and the change alternated three times on an idle machine of 32 cores. Every run verified all effects.

| Case | Measure | Release 0.4 | The change | Target |
|---|---|---|---|---|
| The case above, 4 cores per broker, 44b961c7 | The worse overload step, % of the limit | 43, 43, 39 | 93, 94, 94 | 85 |
| | p99 of the first step, ms | 81,265, 3,129, 2,884 | 112, 129, 108 | 250 |
| | p99 of the last step, ms | 37,749, 25,559, 31,195 | 153, 128, 153 | 1,000 |
| `freight-peak.json`, five brokers on one real disk, 28f853cc | Thousand commits/s of 130 offered | 88, 69, 71 | 130, 110, 110 | |
| | p99 in the third step of 12 s back at 70, ms | 28,836, 19,005, 19,792 | 172, 135, 195 | Recovers |
| `freight.json`, three brokers on one real disk, 28f853cc | p99 of two steps of 10 s at 160,000, ms | 73, 67; 106, 51; 67, 65 | 62, 54; 76, 53; 74, 62 | |
| | CPU per commit there, µs | 50 to 52 | 50 to 53 | |
| | Thousand commits/s of 290 offered | 256, 259, 273 | 264, 259, 262 | No worse |
| | **Of 400 offered** | 264, 286, 269 | **209, 222, 226** | No worse |
| `cold-drain` at half scale, 87b9e3bd | Live sends' p99, ms | 840, 311, 635 | No result, 232, 176 | 250 |
| | Thousand commits/s | 58, 100, 66 | No result, 131, 153 | |

The first drain of 87b9e3bd printed nothing; that commit had the bug that halts a broker. The host withheld CPU time from most of the drains, above all from the first and third of release 0.4.

**With 1.5 times the peak on three brokers, the change lost a fifth in those runs.** 87b9e3bd, which ignores the wait of grants, reached 270 and 234 thousand there, against 257 and 248 before. So we suspected that signal.
[A later comparison](#the-loss-on-three-brokers) did not confirm it.

The variants ran on 3 cores per broker, beside other work on other cores, with steps of 12 s. Release 0.4 ran once, between the first two runs of 28f853cc.

| Variant | The worse overload step, % of the limit: release 0.4 | The change | p99 in the third step back at 70%, ms: release 0.4 | The change |
|---|---|---|---|---|
| Disks of 60 MB/s | 33 | 100, 99, 97 | 41,943 | 167, 182, 202 |
| Disks of 250 MB/s | 34 | 80, 80, 82 | 31,457 | 119, 124, 123 |
| `freight.json` | 81 | 114, 113, 112 | 93 | 43, 30, 36 |
| 20,000 queues | 30 | 87, 89, 91 | 30,802 | 8,389, 130, 119 |

The host withheld 473 CPU seconds from the run that had 8,389 ms. At 250 MB/s the disks were 82 to 85% busy, and we did not find what else limited them. `freight.json` exceeds 100% because its commits cost 7 KB.

Not measured: five minutes of `freight.json`, `freight-lag.json`, the peaks of the other workloads, the stalls of a failover, and a backup under load.

## The loss on three brokers

The same case ran on another host of 32 cores, with steps of 8 s at 160, 290, 400 and 400 thousand commits/s. A build of 34a6f2b5 printed each shard's delays twice a second, and had two switches.
Its three variants alternated with release 0.4 three times, and every run verified all effects. The delays are means over the last step, of the shards that take sends.

| Build | The two steps at 400, thousand commits/s | Log's delay, ms | Grants' delay before its weight of 0.5, ms | Share of the time under a limit |
|---|---|---|---|---|
| Release 0.4 | 247, 230; 281, 277; 278, 286 | | | |
| Unchanged | 268, 254; 269, 243; 283, 273 | 7; 25; 15 | 4; 24; 15 | 1%; 42%; 19% |
| Without the wait of grants | 270, 273; 275, 264; 266, 275 | 10; 14; 20 | 8; 12; 20 | 0%; 0%; 25% |
| A target of 80 ms | 273, 251; 197, 242; 268, 263 | 19; 62; 12 | 24; 84; 8 | 2%; 74%; 0% |

- **The loss did not repeat.** The means are 267 thousand for release 0.4 and 265 for the unchanged build.
- **Wrong guess:** the wait of grants. Its weighted mean was about half of the log's delay or less, so it seldom set the limit. The mean without it is 271, which is within the noise.
- The two lowest candidates had the longest delays of the log. The three brokers share one virtual disk, whose delay varied ninefold between runs. In a run beside other work, it swung between 0 and 90 ms within seconds, and the limit followed it.
- A higher target did not help. We cannot say what release 0.4 would have reached on the disk of that slow run.
- The simulator does not show the loss: with three brokers that lack CPU time and have steady disks, 34a6f2b5 holds 1,925 commits/s and release 0.4 holds 1,616.
- Nor did unsteady simulated disks show a fifth. With a delay that alternated each second between 0 and 90 ms, or was 60 ms in two of three seconds, three such brokers lost 7 and 9%.

Nothing was changed. What remains to try is a limit that tests whether a longer queue raises the disk's rate, which needs a repeatable disk with such delays first.
