# How many peers a broker has

## Problem

All shards of a leader had its two successors in the ring as followers, so a broker had four replication peers. Three of them sent all of its data after a
failure, which [by calculation](snapshots.md#repair-of-a-full-broker) takes 7 minutes for 166 GB, and two took all of its leaderships.

**Wrong guess:** that few peers save replication frames. Each loop has its own links, and a leader's three or four shards are on different loops, so their
frames were never shared.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Followers send snapshots too | It gains a quarter, and needs a second protocol. |
| A higher rate limit for repairs | The same three brokers would send faster, beside 1.5 times their usual load. |
| Move followers to new peers once a backlog grows | It copies the backlog while the cluster is behind. |
| Random replica sets | Followers' loads are uneven from the start, and nearly any three failures lose a shard. |
| **Three strides around the ring: 1, 4 and 7** | Chosen. Each keeps the zones apart and gives every broker the same number of replicas. |

## Result

One run each.

| | Four peers | Twelve |
|---|---|---|
| Repair on 30 broker processes: senders; time from the first move | 3; 52 s | 9; 22 s |
| Simulator: replication frames per commit | 5.18, 5.21 | 5.30, 5.33 |
| Simulator, after a kill: CPU use of the busiest broker | 64%, 72% | 55%, 54% |
| The same: its busiest loop; p99 | 73%, 78%; 549, 573 ms | 86%, 78%; 549, 545 ms |
| Model of 200 brokers: changes before the traffic; in its first minute; in the next four | 474; 174; 7 | 489; 190; 6 |
| By calculation, pairs of 200 brokers that share a shard | 2% | 6% |

- The repair moved nine replicas of about 10 MB at a limit of 1 MiB/s per broker, without traffic. Seven arrived within 12 s; two shared a receiver.
  Scaled to 166 GB and 128 MiB/s, the two times are 12 and 5 minutes. No repair of that size was run.
- The simulator ran `simulate-fleet --brokers 24 --speed-ratio 1.3 --rate 1200,1200,1200 --ramp --warmup 15 --duration 8 --fault KILL --fault-at 8` with seeds 1 and 2.
  A successor's loops gain nothing, since it adds the shard to a loop that already leads one.
- The model is `FleetPlacementBenchmark -Dqueues=3000`.

## What it needed

- Followers' loads are no longer even by construction. A shard that awaits its traffic joins its new leader's lightest replica set, and followers are now balanced before the traffic starts.
- With the old limit of 12 peers, balancing could not spread one busy queue among 1,000 brokers: its leader kept 18 times the mean load. The limit is now 20.

A restore uses the same replica sets. An existing cluster keeps its placement.
