# The planner's thread, and the repair delay

## Problem

The planner ran twice a second on a loop with queue shards. On synthetic metadata, one round took 5 ms of CPU time for 601 shards, 47 ms for
20,000, and 357 ms for those with a failed zone. A new leader of the controller also started every 30 s repair delay again, so elections
less than 30 s apart prevented all repairs.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where does the planner run? | On a thread of its own, from an immutable view. The loop still builds the view, in time linear in the shards. | A loop for the controller's shard alone: heartbeats and catalog requests would still wait. |
| What if the cluster changes meanwhile? | An action is dropped if its shard's record or any broker's has changed. The next round plans it again. | Planning again at once could starve in a busy cluster. |
| How does a new leader learn of a downtime? | The cluster's record has each duration, in tenths of the delay. | A start time would depend on two wall clocks. |

A new leader still waits one broker timeout before it uses an inherited duration, since the broker may have returned.

Rounds keep a fixed rate, and one is skipped while the planner is busy.

**A fragile test.** When the plan arrived one task later, `placementSettlesUnderStrongNoise` counted six actions instead of at most four. We guessed that the
rounds' phase had shifted, but a fixed rate did not help. The cause is the order of its random draws: over six seeds and 48 clusters, the old code had 59 actions
and failed for two seeds, and the new code had 57 and failed for two. The fake cluster now delivers a plan at once, which keeps the test's draws.
