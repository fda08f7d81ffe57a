# Seeds and planted bugs for the fixes of release 0.5.0

The fixes changed elections, demotions, the restart rule and merges. Fresh seeds ran in blocks of 2,000, each on the newest commit, and no failure was repeated until it passed.

| Seeds | Commit | Failures |
|---|---|---|
| 41000001 to 41004000 | 886aaebe, b4ad1a44 | None |
| 41004001 to 41006000 | 0086d9a4 | 41005419: one follower is cut off while the other is 270 entries behind. The trace shows it catching up, but the leader commits nothing for over 3 s. |
| 41006001 to 41008000 | d45f78c2 | 41007518: the same report, with a follower 1,090 entries behind. It was not traced. |
| 41008001 to 41012000 | 26836db1, e410f918 | None |
| 41012001 to 41014000 | e78615a6 | 41013655: [two empty voters](bugs/missed-part-of-retired-shard.md) |
| 41014001 to 41020000 | ec937e25 | None |

Only the last 10,000 have the fault that disturbs a merge. Seed 7100456 failed on an unpublished commit: the controller's leader had stalled reads while two of its five voters needed older entries. [A later fix](bugs/leader-waits-for-stalled-log-read.md) covers that case.

Four more seeds failed on a2c8080b:

| Seed | Cause |
|---|---|
| 42006251 | [A snapshot of a retired shard](bugs/snapshot-of-retired-shard-blocks-merge.md) |
| 42006841 | The known wait for a lagging replica. A lasting partition cut off one follower while the other was 170 entries behind. With a send delay of 60 ms and at most 1 KiB in flight, it caught up steadily at about 30 entries per second. The check for stalls allows 3 s, and was not changed. |
| 42007984 | [A drain that crossed a backup's cut](bugs/merge-drain-crosses-backup-cut.md) |
| 42011663 | [A leader with a stalled log read](bugs/leader-waits-for-stalled-log-read.md) |

## Gaps

- The simulator missed two halts of leaders that a model tester found, probably because no seed fills the budget for a topic's copies.
- Four planted merge bugs ran only on the tree just before 88607bed.
- `former-member-counts-as-unverified` includes `former-member-supports-stale-leader` and fails on the same seed, so its own change may go undetected.
- `unverified-replica-votes` and `transfer-lacks-cut-number` are first caught by checks of progress. Neither failure was traced to its planted bug.

## Tests on a loaded machine

At a load average of 260 on 32 cores, 18 system tests of 584ce678 failed, mostly with timeouts of 8 s. The brokers' logs were not kept.

## Later campaigns

The seeds 42000001 to 42020000 ran on a2c8080b. Seed 42007984 found an output that a restored backup held twice, and 42006251 and 42011663 found stalls. All three are fixed. Seed 42006841 waits for a lagging follower.

The seeds 44000001 to 44020000 ran on commits from e69d2338 to bb7e207e. None gave a wrong answer.

| Seed, commit | Failure | State |
|---|---|---|
| 44002563, 28f853cc | A fault counted a removed broker. | An [error of the simulator](bugs/simulated-drain-counts-removed-broker.md) |
| 44007637, 28f853cc | A shard waited 7.4 s for a lagging voter, whose entries a congested link dropped. | The [drops](bugs/congested-link-drops-catch-up.md) are fixed. The wait for a lagging voter is open. |
| 44013297, 17658bf9 | A replaced disk crashed before it had its origin, missed a merge, and later counted as empty. | [Fixed](bugs/missed-part-of-retired-shard.md) in 0.5.1 |
| 44014094, 17658bf9 | A new leader waited 4 s for the catalog. Its connection to a relaying broker was probably held by an earlier fault. | [Fixed](bugs/new-leader-waits-for-catalog.md) in 0.5.1 |

The commits 17658bf9 and bb7e207e exempted the second and the fourth case from the check for stalls. Both were reverted, because those shards really served nothing.
The last 8,000 seeds ran with one or both exemptions, so they may hide more such waits.

## Release 0.5.1

The seeds 45000001 to 45024000 ran on commits from a02f8dc9 to 8c939f83, all after the changes to elections and to the replacement of a demoted voter. The last 16,000 also had the report of a voter's silence.
Only 45007509 failed, from [an error of the simulator](bugs/simulated-connect-passes-isolation.md). Outside that range, 46560264 met the wait for a lagging voter, as it does on 0.5.0.

## Release 0.5.2

Seed 47023975 failed on f02d48da: a shard committed nothing, because [a retired replica that had missed a split](bugs/retired-replica-waits-for-controller.md) blocked its snapshot while the controller had no leader.
The bug is open, and release 0.5.1 has it too. The seed still fails, so it is not in `failed-seeds.csv`. The check for stalls was not changed.

That was the only failure among the seeds 47000001 to 47024000, which ran on commits from b70990d2 to f02d48da. The seeds 47024001 to 47044000 passed on 8b6f7d2e, after the last change to the code.
All 53 planted bugs were caught on cef7f1cc, which precedes the changes for slow reads and for a waiting sweep of timers.

## The record of clients on 8b6f7d2e

A model tester, which had written none of the code, recorded 597,200 HTTP and SQS requests to five brokers in three runs. They had 70 faults of brokers, 46 of workers, 52,021 late copies and six restores. Its 69 kinds of check found no violation, and each failed on a falsified record.
The checks name 57 of the 206 documented promises, many only in part. They omit security, the Python, TypeScript and Spring clients, the command line and recovery. Power losses and full disks were injected through a library.
Two upgrades from 33602f05 under load, with ten power losses, and 133,955 Java sends under 14 faults had no violation either.
