# History checks of release 0.4

A model that wrote none of the product adapted the previous release's [history checker](../testing/history-checker/README.md), and ran it on each batch of changes.
The earlier version knew no backlog, feature of level 4, power loss, backup or upgrade, and lived outside the repository, where one adaptation was lost.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Checking the features | Their messages join the one history, so the checks of loss, order and visibility cover them too. A topic's message becomes one message per possible copy. | A separate check for each feature, which would miss their interactions |
| Backlogs | One recorded queue of 4,096 keys with 2,500 waiting messages, and a larger load that verifies itself | Recording the larger load, at 0.2 KB per event |
| Backups | The restored states select a prefix of each key's commits. The restored messages must be exactly the rest. | Comparing counts |
| Testing the checks | One corruption of a recorded history for each of the 48 checks | Histories written for each check, which would drift from the real events |

## Runs

Five brokers with TLS unless noted, on 6 to 12 cores that other work saturated, at load averages of 40 to 170. A broker's restart took up to 2 minutes,
so most runs have few faults, and their stalls are no measurements. Commits exclude `BulkLoad`'s, which are about as many again. Each run had splits, moves and drains.
A commit marked * had the checker's own commit on top.

| Commit | Seed | Faults | Saved sends | Commits | Result |
|---|---|---|---|---|---|
| 07fc10ee | 27800001 | 12: kills, partitions, a rollback. The earlier checker. | 79,286 | 170,369 | Only its unguarded HTTP resets failed, which now need `retry_url`. |
| 07fc10ee* | 27800002 | None | 29,980 | 46,566 | **108 delayed messages had another ID after the restore.** |
| 20a59a36* | 27800004 | 10: power losses, full and slow disks, demotions, partitions | 62,334 | 109,218 | Failed `recovery`: the drain took 113 s. |
| 20a59a36* | 27800005 | Four of five upgrades from ef950c09; 5 others | 25,017 | 53,114 | Failed `recovery`: one restart took 122 s. |
| 4f7bd116* | 27800006 | 11: starvation, power losses, pauses, links | 28,111 | 50,314 | Passed |
| 69138044* | 27800007 | The whole upgrade from ef950c09; 17 others | 39,915 | 71,335 | Failed `recovery`: the drain took 155 s. |
| 61836076 | 27800009 | Three of five upgrades from 73df2b89; 4 others | 41,804 | 68,345 | Failed `recovery`: the cluster was unhealthy for 210 s after one upgrade, and the drain was late. |
| 38080fc0 | 27800012 | 13: power losses, full and slow disks, demotion with a rollback | 41,079 | 64,411 | Passed |
| e528d125 | 27800017 | 10: starvation, a wipe, a rollback, demotion, partitions | 54,312 | 87,560 | Passed |
| 82795e42 | 27800018 | The whole upgrade from ef950c09; 35 others, with 10 power losses | 94,095 | 155,721 | Passed |
| 9b9f7faa | 27800019 | 14: kills, rollbacks, full disks, firewalls, starvation | 46,373 | 70,081 | Passed |
| af5aaf63 | 27800020 | All 33 types, once each | 125,559 | 187,492 | Passed |
| af5aaf63 | 27800021 | The whole upgrade from ef950c09; 16 others | 46,796 | 78,634 | Passed |
| fe34b480 | 27800023 | 7 in 90 s | 19,093 | 27,768 | Passed |

No run lost, duplicated or reordered a message. The four failures of `recovery` are its limits of 90 s. Those clusters kept committing, and in two of them the brokers reported each other unreachable
without a fault, so the lack of CPU time is the likely cause. The runs from 82795e42 on, at load averages of about 40 to 60, passed, but none ran on an idle machine. Seeds 27800004 and 27800006 exempted delayed messages from the check of restored IDs.

Four short runs of three brokers without faults recorded candidates for the test's history. The negative control `rollback_all` on 38080fc0 made shards stop with the documented message, and was ended early.

| `tiller chaos`, `freight-lag.json`, three brokers, on disk | Seed | Broker faults | Commits | Result |
|---|---|---|---|---|
| 61836076 | 27800011 | 3 power losses, 3 full disks, 3 kills, a split | 180,243 | Passed |
| 38080fc0, two cores per broker | 27800016 | 2 power losses, 3 each of full disks, slow disks, failed syncs and merges, 2 splits | 1,065,112 | Passed |
| af5aaf63 | 27800022 | 5 power losses, 5 full and 4 slow disks | 291,259 | Passed |

## Procedures, followed from the manual

| Procedure | Commit | Result |
|---|---|---|
| With TLS, S3 and 48,000 waiting messages: two of five disks lost, recovered in place and to new addresses; a restore to new addresses | 20a59a36* | Exact |
| 3,000 timers of 135 s through a split, cancellations, SIGKILL, a restore and a forced recovery; a purge of as many | 4f7bd116* | Exact, with the same IDs |
| 52,000 waiting messages, timers and a backup of 73df2b89, opened after SIGKILL | e528d125, af5aaf63 | Exact |
| A queue deleted and created again, and then used at once through another broker's HTTP API, 41 times | 4f7bd116* | Exact |
| Outputs to 600 queues, and to forbidden, missing and re-created ones; also on brokers of ef950c09 | 38080fc0 | Exact |
| 400 queues of 500 messages without workers, in 16 MiB of queue memory; then 100 were purged, expired, peeked or drained | 82795e42 | Exact |
| A deleted queue's shards beside a client of ef950c09 | 20a59a36* | No merge while it was connected, also through a rolling restart |
| A broker that runs for a tenth of the time | 4f7bd116* | It led 10 shards before, and none 15 s later. |
| The Helm chart's upgrade, backup job and restore job | 20a59a36* | They render and pass `helm lint`. The two jobs' commands work as plain processes. |

## Finds

| Find | State |
|---|---|
| A delayed message or timer got its ID when it became due, so a restored cluster delivered it with another, and a guard by ID failed. | Fixed in a78fd374 |
| After a restore, `SESSION_EXPIRED` named only a deletion or reset. A missing bucket printed a Java exception. | Changed in d951ee57 |
| A first, slow restore printed that the cluster "was already formed", because the command's own repeated request found its ID. | Changed in b8970ebd |
| A restart of all brokers forgets that a client of release 0.3 was connected, so shards merge without the 10 minutes' delay. | That client still served 14 queues. |

## Second series

Another model that wrote none of the product added token rotation, the SQS API, the Python and TypeScript clients, and CPU contention.
Those clients verify themselves, as `BulkLoad` does: recording them in the one history would have needed a protocol between three processes.
In a negative control (seed 30600006), Python skipped a message, TypeScript repeated an output, SQS retried without its invocation ID, and a rotation revoked the wrong secret. Each was reported.

### The four missed limits

The same builds, seeds and settings ran again, one at a time on eight cores. No idle machine was available: other work shared four of them, and the event loops waited two to three times as long as they ran.
A first attempt ran two at once. Their loops waited ten times as long as they ran, and it was ended after 150 s without a result.

| Seed | First run: longest recovery, drain | Second run | Other results of the second run |
|---|---|---|---|
| 27800004 | 45, **113** s | 45, 50 s | Passed |
| 27800005 | **122**, 69 s | 34, 27 s | 31 delayed messages had another ID after the restore, since this build precedes a78fd374. |
| 27800007 | 65, **155** s | 20, 9 s | The harness used a feature before the finalization had returned, was refused, and so failed four checks. It now waits. |
| 27800009 | **210**, **103** s | 45, 73 s | 34 such IDs, of messages stored while a broker still ran 73df2b89. One failure of `lease_expiry`: a commit 1.8 s late took effect, because its shard had no leader for 3 s without an injected fault. The guarantees allow that. |

No limit was missed again. In the runs below, the longest recovery took about 10 s while the loops waited 1.3 times as long as they ran, and up to 86 s at 4.5 times.
The cause was therefore most likely the lack of CPU time, although that wait was not measured in the first runs. The product does amplify it: starved brokers take each other for unreachable, and hold elections.

### Runs

Five brokers with TLS on eight cores, unless noted. Each run had backlogs, splits, backups and a restore. Further commits are those of the loads that verify themselves.
The last column is the loops' wait for a core, as a multiple of their running time.

| Commit | Seed | Load | Faults | Saved sends | Commits; further | Longest recovery, drain | Result | Wait |
|---|---|---|---|---|---|---|---|---|
| fe372fd2 | 30600001 | 40 s | None; three brokers | 4,863 | 7,469; 2,551 | | Passed | |
| ead1acb8 | 30600002 | 200 s | 11 contentions, 4 with another broker's power loss; three brokers with a core each | 22,176 | 32,538; 88,420 | 16, 4 s | Passed. Of the first seven targets, five gave up all leaderships within 8 s, one gave up 4 of 10, and one had none. | 2.6 |
| c174dd94 | 30600003 | 330 s | 9; five replicas on six brokers | 41,668 | 68,134; 103,774 | 86, 37 s | Passed | 4.5 |
| f38fcfaf | 30600004 | 360 s | The upgrade from ef950c09; 19 others | 40,012 | 64,766; 151,019 | 25, 10 s | Passed | 2.7 |
| bcef13fc, before its rebase | 30600007 | 240 s | 12 of disks and power; four brokers | 26,299 | 39,628; 157,241 | 28, 31 s | Passed | 1.9 |
| **90eb82f9** | 30600011 | 450 s | The upgrade from ef950c09; 16 others | 67,454 | 117,137; 279,872 | 30, 37 s | Passed | 2.3 |
| **90eb82f9** | 30600012 | 780 s | 25 types | 161,192 | 245,471; 543,912 | 55, 85 s | Failed `expectations` twice | 2.1 |
| **90eb82f9** | 30600013 | 330 s | 24; five replicas on six brokers | 66,763 | 100,502; 177,708 | 11, 7 s | Failed `expectations` once | 1.3 |
| **90eb82f9** | 30600014 | 300 s | 26, with the 8 remaining types | 59,455 | 87,635; 148,368 | 10, 14 s | Passed | 1.3 |

90eb82f9 has the release's broker and clients. Its four runs had 20 power losses, 205 new shards, 72 merged ones, 1,146 moves, 54 backups and 103 token rotations.
Seeds 30600003, 30600004, 30600007, 30600011 and 30600013 used segments of 2 MiB and a checkpoint every 2 or 3 s, so that segments were reused beside a backlog.

**No run lost, duplicated or reordered a message.** In the three failures of `expectations`, a producer's reset over HTTP got `CONFLICT` with a `retry_url`, because its ticket was stale, probably after a change of leader.
The audit log shows that none had an effect. The manual tells a client to repeat the request at that URL, but the harness did so only after status 428.
It now follows up to three such URLs, as in seed 30600014. The two failed seeds were not run again.

### Other checks as a user

On fe372fd2, or on the commit that added the mechanism.

| Subject | Steps | Result |
|---|---|---|
| Idle replication links | One of six idle brokers is paused, eight times | The others lost 1 connection between them, and 15 on ef950c09. |
| A damaged store on a full disk | Damaged table files under load, then a full disk for 15 s; three variants | Sends resumed 2 s later, and every message was delivered once. **The store was never reopened,** because a read always found the damage before a compaction. Only `ReopenedStoreTest` covers that. |
| The chart's stop hook | Its rendered command against a paused broker | It ended 9 s after the marker file appeared. No kubelet ran. |
| The console, in Chromium | A parked message behind 2,940 unkeyed ones; six widths; a reload during a purge; a sign-out | Correct |
| The repair delay | A broker is killed, and the controller changes its leader after 12 and 24 s | The first replica was replaced after 34 s. |
| The controller under load | Three kills of its leader during the creation of 33,505 queues | The longest gap was 0.9 s. |
| The gateway's reuse of lookups | 265 deletions and creations of a busy queue, and 274 changes of settings, each used at once on a random broker | No stale answer |
| Python's start gate | Handlers that compute, sleep or wait for each other, and a close while they are held back | No extra attempt. Beside three computing threads, 128 handlers that sleep for 1 s took 18 s, at a concurrency of 64 and with leases of 2 s. |
| Python's renewal process | TLS; a killed child; a parent that is paused, killed, forked or replaced by `exec` | No lease of a running worker expired. The others ended within 1.7 s, or 8.6 s after the pause. |
| `tiller chaos`, `freight-lag.json`, on f38fcfaf | Seed 30600005: segments of 4 MiB, a checkpoint every 2 s, 15 broker faults | Passed, with 394,336 commits |
