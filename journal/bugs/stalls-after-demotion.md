# Stalls after the changes to demotion and elections

Three of at least 26,000 fresh seeds failed, none with a wrong answer: 15,000 from 28000001 on ce97dcf8, and 11,000 from 29000001 on adf752cc.
Three earlier seeds were also unexplained. Each was replayed on its own commit, and its trace was filtered to one shard.

## Bugs in the broker

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 29003757 on adf752cc | Five replicas had no working leader for 3 s | Two voters needed a snapshot, which the damaged leader could not read. It stepped down for an intact voter, but nobody campaigned for 1.1 s. It then won again, three times, because equal logs are ordered by ID. | It sends `TimeoutNow` to that voter, and does not campaign for 2 s. |
| 27004671 on 61836076, 30000225 on fe372fd2 | A shard did not answer for 10 s after its leader was cut off | One follower lacked the leader's last entry. The other had checkpointed and released it in the 0.3 s before it detected the failure, so it had to send a snapshot, on which the quorum depended. | A follower retains what was committed in the election timeout before its last leader contact. |
| 30040249 on c174dd94 | The controller's five replicas had no leader for 3 s, although three were healthy | For its first second, a leader takes every follower to be active. It removed a healthy voter on the strength of two that had never answered. | A removal counts only the followers that have flushed an entry of the term. |

`SuccessionTest` or `VoterReplacementTest` fails without each fix. The seeds cannot confirm them, since a fix changes the run before the stall.

The second bug needs a `wal-retention-ms` below the time to detect a failure. These seeds drew 300 ms, and the default is 5 s, so the fix retains nothing more with default settings.
Sending the followers the leader's lowest match index would also cover a voter that lags by more than a second, but needs a new field in every append request.

**A wrong guess.** Seed 27004671 was first blamed on its move: the successor was the new replica, so its log seemed to begin too late. Its snapshot in fact ended
at least 15 entries before the missing one. That cause was possible nonetheless, since the learner was promoted 0.1 s after its snapshot and a deferred voter can be further behind.
A learner is therefore promoted only once every voter that does not lag has reached its snapshot.

## Errors in the simulator

A lasting fault requires progress, so it must be the only fault. Four times it began during a demotion, when a shard [needs both other voters](../voter-demotion.md).
These seeds demote after 0.4 s.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 28008072 on ce97dcf8 | The controller did not answer for 60 s | The simulator waits for all promotions, but read the leader's uncommitted membership. It cut the leader off 8 ms after that entry was appended, and no follower had it. | The promotion must be committed, within the same 3 s. |
| 28009824 on ce97dcf8 | A paused broker was not drained | A repeated frame of a fault that had ended was delayed by 1.3 s, and filled its link's buffer of 2,000 bytes. The leader began to demote the silent voter 6 ms before it was paused for good. | A lasting fault waits for delayed frames. |
| 30006303 and 30006984 on fe372fd2 | A shard did not answer for 10 s | A response arrived late at a leader that received nothing else, so it demoted the other follower. | The same. |
| 27300237 on 47166737 | A healthy voter stayed demoted | It refused connections, and with an incomplete log it sent no pre-vote. | 4a955ef0 had corrected the check. The seed passes with that change alone. |

In seed 30045713 on c174dd94, three of five voters were healthy, but one of them had the uncommitted promotion of a sixth, and so needed four. The monitor excludes
uncommitted memberships, but the status of a replica without a leader shows the applied one. It now also has the latest number of voters. Uncommitted removals still count as stalls, so seed 30040249 still fails on that commit.

In seed 30050343 on c174dd94, the monitor counted a broker that refused connections as connected, while the third voter was rightly waiting for its snapshot.

Seed 27101202 ended in the same state as 27300237, on a build that no longer exists.

The two remaining voters of seed 28009824 were both verified, so letting them elect a leader looks safe. It is not: the absent leader may have appended the next step, and would form
a pair with a disk that is rolled back later. The model's `PAIR_OR_FULL_QUORUM` shows such a loss.

## Seeds with a lasting fault each

Four of the first five failures followed a lasting fault, which only one seed in five has. A temporary build gave every seed one and skipped the final drain.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 30310862 | A queue limited to 20 deliveries/s made 31 in 0.7 s | Two brokers stopped gracefully at once, and passed a leadership back and forth every 20 ms. Each new leader had a permit at once. | A handover drops a target that returns the leadership, and ends when none is left (`GracefulStopTest`). A leader's first permit takes one interval (`DeliveryRateTest`). |
| 30331865 on a5497ffe | No commit for 3 s after a leader was cut off | The only other voter lagged by 104 entries. The link to it carried about 55 KB/s, most of it for shards that were available. | Open |
| 30332459 on a5497ffe | The same | That voter lagged by 84 entries, beyond the retained log. Its snapshot took 4 s, with two chunks of 256 bytes per round trip of 120 ms. | Open |

A commit needs a second copy of the whole log, so such a stall grows with the lag, and no fixed bound holds. A lasting partition allows it 60 s, but the monitor's 3 s apply too, and were not relaxed.
Giving an unavailable shard priority on its link would shorten the first case, and was not built. Only [slowing a shard to its slowest voter](../snapshots.md#a-replica-that-is-slower-than-its-shard) would bound the lag.
`CatchUpScenarioTest` has a test that is expected to fail.

## Seeds on the release's code

These ran on 90eb82f9, after which the broker did not change.

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 31050304 | No leader for 3 s | A slow broker won the votes, but did not flush its term in time. It skipped its own next election, but campaigned against a candidate with a shorter log, and won the votes again by its ID. | Fixed in 0.5.0: a candidate that times out before its term is durable starts no campaign for two election timeouts. `ElectionTest.candidateThatCannotFlushItsTermDoesNotCampaignAgainstAShorterLog` |

## An older failure

On commit 6cd56d58, a request of seed 10021097 never completed, the only failure among the seeds 10000001 to 10040000. A replay shows an error of the simulator.
Its random operator drained broker 1 at 11.2 s, the stale-leader fault drained broker 3 at 13.3 s, and the fault's drain of broker 4 then got `CONFLICT` for 120 s, because it would
have left two brokers for three replicas. Commit 21698488 makes that fault wait for the operator's requests.
