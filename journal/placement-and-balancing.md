# Placement and balancing

## Problem

The busiest broker must end within 25% of the mean, within seconds of a new load, without shards moving back and forth.
Figures marked "model" come from the real controller and agents over fake replication (`BalancingTest` and
`ControlPlaneBenchmark`).

## Who owns the truth

The Raft groups decide their own ranges, members and leaders, and the controller records what they report. Its only intent
is the target of a move. Commands are derived from that record on each heartbeat, so a lost command, a new shard leader
and a new controller leader all need no recovery code.

## The rule that prevents oscillation

The planner is a pure function. It plans against the cluster as it will be after all actions in progress, and shifts load
only if the receiver stays below the sender's former load by a margin. The sum of squared loads then falls with every
action. Actions are tried in order of cost:

| Action | Used above this multiple of the mean | Note |
|---|---|---|
| Transfer one leadership | 1.05 | |
| Transfer two in a chain or a swap | 1.05 | With three shards per broker, one shard is a third of the load, so a single transfer usually overshoots. |
| Move a replica and make it the leader | 1.12 | The imbalance must have lasted as long as copying the shard at 20 MB/s would take. |
| Move a follower | 1.15 of the replica load | The same delay. |
| Split | 1.15, if nothing else helps | A shard also splits above 1.5 times an event loop's fair share. |

## Measuring load

The first version used a 2 s average of each shard's rate, with a margin of three standard deviations of Poisson arrivals.
In the model it took no action after converging, at any rate from 0 to 30,000 operations/s. **On real processes it never
converged.** Twelve brokers on an oversubscribed machine made 98 transfers, 78 moves and 52 split attempts in about 200 s.
A shard that stalls and then drains its backlog is far burstier than Poisson arrivals, and each action causes such a stall.

A plain long average was rejected by reasoning: after an idle hour it underestimates every shard, while the halves of a
fresh split are measured at their full rate and would split again and again. `LoadEstimator` instead averages each shard's
share of the cluster's operations over 20 s of traffic, and measures the noise instead of assuming it.

| Model, 12 brokers, each shard varying by ±60% every 2 s | Actions in the first 120 s | In the next 300 s | Busiest leader |
|---|---|---|---|
| 2 s average, Poisson margin | 226 | 414 | 1.20 |
| Share of traffic, measured margin | 56 | 10 | 1.05 |
| The same margin on the split threshold too | 49 | 6 | 1.07 |

The same change fixed a second fault. When all traffic paused, the first version rebalanced by shard count, and rebalanced
again when traffic returned: 24 actions over three pauses in the model, and none now.

The logs of a cluster growing from 3 to 12 brokers showed a third: the old brokers, each at about four times the mean,
kept passing leaderships among themselves while they waited for moves. A transfer now needs a receiver that is not overloaded.

## The peer limit is soft

Balancing refuses a move that would give the receiver more than 12 replication peers. It does not check the shard's other
members, because by reasoning that can block the spreading of one busy queue: all its shards start on the same three
brokers, which reach the limit first. In the model with 1,000 brokers under a Zipf load, the mean grew from 4.0 to 9.0 peers
and the maximum to 18.

## Open: slow brokers

In a run on 200 machines, three brokers became very slow but kept sending heartbeats, and their shards stayed
under-replicated for minutes. The simple rule, replacing any replica that lags for the repair delay, was not built. By
reasoning it blames the followers of a slow leader, and starts copying shards when the whole cluster is overloaded. A rule
needs agreement between several leaders and a bound on the number of brokers that it may drain.
