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
  60,000 queues, had the read bug, and three machines had become unresponsive while still sending heartbeats. The controller does not
  replace such a broker. Which of the three causes mattered was not separated. The run was repeated on the other 197 machines with
  a new cluster and the fix.

## 1,000 machines

200 brokers of 2 cores and 800 load machines of 1 core ran `tidemark.json` at 25,000 sends/s with two sends per session, and with
balancing off. The faults were a power loss, a kill, a 10 s pause and a partition of five brokers that was fully in force for 20 s.
The network reported missing links on seven brokers, and five brokers were restarted after the load in an attempt to recover.

The run **could not be verified**. The 760 parts that finished all gave up for lack of progress, with 1,975,983 sessions, 3,775,343
sends, 7,428,298 commits and 147,253 unknown outcomes between them, and no reordering. No broker had logged an error when the logs were
collected. Whether the missing links explain all of it, or Tiller has a liveness bug when only some peers can reach a leader, is not
known. There was no second attempt.
