# Shard layout

## Problem

One cluster holds 60,000 queues, most of them quiet, and one that takes 110,000 sends/s. Users must not choose a partition
count. A commit changes a key's message, lease and state, and should be decided by one log entry.

## Options

These were compared by reasoning only.

| Layout | Why not |
|---|---|
| A Raft group per queue | 180,000 replicas with timers and elections, and the busiest queue is still bound to one leader. |
| A fixed number of hash partitions over (queue, key) | Every queue spans all partitions, so a worker of a quiet queue must attach to all of them. The count must be chosen when the cluster is formed. |
| Partitions assigned to each queue | The catalog then holds a placement for each queue, and a change of the count breaks key order or needs a migration protocol. |
| **Ranges of (queue ID, key hash)** | Chosen. Quiet queues share a shard, a busy queue spans several, and a split copies nothing. |

Queue IDs are a bit-reversed counter, so consecutive queues fall into different shards without a placement decision. Creating
a queue is two rows in the controller and involves no other shard.

## The first shards

A cluster starts with three shards per broker, about one per event loop. Fewer would leave loops without a leader until
splits catch up. More would divide each loop's batch into more log entries and more transfers. The initial boundaries lie
between queues, so every queue starts within one shard.

Shards never merge. A merge would have to unite two token counters, clocks and sets of watermarks, and needs both shards on
the same brokers. The cost is that a load which keeps shifting leaves idle shards behind, so splitting by load stops at 36
shards per broker.

## The first placement

| Placement | Replication peers per broker | Drawback |
|---|---|---|
| Random | Up to 18 | Replication traffic barely batches. |
| Disjoint groups of three | 2 | Leadership transfers cannot move load out of a group, and the broker count must be a multiple of three. |
| **A ring with alternating zones** | 4 | Chosen. |

With 1,000 brokers in zones of 334, 333 and 333, `ControlPlaneBenchmark` counts 4.0 peers on average and 6 at most.
