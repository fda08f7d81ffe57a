# Worker assignment, and the frames of clients

## Problem

On 200 brokers a commit cost 1.3 frames in each direction, and the kernel took 1.8 of 4 cores (`fleet.md`). A worker spread its
credit over every shard of its queues, so we expected its grants and commits to be most of them.

## Method

All frame counts are from `tiller simulate-fleet`, one run with seed 1 unless stated, and every run verified. What batches depends
on the messages per connection, so the total rate falls with the square of the cluster's size:

| Name | Options, besides `--speed-ratio 1 --max-round-trip-ms 30 --warmup 3 --duration 3` |
|---|---|
| Shared | `--brokers 24 --cost-scale 6 --rate 8640 --clients 28 --parts 14 --workers 144 --queues 432 --producers 288` |
| Separate | The same with `--clients 288 --parts 12`: one client per worker |
| Wide | The same with `--brokers 18 --clients 20 --parts 10 --queues 1` |
| Tight | Wide with `--workers 72 --speed-ratio 2 --rate 8000,14000 --duration 4`, so that credit is scarce |

## Counting first

Frames per commit before any change, in Shared. A frame is divided equally among its messages.

| Link | Frames | Of which |
|---|---|---|
| Broker to client | 1.20 | Commit results 0.51, grants 0.45, send results 0.17, hints and returned credit 0.04, lookups 0.03 |
| Client to broker | 0.72 | Commits with their credit 0.53, sends 0.16, lookups 0.02, recalls 0.01 |
| Transfers; their responses | 0.43; 0.46 | There are 0.48 transfers, so they hardly batch (`transfer-grid.md`) |
| Replication | 1.35 | Its rate per broker is constant: 0.71 with 48 brokers and 0.37 with 100 |
| Heartbeats to the controller; pings | 0.003; 0.000 | |

Credit already rode on commits.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| The controller assigns workers | It would track 20,000 workers, and a failover would wait for it. |
| Each client hashes itself to a few shards | It does not know the other clients, so with 20 clients on 28 shards some shards get none. |
| Subscribe only to the assigned shards | Nobody could tell an idle worker of a backlog elsewhere within 100 ms. |
| Lease beyond the concurrency | It would remove most hints, but a worker is documented never to do that. |
| Subscribe everywhere, and let each shard take the workers whose ranks match its range | Chosen. All shards see the same workers, so the result is balanced without a message. |

Hints and recalls remain, because a worker of many quiet queues has more shards than credit and nobody to share them with. Assignment
follows no measurement, so it is not another adaptive mechanism. Four details each prevent a failure:

- **A standby is told only its share of a backlog.** Otherwise 900 workers would each recall all their credit for one shard.
- **Rounds of hints wait for a log entry.** Doubling every 2 ms reaches everyone before the first answer arrives on a slow network.
- **A busy worker serves its own shards first.** Otherwise credit would spread over all shards exactly at saturation.
- **Hints repeat, and each earns a turn.** Otherwise a shard whose workers hang would wait behind any older backlog.

## Result

| Load | Frames to clients | From clients | p50, p99 in ms |
|---|---|---|---|
| Shared | 1.20 → 1.13 | 0.72 → 0.71 | 247, 408 → 256, 418 |
| Separate | 2.00 → 1.86 | 1.47 → 1.42 | 232, 377 → 237, 381 |
| Wide | 0.89 → 0.57 | 0.54 → 0.51 | 289, 442 → 274, 467 |
| Tight | 1.56 → 0.66 | 0.73 → 0.56 | 307, 492 → 272, 440 |
| Tight, overloaded: 19,300 → 20,300 commits/s | 0.97 → 0.74 | 0.56 → 0.55 | 2,146, 3,457 → 1,802, 2,900 |

In Tight, recalls fell from 2.3 to 0.007 per commit. These runs gave a shard at least four workers; the minimum is now two.

**Wrong guess:** that this would matter for `tidemark.json`. Only a third of its traffic is on queues with several shards, and the clients
of those talk to few brokers anyway. Most frames belong to the clients of quiet queues, which lie on every broker.

`constant-backlog-15` and `-60` had longest waits of 22.7 and 62.7 s, once each on a heavily shared host. On three brokers with 200,000
commits/s offered, one pair of runs had 66.4 µs and 0.10 frames per commit before, and 69.2 µs and 0.10 after. The rate fell from 130,000 to
104,000, but the host withheld 35 and 138 CPU seconds, so that pair proves nothing.

## Other changes for clients

Shared with `--queues 720 --max-round-trip-ms 50`. Pure ACKs are modelled: one for each second frame, or after 40 ms without a frame in the
other direction. `worker-assignment-options.patch` has the counting and the options, for the code of that time.

| Option | To clients | From clients | Pure ACKs | p50, p99 in ms |
|---|---|---|---|---|
| None | 0.93 | 0.66 | 0.34 | 385, 676 |
| A: brokers double the latency from which they derive the spacing of responses | 0.73 | 0.65 | 0.20 | 395, 672 |
| B: spacing of up to 100 ms instead of 40 | 0.90 | 0.50 | 0.42 | 420, 774 |
| A and B | 0.58 | 0.47 | 0.32 | 457, 885 |
| C: a worker with many shards keeps a quarter of its capacity free | 1.00 | 0.67 | 0.39 | 356, 614 |

- **A was built** in another form. A broker saw only its own part of the latency, so each request now carries the requester's interval. The factor
  fell from two thirds to a half, which keeps the sum of both waits on a fast network. That gave 0.74 and 0.70 frames. On three real brokers, in one
  pair of runs, p50 was 2.3, 11.8 and 127 ms before and 2.1, 10.4 and 109 ms after, at 10,000, 60,000 and 140,000 commits/s offered.
- **B was not.** A credit would take up to 60 ms longer to return, and a worker of `tidemark.json` needs it back within 270 ms.
- **C failed.** It removed 85% of the recalls, but with A and three seeds p99 was 692, 700 and 676 ms against 651, 651 and 647.

## Lookups and routing

The count showed lookups long after the start. **Every client sent all of them to its first seed.** By calculation, 224 clients that emit to 30,000
queues make 6.7 million lookups over several minutes, each of which delays a commit, on the control loop of one broker. That may be why the
controller's broker was the slowest of 200; it was not measured. After 64 requests, a client now uses a random one of its connected brokers.

During a failover, each client fetched the whole table every 300 ms, and a quarter of those requests went to the same brokers. It now asks only for
the shards that failed, at a random broker. Sending changes by version was rejected: routes have no common version, because each broker adds what
its own replicas know.

## Subscribing only to assigned shards

With a client for each of 20,000 workers, we expected the standbys' subscriptions to be costly. Before building a roster, we measured the most that it could gain:
`worker-assignment-oracle.patch` gives each worker its rank through a static counter, and subscribes it only to its own shards.

One run each of `simulate-fleet --brokers 12 --cost-scale 6 --min-round-trip-ms 1 --max-round-trip-ms 5 --queues 1 --workers 300 --clients 600 --producers 24`,
for 2 or 3 s after as long a warm-up. A cell has the clients' frames per commit in both directions, and p99.

| Load | Options | Before | Oracle | Two hints per round | **Hints by backlog** |
|---|---|---|---|---|---|
| Spare workers | `--concurrency 4 --rate 5000 --speed-ratio 1.3` | 4.04; 84 ms | 4.04; 84 ms | | |
| The same, and a broker pauses | `--fault PAUSE` | 4.55; 377 ms | 4.25; 363 ms | | |
| Scarce workers | `--concurrency 1 --rate 9500 --speed-ratio 1.3` | 5.12; 358 ms | 3.93; 114 ms | 4.15; 142 ms | 3.95; 173 ms |
| Scarce workers, unequal brokers | `--concurrency 1 --rate 8000 --speed-ratio 3` | 7.67; 1,802 ms | | 4.21; 410 ms | 3.92; 259 ms |
| Overload, in commits/s | `--concurrency 1 --rate 12500 --speed-ratio 1.3` | 5.17; 18,100 | | 4.21; 18,800 | 4.01; 19,300 |

**Wrong guess:** an unused subscription costs no frame, now that leader changes replace pings. The cost was the hints. A shard that lacked credit for 20 ms asked
all 300 workers, however small its backlog. Each answer took credit from another shard, which then asked too. A shard that still makes grants now hints in proportion
to its backlog, which removes nearly all of the oracle's advantage in frames.

The roster was not built. It would still save connections, and about 700 subscriptions per failed broker in the run above. It needs a shard that all workers watch,
and a way for a starved shard to recruit workers that it does not know.

## Routing after a split

Every `WRONG_SHARD` fetched the whole table: 133 KB with 4,000 shards, for each of 920 workers. The refusal cannot carry the new routes, because the parts start only after a flush.
A router now asks for the range that it took for the shard's, and later for its table's gaps. At first these requests shared one rate limit, so 18 simultaneous splits
stalled a queue for 1.9 s in `simulate-fleet`. With a limit for each shard the stall is 0.43 s, against 0.6 s with whole tables.

## 20,000 separate clients

- **Lookups.** A worker of `tidemark.json` emits to 30,000 queues, so by calculation a third of its commits waited for a lookup after 90 s, and a fifth after five minutes.
  Beyond 256 cached IDs a commit now carries the names, and the broker resolves them. Fetching pages of the catalog was rejected: 900 KB for each client. The gain was not measured by itself.
- **The periodic table** became a comparison of a hash of the brokers. **Wrong guess:** that refusals would correct everything else. A stopped shard refuses a request
  without checking its range, so a client kept sending it the keys of a part. Any retriable refusal now causes a request for the shard's range, at most every 5 s.
  A producer that was idle during a split got no refusal at all, because the parent forwards its sends. The result of such a send now says so.
- **Routes in the refusal** were again not built. A split's workers are refused before the parts exist, and a later client would save one round trip for each split.

One run each on real processes with 600 shards, at 2 sends/s. The counts are the kernel's for the clients' sockets, on loopback, where a table is one segment.

| | Brokers; clients | Segments per second and worker | Bytes received | Connections per client |
|---|---|---|---|---|
| Before | 12; 2,000 | 1.53 | 772 | 5.9 |
| After | 24; 20,000 | 1.34 | 37 | 4.5 |

With 20,000 clients, two brokers had 2,900 and 4,200 connections. Their live heaps grew from 17 MB to 46 and 51 MB, of which the catalog's 6,000 queues take about 8 by the broker's estimate.

### Frames of a worker with many queues

`simulate-fleet --brokers 20 --cost-scale 6 --queue-zipf 0`, with 16 slots and 60 messages/s per worker. All kept up. Sends are not counted.

| Queues per worker | Frames per commit, from and to the worker | Longest stall; with a lag of 5 s |
|---|---|---|
| 10 | 1.1, 1.9 | 0.50 s |
| 33, the most in `tidemark.json` | 2.0, 2.7 | 0.61 s; 0.65 s |
| 300 | About 3, 3.7 | 0.39 s; 0.40 s |

A message that is alone on its connection needs one frame from the worker and two to it. With more shards than slots, a hint, a recall and its answer add two in each direction.
Only leasing beyond the concurrency would remove those.
