# Applying a split

## Problem

A split turns one Raft group into two on three brokers that apply it at different times, or never.

## Decisions

The alternatives were rejected by reasoning.

- **The child starts from a durable checkpoint; the parent does not wait.** Starting the child from memory would remove its
  stall, but after a crash its WAL records would have no rows under them until the parent had applied the split again.
  In one broker's log, on an overloaded machine, seven splits were applied 80 to 630 ms after the controller's decision.
- **Hard state and checkpoint are separate records.** The parent's loop writes the child's checkpoint, while the child's loop
  may already run a replica without rows that has voted.
- **Messages for a child that is being created are held.** Answering them from a replica without rows would count that broker
  as an emptied disk.
- **A snapshot lists the recent splits.** A replica that skips one gives the child the verification that it would have
  inherited. Otherwise two replicas that skipped the same split are two emptied disks, and the child waits for an operator.
- **A broker-wide table reserves ranges.** The child's snapshot is refused until the stale parent has given up the range.

## Bugs that tests found

The leader did not announce the split's commit, so followers applied it with the next heartbeat, after the child's leader had
already asked for their votes. The child was without a leader for 588 ms of simulated time, and now for less than 100.

`tiller scenario hot-key` stalled for 2.5 s at its first split, in seven of seven runs. The likely cause was the checkpoint of about a
million small rows, which all had one route key and so were inserted in hash order. Replicas now checkpoint the shard twice before the
split is proposed, and such rows are written in order of allocation.

# Splitting under overload

## Problem

On 200 brokers, an overloaded shard was split after 233 s. The controller gave a split 3 s and then blocked splits for 30 s, during which
balancing began a move of 71 s. The planner also refused a shard with a lagging follower, the outbox had 250 ms to drain, each repeat of
the command started two more checkpoints, and a split only halved the shard.

## Decisions

- **A split ends by its result.** A refusal that delayed no request is simply repeated. One after a pause is reported and backs off.
- **Waits end on a lack of progress,** with a cap of 2 s: the outbox's drain, and the catch-up of a transfer's target.
- **Offered load** is the completed load plus the backlog at the leader and in producers, divided by the load window. It stops growing
  once the producers' buffers are full. Three runs that offered 262,000, 207,000 and 169,000 operations/s were estimated at 124,000, 133,000
  and 85,000.
- **The backlog sets the number of parts, but cannot start a split alone.** By reasoning, in a saturated cluster a client's whole buffer
  collects at the slowest shard, so one shard after another would split.

## Getting the parts away

Splitting was the easy part: it was applied after 3 s in the first run. `overloaded-shard` ran once per step, on 15 one-core brokers. The
last column is `simulate-fleet --rate 50,50 --flood-rate 0,400 --warmup 5 --duration 20`, where 800 commits/s are offered. Flow control and
placement changed between steps too, so the gains are not isolated.

| Step | Three times the capacity after | Simulated commits/s | What limited it |
|---|---|---|---|
| 1. Up to 64 parts, which move at once | 11 s | 653 | The parent forwarded the producers' whole buffers, and the new sessions waited for that. |
| 2. Producers move unsent messages to the new sessions | | 344 | Now every part loaded the old leader. |
| 2b. At most 12 parts (rejected) | | 171 | No part of the first stage had finished its move after 17 s. |
| 3. At most 32; the new leader joins first and copies the rest | 18 s | 551 | On the saturated broker, snapshots of under 8 MB took up to 5 s. |
| 4. Parts admit almost no sends until they have left; 1 s less delay | 4 s | 861 | The first snapshots took 10-60 ms, but those after the 3 s limit 2 s. |

Step 2 made things worse, which we had not expected: the waiting sessions had been an accidental throttle that kept the old leader free
to send snapshots.

## The criterion

Three times one shard's rate does not show that a queue is spread. In step 4 it was reached after 4 s, while about a third of the parts were
still on the first broker. Nor is 90% of the offered rate unreachable: step 1 committed 156,000/s for 5 s against 115,000 offered. But at
140 µs per commit, five times the capacity takes 14 of the 15 cores, so that criterion would measure the cluster's peak. The scenario now
also requires that no broker leads over a fifth of the queue, and only reports the time to 90%.

## Results

`overloaded-shard` met the new criterion after 6 s in both runs, and 90% of the offered rate after 7 and 12 s.

| `queue-ramp`, target p99 200 ms | p50 ms | p99 ms | Flushes per 1,000 commits | Splits, moves, transfers while measured |
|---|---|---|---|---|
| Step 1 | 33 | 141 | 211 | 0, 0, 4 |
| Step 4 | 31 | 139 | 191 | 0, 0, 0 |
| With later changes to flow control, delivery and placement | 76 | 219 | 86 | 0, 1, 0 |
| The same | 78 | 367 | 87 | 2, 2, 0 |
| e25c3554, with flushes 0.2 ms apart, on another machine whose host withheld 248 CPU seconds | 70 | 5,865 | 127 | 0, 2, 0 |
| The same, 8 CPU seconds withheld | 39 | 1,532 | 173 | 0, 0, 0 |
| The same, 1 CPU second withheld | 55 | 4,391 | 148 | 0, 0, 0 |

On that machine `overloaded-shard` spread after 9 s.

## Open

- The runs of e25c3554 miss by far, and their attribution was not kept. We suspected their 16 to 18 shards, probably wrongly. Three later runs
  had 17 shards each. On one shared disk, p99 was 6.8 and 7.8 s, and all of the slowest 1% waited for `flush`, for up to 2 s. On tmpfs it was 183 ms.
  The second run on disk had two remedies that did not suffice: held entries, which write fewer bytes, and the changes in `flow-control.md`.
  The split planner was not changed.
- The third and fourth runs miss too. Their slowest messages waited for loops (90% and 47%) and flushes (8% and 37%). The median rose too, which
  splits cannot explain. The responsible change was not identified, and no remedy was tried.
- In step 1, about a third of the children had no leader for one election timeout. The cause was not found.
- A large shard's parts are not throttled while they move, so their snapshots compete with the overload.
- A named producer has one session, so its home shard forwards all its sends after a split.

## Several missed splits

The simulator's merges split one range three times in a row. A broker that had missed all three got the offers of the parent, a child and a grandchild in one frame.
Only a parent's offer names its parts, so the later parts counted as lost disks, and with one real loss their shards waited for ever. A broker now remembers the
route keys that a snapshot took from an intact replica, and a part that starts there is unverified instead. That memory ends with the process.
