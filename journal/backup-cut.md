# A consistent cut for backups

## Problem

A commit's acknowledgement and its outputs are in different shards. Copies taken at different moments lose or repeat outputs. `docs/internals/backup-cut.md` has the rules.

## Options

| Option | Result |
|---|---|
| Pause commits and drain the outboxes | Not built. One slow shard would stall all queues. |
| Markers on every channel (Chandy and Lamport) | Not built. Any two shards can have a channel, and transfers are retried and rerouted. |
| A Lamport clock on every message between shards | Chosen. Spin finds no violation in 13.1 million states with one failover, and finds one without each of six rules. |

| Detail | Option | Result |
|---|---|---|
| The log's record | An empty entry before the batch | Rejected. It can commit without the batch, and the next leader then cuts the same number again at another state. |
| | A marker in the batch that stores the number | Chosen. Raft has already advanced, so the replica checkpoints the index before it. |
| The acknowledgement's number | That of the request's arrival | Wrong: a transfer can wait for a read while the cut passes. One wrapper of the call stamps every response. |
| Held entries | Applying them, as a checkpoint does | Wrong: they stay compactable, and the deferred replica's cut lacks rows. The model does not cover this; `ReplicaCutTest` does. |
| The number | A counter | A forced recovery can lose its last value, and shards ignore a number that they have. It is now at least the wall clock. |

Raising the number requests no commit. A number that is sent but lost in a failover only makes its receivers cut early.

## Cost

Until the first backup, transfers and log entries are unchanged. After it, a transfer has 8 more bytes, and its response and each batch's shard row at most 9 more.
A cut costs each replica one checkpoint, and its leader the compaction of the entries that it held.

## The simulator

A quarter of the seeds take backups under their faults, and restore up to two. In seeds 1 to 500, 515 backups completed and 215 were restored without a wrong state.
Three planted bugs were caught within 120 seeds: no number on transfers, none on responses, and entries that stay held.
Later the second survived 480 seeds, because all shards cut within one round trip. Most backup seeds now delay the cut's request to 60% of the shards by 200 ms.
With a backup in every seed, that bug then failed 19 of 60.

## The IDs of delayed messages

A model tester found that 108 of 7,278 restored messages had other IDs than in the old cluster, all of them delayed. They got their IDs when they became due, which was after the cut.
They now get them when they are stored. A message in an outbox at the cut still gets a new ID: assigning it at the source would add about 25 bytes to every output of the main job.
