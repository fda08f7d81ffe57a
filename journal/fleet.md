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
