# Climbing from 6 to 200 brokers

All runs used `tidemark.json` scaled to the broker count, on 4-core virtual machines whose network is tunnelled in software. Each
configuration ran once, so small differences mean nothing. The runs up to "200, first" had the bug that serialized each queue's
disk reads (`delivery.md`).

| Brokers | Change | Highest commits/s | Per broker | At 2,000 sends/s per broker: p50, p99, frames sent per commit |
|---|---|---|---|---|
| 12 | | 102,000 | 8,500 | 117 ms, 3.0 s |
| 6 | | 51,000 | 8,600 | 69 ms, 172 ms, 2.2 |
| 6 | One event loop and two shards per broker | 44,000 | 7,300 | 110 ms, 28 s, 1.1 |
| 6 | Other machines; outbox | 55,000 | 9,100 | 96 ms, 231 ms, 2.0 |
| 6 | The same machines; outputs always staged | 56,000 | 9,400 | 79 ms, 136 ms, 2.8 |
| 48 | | 263,000 | 5,500 | 184 ms, 57 s, 2.5 |
| 48 | Send throttling in effect off (500 ms target) | 306,000 | 6,400 | 198 ms, 2.8 s, 2.3 |
| 200, first | Throttling with a floor | 740,000 | 3,700 | |
| 197 | Concurrent reads | 740,000 | 3,800 | |

## What each step showed

- **Fewer loops halve the frames but lose.** One loop had a backlog that it never worked off.
- **Staging did not cost here what it costs on one host.** It wrote 8.6 KB per commit against 11.7 KB, at equal CPU and lower
  latency, despite more frames. One pair of runs was too little to change the default threshold, which these rates never reach.
- **At 48 brokers the send window collapsed.** Commit latency stayed above its target because of per-packet CPU, which a smaller
  window does not reduce, and sends to the busiest queues waited for up to 110 s. The window now has a floor of 4 MB/s per shard.
  The floor itself was not compared with the other two settings at 48.
- **Batching disappears with size.** At saturation a commit takes 1.7 frames, sent and received, on 6 brokers, 3.6 on 48 and 5.5 on
  200, because each of a broker's thousand or more connections carries a few messages a second. On a saturated broker of the
  12-broker run, the tunnel's processes and kernel threads took about 1.3 cores against 1 for the event loops. Relaying transfers
  through a few peers, or one connection per broker pair instead of one per loop, might restore batching. Neither was built.
- **A wrong guess:** that the serialized reads had capped the 200-broker peak. It was the same after the fix.
- **A slow machine is worse than a dead one.** The first failure run at 200 brokers fell behind by 13% before any fault was
  injected, and had not drained after four minutes, so it was abandoned **unverified**. It shared the cluster with the previous run's
  60,000 queues, had the read bug, and three machines had become unresponsive while still sending heartbeats. The controller did not yet
  replace such a broker (`partial-failures.md`). Which of the three causes mattered was not separated. The run was repeated on the other 197 machines with
  a new cluster and the fix.

## The stalls on 197 brokers

We had called them upper bounds, because each load process saw only its own commits. That explains less than we thought: a quiet queue has
all its workers in one process, so its figure was exact, and the run's per-second maximum latencies (3.4 s without a fault, 5.5 s after the
power loss, 8.0 s after the cut) show that messages really were that late. The merge now computes the stalls of shared queues exactly, but
the old summaries lack the data for it.

- **25 s after the zone returned** was most likely not caused by the zone. A stall counts in every step that it overlaps. No latency above
  14.7 s occurred until 12 s into the next step, which offered more than some shards could carry, and none above 24.7 s until 23 s into it.
- **5.0 s and 7.0 s.** On 24 brokers of 2 cores at 2,400 sends/s, a power loss stalled a queue for 2.0 s, and a cut of a zone delayed
  messages outside it by 3.3 s. By reasoning, that is one silence timeout of 1.5-1.8 s, and for the zone two in a row: the worker's, and
  then the new leader's on its first transfer to another lost broker. We attribute the other 3 to 4 s at 197 brokers to new leaders that
  worked off their backlog with little spare CPU. That was not measured.

## 1,000 machines, first run

200 brokers of 2 cores and 800 load machines of 1 core ran `tidemark.json` at 25,000 sends/s with two sends per session, and with
balancing off. The faults were a power loss, a kill, a 10 s pause and a partition of five brokers that was fully in force for 20 s.
The network reported missing links on seven brokers, and five brokers were restarted after the load in an attempt to recover.

The run **could not be verified**. The 760 parts that finished all gave up for lack of progress, with 1,975,983 sessions, 3,775,343
sends, 7,428,298 commits and 147,253 unknown outcomes between them, and no reordering. No broker had logged an error when the logs were
collected. `partial-failures.md` has the two causes.

## 1,000 machines, second run

It ran on e5f1a0b and passed; `docs/performance.md` has the figures. The network again reported missing links, on six brokers and two load
machines, and no machine was replaced. Brokers started 19,316 relays, failovers included. The controller found three brokers slow: two that
had just restarted, and a neighbour of the broker that lost power. It moved 187 replicas during the cut. No part gave up, and all shards were
healthy 20 s after the cut ended.

The workload was made easier on purpose, so the run does not show that the fixes alone would have saved the first. The queues' Zipf exponent
is 0.7 instead of 1, so that no shard needs a split while balancing is off, and the rate is 20,000 instead of 25,000. Two sends per session on
100 million keys check almost no order, so `ordered.json` runs beside it.

| Seconds from the start | Fault |
|---|---|
| 104 | Power loss of the leader of the leases; restarted at 108 |
| 118 | `kill -9` of a broker; restarted by 130 |
| 132 | Pauses of a broker and of a load process, for 9 s and 15 s |
| 168 | Power loss of three neighbouring brokers, whose disks were limited to 50 operations a second so that writes were pending; restarted at 170 |
| 194-267 | The cut, which was certainly complete from 211 to 246 |

- The log was buffered, because the simulated power loss keeps direct writes. The default, direct I/O, was therefore not under this test.
- **The first power loss came about 75 s later than planned**, when half of the leases had been committed. A power loss with all 500,000 held
  passed in the first run, and in a rehearsal of this one on 24 brokers.
- **That shard then made no commit for 18 s**, and its other queues stalled for 24 s. We guessed that 25,000 new commits a second, each retried
  every 100 ms, had starved the new leader, and put commits under the retry budget. On three 2-core machines with four busy loops on each
  survivor, commits stopped for 7 and 2 s without it, and for 2, 4 and 6 s with it, so we dropped the change. On idle machines both stopped for
  about 1 s. CPU shortage is thus part of the cause; the rest is unknown.
- The rehearsal found that two workloads with one start time shared their queues. Its first attempt was abandoned for that reason, after the
  lease workload had passed. The second drained and verified with two brokers cut off from 20 other machines.
- Starting 1,000 machines took 11 minutes, and the run itself 10.

## Failure at peak on 48 brokers

Two runs of 93eabb8 with default settings, each on a new cluster on the same machines: 48 brokers in three zones, with heaps of 4-6 GiB,
and 24 load processes with two clients each. The load rose in 36 s to 155,000 sends/s, or 310,000 commits/s. That is 70% of the saturation
in `packets.md`, and 66% of the 473,000 commits/s that one later run of this build made on these machines. All three runs verified every
effect. The fault runs had 25.9 and 36.2 million sends, and none was refused, skipped or of unknown outcome.

- The broker was partitioned 0.3 s before it lost power, so that its peers got no TCP reset, and was restarted after 10 s. The log used
  direct I/O, whose writes the simulated power loss keeps, so this tests failover and not fsync.
- The zone's 16 brokers were isolated 46 s later, for 15.1 s. All load machines stayed outside. In run 1 the zone held the controller's leader.
  UDP probes showed that the partition took effect within 0.1 s on the links that we checked.
- `--duration 1` with a repeated rate gives the p99 of one second of sends in every three. Recovery is the time to the first such step
  from which p99 stays within its range of the 30 s before the isolation, so it may be up to 3 s too long.

| | Run 1 | Run 2 |
|---|---|---|
| 30 s before the power loss: p99; longest stall | 0.61-5.4 s; 4.2 s | 0.40-1.5 s; 2.5 s |
| 30 s before the isolation: p99; longest stall | 0.34-0.54 s; 1.4 s | 0.43-1.0 s; 2.7 s |
| **Power loss**, seconds from the start | 81 | 111 |
| Its four shards served again after | 1.1-1.4 s | 1.4-2.2 s |
| Longest stall (target 2.5 s) | 2.2 s | 3.0 s |
| Highest p99 | 1.8 s | 2.2 s |
| Recovery (target 10 s) | 5 s | 11 s, or 2 s against the range before the power loss |
| Snapshots after the restart | 13 with 112 MB, within 8.5 s | 10 with 108 MB, within 7.7 s |
| **Zone**: shards that lost their leader | 60 | 58 |
| They served again after: median, maximum | 1.2, 4.2 s | 1.3, 3.4 s |
| Longest stall (target 2.5 s) | 10.3 s | 7.3 s |
| Highest p99; highest latency | 25 s; 48 s | 3.9 s; 21 s |
| Recovery, from the zone's return (target 10 s) | Over 44 s: p99 was 2.5 s when the load ended | 11 s |
| Snapshots after the return | 177 with 2.3 GB, within 12 s | 176 with 2.5 GB, within 16 s |

### What the stalls consist of

The sources are the brokers' debug and GC logs, and their metrics at intervals of 1 s. No broker logged an error.

- **The warm-up of run 1 was too short.** Its p99 fell below 1 s only in the last step before the power loss. Run 2 waited 30 s longer, and
  was still uneven. Its last 36 s had a p99 of 0.31-0.37 s and no stall above 0.52 s, which it reached 44 s after the zone returned.
- **A power loss costs one election and 0.7-0.8 s more**, by reasoning for callers to find the new leader and for the backlog. The commit
  rate fell by 6-7% for one second. The 3.0 s of run 2 is close to that run's stalls without a fault, so it may have another cause.
- **One election in five needed a second term.** Of the zones' 118 shards, 94 served within 1.9 s, all in the next term. Of the other 24,
  22 skipped a term and served after 2.1-3.4 s. This alone can exceed the target. The delay matches one more election timeout, but the logs do
  not show why the first term had no serving leader. A candidate repeats pre-vote requests at every tick and vote requests never, so a lost
  or late vote would have this effect, as might a split vote.
- **The longest stalls are not elections.** The cluster's commit rate was back within 3 s of the isolation in both runs. In run 2, the longest
  stall that began with the isolation lasted 4.6 s. The one of 7.3 s began about 5 s after it, when every shard had a leader. The survivors
  led 1.5 times their usual load and throttled 8,000 sends/s, against 2,700 without a fault. We did not identify that queue or its broker.
- **In run 1, one survivor was overloaded, and balancing did not relieve it.** It went from four leaderships to seven, stored about 10,000
  messages/s and committed about 5,000, and accumulated a backlog of 93,000. Its mean commit latency reached 1.7 s against a median of 0.1 s,
  and it had two GC pauses of 0.47 s. Load is counted in completed operations, so the controller saw it at 82-98% of the mean
  throughout the isolation, and never found it slow. The first leadership left it 22 s after the isolation began. Other survivors committed
  up to 13,000 messages/s. We guess that its busiest shards shared an event loop, but did not record CPU per thread.
- **The zone's return is a second disturbance.** The log is retained for 5 s, so the returning replicas needed snapshots, which the loaded
  survivors had to send. The commit rate was 5-16% low for six seconds in run 1, and 10% low for one second in run 2.

Not tried: counting a broker's backlog growth or commit latency as load, repeating vote requests, and a longer log retention.

## Flow control by waiting work, and placement by capacity

The designs are in `flow-control.md`, `placement-by-capacity.md` and `splits.md`. Every run below verified every effect.

### 24 brokers

Three clusters, each with 13 load machines, ran four configurations in this order on the same machines, for 25 s per rate after a ramp of 50 s.
The order was not alternated, so a drift of the hosts is not excluded. A cell has one figure per cluster.

| Build | p99 at 144,000 commits/s, s | p99 at 200,000, s | Thousand commits/s of 250,000 offered | Controller changes at 144,000 |
|---|---|---|---|---|
| dd00a7c, with the old throttles | 8.8, 7.3, 4.7 | 24, 41, 21 | 219, 224, 232 | 0, 0, 0 |
| 94315721, both new designs | 0.58, 0.46, 0.65 | 3.7, 44, 8.5 | 193, 155, 241 | 0, 1, 4 |
| d0c51044, which gives no load to saturated peers | 3.0, 1.0, 0.80 | 3.0, 12, 17 | 194, 198, 181 | 18, 8, 6 |
| The same, with balancing off during the ramp and after it | 1.1, 6.1, 11 | 4.8, 52, 30 | 229, 184, 198 | 0, 0, 0 |

- The old tail was 90 to 100% `admission` at the lowest rate. **The new flow control alone does not remove it:** without balancing, the same
  wait reappears as `dispatch`. The gain needs placement too.
- **Past saturation the new code is about 15% slower,** also without balancing in two clusters of three. It admits nearly all sends, the backlog
  reaches the checkpoints, and a commit then costs 17 to 18 KB of disk writes and 209 to 240 µs, against 13 KB and 159 to 174 µs. The old throttle
  kept that backlog in the clients.
- Machines differ more than builds do. On other machines dd00a7c had p99 0.39 s at 144,000, so runs on different machines compare nothing.

Two earlier single runs each found a wrong guess:

| Build | Guess | Result |
|---|---|---|
| ee7749e | Time on the CPU and in the run queue measures saturation. | It was 72 to 88% on healthy brokers, and the controller made 8 and 17 transfers in 25 s. |
| bc68e157 | An overloaded broker has worse loops than the median one. | One machine lost half a core to its host and its network slowed while its loops looked normal. It kept its shards for two minutes, and p99 was 38 s at 144,000. |

### 200 brokers

One run of 1c8ea932, at 320 and 268 µs per commit, with 1,800 expired leases at saturation. 07bf5f9 had p99 9 to 20 s at 800,000 commits/s, and 28 to 48 s at a saturation of 1.05
million, on other machines. Now p99 is 1.3 s and 67 to 95 s, and the saturation is the same.

- The commit rate was level within two seconds of the step to 1.2 million, so the limit is not a slow collapse.
- The median broker machine had 1.1 cores in user code, 1.8 in the kernel and its interrupts, 0.2 stolen and 0.8 idle. The eight least idle had 0.5 stolen.
- A broker sent 1.3 frames per commit and received as many.
- The slowest 1% waited for `dispatch` or in `send_window`, a quarter to a half of it on one broker whose reads took up to 11 s.
- The controller made 793 changes in two minutes, most of them between neighbours that share replicas. A slow broker keeps its follower work.

Not tried at this size: d0c51044's placement, a frame spacing above 40 ms, fewer loops, moving followers off slow brokers, and assigning workers to shards.

## The rebuilt data path

### 24 brokers

Two runs of d8ad7dd on the same machines, in this order, for 20 s per rate. Both held every rate, verified, and had no controller change. The
previous build had saturated at 181,000 to 198,000 commits/s on other machines.

| At 144,000, 220,000 and 300,000 commits/s | p99, ms | CPU per commit, µs | Frames sent per commit |
|---|---|---|---|
| Default settings | 203, 365, 438 | 173, 129, 102 | 1.89, 1.18, 0.84 |
| `loop-count=2`, and deferral from 64 KiB/s | 202, 289, 528 | 147, 110, 89 | 1.74, 1.03, 0.64 |

The second saves 13 to 15% of the CPU time, but has no better tail, and four loops reach a higher peak on three brokers. The defaults stay. Packets
per second hardly depend on the rate (13,000 to 14,000 per machine), so the cost per commit falls as the rate rises.

### 200 brokers

`docs/performance.md` has the run of 4445516, and `transfer-grid.md` the same build with direct transfers, which reached 2.01 million. So the grid
is the smaller part of the gain over 1.06 million. The rest is the data path, worker assignment, the spreading of queue lookups and the new admission
of sends together, on other machines; they were not separated at this size.

- A profile of two brokers at 1.2 million had 41% in the loops' system calls and wake-ups, 19% in codecs and Netty, 11% in the flusher and 11% in queue logic.
- We first guessed that the stalls of 2.5 to 4.3 s were checkpoints. The CPU logs of the seven brokers that we examined refute that: each had 1.2 to 2.2
  cores stolen by its host at the time. Its loops paused for 0.1 to 0.3 s and its replication took 0.5 to 2.8 s, which a message crosses several times.
- About half of the controller's changes evacuated those brokers, and the others rebalanced the receivers. `placement-by-capacity.md` has the remedies
  that were tried in the simulator afterwards. The one that was kept removes a third of the changes there, and has not run at this size.

### Power loss on 12 brokers

The commit protocol had changed, so one run of 272a8da repeated the power losses on real machines: 12 brokers with `buffered-wal`, whose unflushed
writes were discarded, with the grid on and 40,000 commits/s. It verified 5.5 million commits, and no send was refused or of unknown outcome.

| Fault | Longest stall |
|---|---|
| One broker loses power; then the controller's | 1.6 s; 2.1 s |
| A zone is cut off for 12 s | 2.8 s |
| All brokers lose power, and start again 3 s later | 10.6 s |

## The fault run on one machine

`fleet-faults` runs the faults of the 1,000-machine run on 50 broker processes. Other tests kept the machine saturated, and the brokers together got
6 to 12 cores. All three complete runs verified every effect and redelivered none of the 500,000 leases, with the direct-I/O log. Only the last met the limits.

| Run | Traffic | Loops per broker | Threads waiting for a CPU | Longest stall without a fault | Stall of the leases' queue after the power loss | Of other queues |
|---|---|---|---|---|---|---|
| 1 | 5% | 4 | About 200 | 6.2 s | 5.2 s | 9.4 s |
| 2 | 2% | 4 | About 200 | 9.6 s | 19.5 s | 22.7 s |
| 3 | 2% | 1 | 6 to 86 | 1.8 s | 1.1 s | 1.6 s |

The stall limits were set before the first run and not changed. These parts of the scenario were:

- Run 1 allowed no client error, but a pause of 15 s must expire leases of 10 s. `LEASE_EXPIRED` is now accepted.
- Its last fault outlasted the load, which now runs 30 s longer. Run 2 still missed that, and stalled for 9.7 s after the broker's pause.
- **Wrong guess:** that less traffic would relieve the CPUs. Before any load, the 50 brokers with four loops already used about 6 cores. One loop each did relieve them.

One more attempt ended before its load, when a starting broker exited. A port conflict is ruled out: it gives exit code 1 and another last log line.
This log ends in the shutdown hook, as after SIGTERM, and nothing in the scenario sends that signal or removes a broker at that time. We infer a signal from outside;
its sender is unknown. The harness now reports the exit code.

**The 24 s stall** recurred in run 2. The starved broker lost the leases' shard just before its power loss. In that period a broker's loops lagged by up to 3.5 s,
one store read waited for 24.8 s, and neighbouring shards changed leaders repeatedly for 70 s. A new leader reads the row of every lease, and we infer that
the waiting commits queued behind those reads. That work is finite, and the stall ended unaided. The 1,000-machine run had four loops on two cores, so the same
cause is likely but not shown.

**Second election terms** have one proven cause, [crossing pre-votes](bugs/crossing-pre-votes.md), which run 1 exposed. With the fix, run 2 still had some. In the test cluster
they remain from about 400 ms per message, where a vote takes nearly an election timeout. Whether the earlier ones on 197 brokers had either cause is unknown.

## What a commit costs in a large cluster

A commit took 185 µs on 200 brokers and about 40 on three. We guessed that the cluster's size costs the difference. These are single runs of `tidemark.json`, scaled down,
for 20 s after a ramp of 45 s. The brokers shared 13 cores of a loaded machine, so the times locate costs and are no benchmark.

| Brokers | Commits/s per broker | CPU per commit, µs | Frames sent | Flushes | Disk; network, KB | p50, ms |
|---|---|---|---|---|---|---|
| 3 | 2,000 | 437 | 6.97 | 1.70 | 11.9; 8.5 | 10 |
| 3 | 6,000, as on 200 brokers | 272 | 5.54 | 0.59 | 9.1; 8.3 | 11 |
| 12 | 6,000 | 91 | 0.99 | 0.14 | 7.4; 7.7 | 169 |
| 24 | 2,200 | 185 | 1.52 | 0.22 | 7.5; 7.7 | 211 |

**The guess was wrong.** At the fleet's rate per broker, three brokers cost more than 200 did. A broker with idle cores spends them on small batches, and the 40 µs
are those of a saturated one. The two runs at 6,000 give about 50 µs per commit plus 40 µs per frame with its share of a flush. For the fleet's 1.3 frames that
predicts about 100 µs, so by this estimate the other 85 are its tunnelled network and slower cores. The run on 24 brokers exceeds the fit by 70 µs, perhaps because 24 JVMs were still compiling.

Nothing was cut for the shared clients of these runs. With a client per worker, [the standbys' hints](worker-assignment.md#subscribing-only-to-assigned-shards) were up to half of the clients' frames.

The sizing formula takes the highest rate that 200 brokers held with a p99 under 1 s, 2,100 commits/s per core, and leaves a third for the loss of a zone.

## A rehearsal with 20,000 separate clients

`benchmarks/fleet/rehearse` ran 12 brokers and 20 parts of the load generator on 18 cores: 2,000 sends/s, 3,000 queues per stage, one stage 10 s behind, one kill and one pause.
It verified 248,000 commits, with none lost, duplicated or reordered. The clients held about 77,000 connections, 3.8 each.
The cores were saturated (loops about 90% busy, stalls of up to 32 s), so the run shows that the tools work and says nothing about latency.

An earlier attempt with 2,000 clients per process exhausted the limit of 20,000 file descriptors. Every fourth routing refresh also opened a permanent connection, which is fixed.
In `simulate-fleet` (12 brokers, 1,000 clients) an idle worker sends 0.41 requests/s. It still fetches the whole routing table about every 30 s.

## Making a run with a lag measurable

With one stage 10 s behind, 24 brokers showed stalls of 2 to 3 s in every second, and the oldest message grew older throughout. Both came from the load generator.
The options ran once each in `simulate-fleet --brokers 9 --cost-scale 10 --rate 3000 --workers 50 --clients 100 --queues 300 --lag-ms 5000`, with stalls counted from a handler's turn.

| A handler ends | Longest stall | p99 in three successive steps, s |
|---|---|---|
| At its turn in its process's schedule | 0.50 s | 8.1, 9.3, 9.0 |
| **At its turn in its worker's schedule** | 0.52 s | 8.7, 10.2, 10.1 |
| One lag after its own message was sent | 3.2 s | 19, 25, 16 |

- Pacing by a message's age fills the slots with young messages of the queues that are ahead.
- A shared schedule has no slack, so by reasoning a worker with long round trips loses turns for ever. The simulator's brokers were too similar to show that.
- The queues of one worker had equal ages. Neighbouring workers differ, because they divide a common queue evenly and not by their shares.
- After the last scheduled turn, the remaining messages first counted as stalled since their sends, which added 5 to 9 s to the last step.

On 200 brokers, the processes with the workers of the busiest queue, and of the quietest ones, then ran out of file descriptors or reached their machines' 40,000 packets a second.
Each process now gets ten workers from each tenth of the traffic.

## Where a broker's time goes with a client per worker

One profile of one broker among 200, with 1,824 client connections and a lagging stage, in the run whose load generator failed.

| Share of CPU samples | For |
|---|---|
| 40% | The loops' own code. No method has over 2.5% by itself. |
| 21% | The loops' system calls: socket writes 10, polls 6, reads 4, wake-ups 1 |
| 14% | RocksDB's flushes and compactions, checkpoints and reads |
| 9% | The compiler, three minutes after the start |
| 3% each | The log's flusher; the control loop |

Six in seven frames that it had sent were not replication, and it had flushed once per 27 frames. Without system calls and the compiler, a commit would cost 30% less, so no
single change in this table halves it. A worker's frames are [near their minimum](worker-assignment.md#frames-of-a-worker-with-many-queues) unless it has more shards than slots.
Not built: moving a connection to the loop of its busiest shard, which would save two hand-offs for most requests, and at most the 7% of polls and wake-ups.
