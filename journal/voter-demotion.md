# Demoting a silent voter

## Problem

With one of three brokers dead, a restart of a second stopped its shards until the first returned or an operator vouched. No rule can avoid that after
the restart. If B and C committed an entry and B was rolled back, A and B have the same states as after a plain restart of B. So C must leave the quorum before.

## Design

The leader moves between three memberships, one committed entry at a time. C stays in `voters`, so the controller and the routes see no change.

| Membership | Quorum |
|---|---|
| Full | Two verified voters, or all three |
| Joint | One of Full that is also one of Pair |
| Pair | A and B, verified or not |

| Rejected rule | Failure |
|---|---|
| Demote in one entry | A appends Pair. B and C commit elsewhere. B is rolled back, and A and B overwrite that commit. |
| Promote in one entry | B and C commit the promotion and more. B is rolled back, and forms a Pair with A. |
| B and C are also a quorum in Pair | They commit, and B is rolled back, as above. |
| An empty voter always counts in Pair | It may be a former member with a stale tombstone, beside a disk that was rolled back into an old Pair. This is reasoning: the model has no tombstones, and 6,000 seeds of the Raft simulation did not find it. |
| An empty voter never counts in Pair | Replacing A's disk would stop the shard for good. It counts beside a verified voter, or when C is present too. |
| Promote C once it has caught up | The shard would need both A and B throughout a snapshot. A and B can commit both entries alone. |
| Promote a learner during a demotion | Not modelled. The leader returns to Full first, unless the learner [replaces C](bugs/restart-during-replacement.md). |

## When to demote

One choice is to demote only a process that is known to be dead, as by a refused connection. That costs nothing, since it returns unverified anyway.
The other is to demote after silence, which also covers a host without power, but may hit a voter that is only cut off.

The table has the time to save a message after the second fault, in the simulator with three brokers, over ten seeds. The first fault began 15 s earlier.
The first choice was not built. Its column is this code with demotion on for the killed process and off for the other rows.

| First fault, of C | Second fault, of the leader A | Only if known dead | After silence |
|---|---|---|---|
| Killed, for 45 s | Restart of 3 s | 3.1-3.5 s | 3.1-3.5 s |
| Power loss, for 45 s | The same | 30.1-30.4 s | 3.2-3.5 s |
| Cut off, for 45 s | The same | 30.1-30.2 s | 3.1-3.4 s |
| Cut off, for 15 s | Cut off for 30 s, at the instant of C's return | 0.9-1.6 s | **30.0-30.4 s** |
| The same | The same, 0.3 s later | 1.0-1.7 s | 1.0-1.5 s |
| The same | The same, 1 s or 2 s later | 1.0-1.7 s | 1.0-1.6 s |

Silence was chosen. It loses only if the second fault starts before C is promoted and outlasts C's absence, and it wins for every restart during a silent
failure. The first version demoted after 6 s of silence in one term. A model tester found two defects:

| Defect | Remedy |
|---|---|
| The delay restarted with each leader and in a split's children, so three shards waited 14 s after a failure under load. | Silence is timed per broker. A new leader waits only the 2 s in which a voter without a link to it sends a pre-vote. |
| Pauses of 8 s that passed from one broker to the next stopped sends for 16 s, as in the table's fourth row. | A silent broker is demoted after 12 s, which the first remedy leaves room for. One that refuses connections would return unverified anyway, and is demoted after 6 s. |

Consecutive pauses of over 12 s still stop a shard for as long as the second lasts. Taking a closed connection for an exit failed: a resumed broker reads its peers' timeouts as closes, and demoted the next one after 6 s.

A voter that lacks only its link to the leader would be demoted for as long as that lasts, although it forms a quorum with the other follower. That follower
therefore reports its pre-votes to the leader. A voter with an incomplete log sends none, and is still demoted.

## A wrong guess

At first only a serving leader took steps, as for other changes of members. In seed 7000170, a stalled read kept a leader from serving, so it did not
promote a voter that had been answering for 2 s. The partition that followed stopped the shard.

## Checks

`testing/model/voter_demotion.pml`, `DemotionTest` and `DemotionScenarioTest`. `RaftSimulationTest` passed 60,000 seeds with demotions, in which 26,913 disks
were rolled back, erased or duplicated during one. It and `DemotionTest` both fail for each of the first three rejected rules. Every third seed of the simulator demotes after 0.4 s.
It fails a seed in which a healthy, connected voter stays demoted for 3 s.
It passed 2,000 fresh seeds with 3,547 demotions, and caught the planted bug `demoted-voter-completes-pair` in 2 of 458.

On three processes of a loaded machine, one was killed or paused, and a second was restarted 15 s later. In three runs, a send to 100 keys was saved 1.6 to 2.2 s after that start.
`tiller scenario dead-voter` repeats that under load. In one run on 18 cores of its own, the second broker was ready 3.2 s after its kill beside a paused broker, and 2.8 s beside a killed one. No client saw an error.
The longest stall was 4.4 s. On cores that were oversubscribed eight times it also resumed unaided, but stalled for 26 s.
