# Balancing a broker's event loops

## Problem

A shard kept its loop until the process ended, and a broker of 4 loops led about 3 busy shards. At 240,000 commits/s, one broker's loops used 66, 92, 92 and 27% of a
core, so two saturated while another was nearly idle.

## Options

| Option | Result |
|---|---|
| One equal shard per loop, cut by the declared rates | Held 240,000 commits/s in a prototype, but only with declared rates and a hand-set weight for the first stage. |
| More loops than cores, so that the kernel balances them | Six loops on 4 cores were even (18 to 43% each), but waited for a core 41% of the time instead of 22%, and fell behind at 200,000 commits/s. One run each on a loaded machine. |
| Move a running service to another thread | Not built. Its calls, connections, flows and memory all belong to its loop. |
| Move only followers, which needs no restart | Not built. By the profile, the work that would move is 9% of the loops' time. |
| **Migrate the replica, and restart its service in the same term** | Chosen. A split already restarts a service in this way. |

## Design

A shard's tasks go through its `ShardLoop`, whose owner can change. A leader stops its service, and starts another on the new loop once every entry of the
old one is applied. Calls wait meanwhile, as they do during an election. A replica that is damaged or splitting does not move.

A checkpoint must see every shard once. The first prototype checkpointed a shard as it left its loop, and repeated status queries that overlapped a migration.
`ShardLoops.executeOnAllLoops` replaced both: it delays a visit of all loops until the running migration has ended.

`LoopPlanner` weighs a shard by its share of its loop's operations times that loop's measured utilization, so an expensive stage or large bodies count in full.

Migrations cannot balance three shards over four loops. The controller therefore divides the load by the loops that the brokers report: into two shards per loop in a
cluster of up to 8 brokers, and one per loop beyond, where more shards would add to each worker's connections. The initial three shards per broker stay.

At first that applied to any load. Six simulated brokers at 35% of their capacity then split 18 shards at once, which stalled them for 600 ms and balanced nothing that needed it.
Shards beyond the initial ones now need 4,000 sends/s each.

The first planner only moved shards, and counted a loop's followers and connections in their weights. With two shards on each loop it found no move, and left loops at 74, 62, 42 and 73% of a core.
It now also exchanges two shards. A restarted service has a cold cache of states, so a broker places its shards by their expected loads before the traffic arrives.

## Result

`freight.json` on three brokers of 4 cores, one run each. At 240,000 commits/s on an idle machine, the loops used 62, 65, 71 and 61%; 85, 63, 59 and 63%; and 64, 70, 65 and 72%.
Of the 33 migrations in six runs, 28 were in the first 5 s. The stall of one migration is not measured. Alone, the change [did not keep that machine from collapsing](steady-rate.md#below-the-overload).

The simulator migrates random shards as one of its faults. 500 seeds passed with the first planner, and 200 with the present one.
