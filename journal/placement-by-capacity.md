# Placement by capacity

## Problem

On 200 brokers, the balancer of `placement-and-balancing.md` made about 900 changes per run under traffic of a constant shape. It counted
completed operations, so a broker that fell behind looked lightly loaded, and it gave the controller's broker a full share. One of nine
brokers paused for 18 ms of every 30 was never detected.

"Model" is `FleetPlacementBenchmark -Dqueues=3000`: the real controller and agents, and machines whose utilization is linear in their load and
whose speeds differ by up to two. "Simulator" is `tiller simulate-fleet --brokers 20 --ramp`. "24 machines" are real ones with 4 cores and
a scaled `tidemark.json`. Each figure is one run, and flow control changed between some of them.

## Expected rates

The old rule knew only queues above 5,000 sends/s, and cut them into parts of that size, which is 83% of a broker's share at 200 brokers.
Each move replaced one replica. Now all rates count, and an empty shard moves whole to its new leader's existing replica set.

| Model, 200 brokers at 75% mean utilization | Before | After |
|---|---|---|
| Changes before the traffic; time | 414; 25 s | 468; 10 s |
| Changes in the first minute of traffic | 560 | 201 |
| In the next four minutes | 2, 0, 0, 0 | 15, 2, 0, 0 |
| Highest utilization at the end | 115% | 90% |
| Mean replication peers | 7.3 | 4.7 |

The "after" column predates the rule for stalled writes. At 60% it had 16 changes in the first minute and 1 later. At 88%, where the slow
machines start at 135%, it had 269, then 32, 16, 9 and 4. The old balancer settles in this model, which has no bursts. On 24 machines the
placement took 3 s.

## Which signal

| Tried | Result |
|---|---|
| Utilization, as CPU time | On 24 machines it was 30-46% at every rate, saturation included. |
| Utilization with run-queue time | 65% on a lightly loaded host, and 72-88% on healthy machines: small batches fill any idle time. It counts only with a delay above 2 ms. |
| The mean delay of a broker's loops | It hid one loop at 99%. Simulator at 1,400 sends/s: p99 grew to 17 s. With the worst loop's delay, and transfers chosen by loop, it was 0.85 s. |
| 4.5 times the median delay for 2 s, or saturation for 5 s, removing up to half the load | Good in both simulations. **On 24 machines it made 8 and 17 transfers per 25 s at healthy rates**, and limits fell to 13%. Compilation and checkpoints take a machine's idle core for 5-10 s, and each transfer causes more of them. |
| **Waiting work as well, in 11 of 15 s, removing one shard** | No change at those rates on 24 machines. It reacts later: the simulator's p99 at 1,400 sends/s was 1.6 to 9.5 s in the third half-minute. |
| Loop signals alone | In that run one machine's network degraded. Its batches took 1-8 s with normal loops, and it kept its shards for two minutes. Write waits were added; their bounds come from that run. |

## What else failed

- **A capacity that fell only on lasting evidence.** Receivers were never measured between transfers, so one reached 3.4 times the mean. Spare
  capacity now vanishes within 2 s, and only a capacity below the load needs more evidence.
- **More spare capacity for brokers with a low delay.** It gave 1.5% more commits in the overloaded simulator, and 500 changes a minute
  instead of 8-29 in the model of 80 brokers at 88%.
- **A tolerance that widened with the median utilization,** to fill fast machines. On 24 machines it moved between 114% and 147%, so receivers
  became sources.
- **Shifts of any size.** Near saturation, the model of 80 brokers split for ever, with about 90 changes a minute. A shift now needs a tenth of the fair load.
- **Evacuating an overloaded broker as slow.** Its eight shards overloaded its neighbours in the simulator. A full loop now excuses a long heartbeat.
- **Fuller receivers for a saturated broker** (`placement-fuller-receivers.patch`). The simulator's last p99 was 4.9, 2.5 and 34 s on three seeds,
  against 9.5, 41 and 7.6 s without it.

## A paused follower

Without its leaderships, a broker paused for 300 ms of every 400 still raised p99 from 73 to 150 ms. The attribution showed replication waits
of one tick: it was in the majority, and the healthy follower was deferred. A leader now defers the follower that was late most recently,
which gave 95 ms against 67.

## The controller's broker

Heartbeats are held for 500 ms but pings were due after 300, and every router asked the first broker for routing after a change. Both are
fixed. Neither gain was measured alone.

## 200 machines

The declared queues were placed with 69 splits and 195 moves, and the first 50 s of traffic had four changes. The step at 800,000 commits/s
then had 82, and two minutes at 1.2 million about 800. About 70% were evacuations of stalled brokers. Near saturation an overloaded broker
looks stalled, its peers were allowed to exceed their capacity for it, and they stalled in turn. Now only a peer with measured spare capacity
may. That change has not run on real machines at this size.

A `queue-spread` run on oversubscribed cores ended with one broker at 2.4 times the mean, probably because all loops were 80% busy and so no
broker had spare capacity. A broker that has never been saturated or stalled may now always lead the mean load.

## Brief stalls

A later run on 200 machines held 1.2 million commits/s, but had stalls of 2.5 to 4.3 s, and 43 and 21 changes a minute. About four hosts a
minute lost 1.2 to 2.2 of their 4 cores for 5 to 30 s. The longest stalls coincided with the evacuations, so we suspected those. Half of
the changes then rebalanced the receivers.

`simulate-fleet --speed-ratio 1.2 --queues 200 --clients 6 --rate 500,500,500 --duration 20 --warmup 10 --slowdown-interval 20` reproduces
both misses. Each figure is one seed, from seed 1.

| Option | Changes in 60 s | Longest stall, s |
|---|---|---|
| Before | 27, 32, 24 | 4.7, 3.9, 6.0 |
| No reaction to stalls | 0 | 4.8 |
| No balancing below 1.6 times the fair load, unless saturated | 18 | 5.2 |
| A: that tolerance only for a stalled broker's peers that show no queueing | 17 | 4.7 |
| B: no load onto a broker that stalled in the last 2 s, and no split to balance it | 26 | 4.7 |
| **A and B** | **19, 16, 19** | **4.2, 3.8, 5.4** |
| Transfer only to a follower that is at most one tick behind | 27 | 5.2 |
| Detect a stall after 1 s instead of 2 | 31, 28 | 5.3, 4.0 |
| After 6 s; slow heartbeats still count after 5 | 25 | 5.2 |
| A and B, with detection after 7 s, and after 8 s for heartbeats | 12, 10 | 5.2, 4.6 |

- **The suspicion was wrong in the simulator:** stalls are as long without any reaction. A grant, a commit and its transfer cross the slow host
  several times, and the first leadership leaves about 4 s after the slowdown begins.
- The general tolerance would also leave a healthy cluster uneven. B gains nothing measurable here. It stays because the real run moved
  two shards onto a stalled broker, and paused another for 830 ms to split it.
- Later detection nearly reaches 10 changes a minute, but raised the worst p99 from 3.3 and 2.7 s to 3.6 and 3.5 s, and leaves too little of the 10 s in which a
  paused broker must be relieved. Otherwise each stall costs about four transfers, and two or three when the load returns.
- With `--brokers 9 --rate 400,400,400 --duration 10 --warmup 20 --pause-at 12`, the last p99 went from 451 to 469 ms for `--pause 18/30`,
  and from 4.5 to 3.4 s for `300/400`, against 463 ms without a pause. In the latter the first transfer comes after 7 s, and the backlog is still draining.
- At 2.2 million commits/s, the three brokers with the tail had all received shards from stalled neighbours, and had 0.1 to 0.5 cores idle at worst. A
  broker's shards have only about four peers, so its load cannot spread further by transfers.

## Cascades

In a later run on 200 machines, the controller made about 480 changes in 150 s at 1.2 million commits/s and above. Over half relieved a broker that had under 1.5 times the fair load
and an unreduced limit, or moved a follower. Such a broker has usually just taken a shard, and is working off its backlog. While it has spare capacity, its imbalance must now
last 2 s per ten brokers, up to 30 s.

`simulate-fleet --brokers 50 --cores 2 --cost-scale 120 --rate 450,450 --queues 300 --workers 12 --warmup 10 --duration 25 --slowdown-interval 12 --lag-ms 4000`, with seeds 1 and 2:

| | Changes in 50 s | Longest stall, s |
|---|---|---|
| Before | 51, 70 | 2.2, 2.5 |
| With a delay of 10 s | 38, 59 | 4.9, 2.5 |

Every long stall was on a slowed broker, whose relief this does not delay. The second build also had other changes to elections, so neither difference is shown to be this rule's.
The model of 200 brokers, which has no bursts, made 185 changes in the first minute against 190. An even skew of 1,000 brokers takes its last action over 160 s after the start, where it
had ended before.

## Open

- In the simulator at 1,200 sends/s, three seeds made 9, 36 and 47 changes in the minute after the ramp, and ended with p99 of 1.0, 2.1 and 9.5 s.
- Followers are balanced by count of operations, not by capacity.
- A replica cannot change its loop, so a transfer must choose among two loops.
- Within a few percent of the cluster's capacity, placement takes minutes: 20 to 40 changes a minute on 20 simulated brokers.
