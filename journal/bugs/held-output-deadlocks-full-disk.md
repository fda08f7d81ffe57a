# On a full disk, held outputs deferred the rest of their own commit

**Found by** a model tester.

**Symptom.** A commit with 30 outputs of 4 KB got `OUTCOME_UNKNOWN`. Of those, 17 were stored and never delivered, and the pipeline stopped.

**Cause.** The source divided the commit at 64 KiB. The first part used the queue's allowance, which only consumption returns, and its hold
prevented consumption until the rest was stored. Two sources with outputs for the same two queues blocked each other in the same way.

**Fix.** The destination knows the held bytes of each commit and queue. It never defers the rest of such a commit, and does not count them
against another source. They still count against later commits of their own source, or its whole backlog would enter the full disk.
During a deferral, a transfer ends with the first commit that it holds, so that no later commit is deferred with it.

**Second fix.** Two sources still blocked each other if each had two incomplete commits whose outputs shared a key. The first ones completed, but their
outputs were then behind held ones. A queue is now *blocked* once its deliveries have waited 500 ms for holds, and a shard's blocked queues may together
grow by a further 2 MiB. Waiting keys are the signal, because the held bytes are unknown for holds from before a failover or the full disk.

The first version waited 500 ms again for each hold, and completed two commits per second. The old expected failure did not show this bug at all: its
second commits were refused, correctly, before they were decided.

**Third fix.** Two shards with over 2 MiB of outputs for each other still stopped, although each stored output shrinks its source's outbox. Blocked queues may now also store
as many bytes of decided outputs as their shard's outbox has lost since the reserve became low. New commits get none of that credit. It grows by at most 512 KB/s,
the minimum drain rate, because a deleted row frees space only after compaction. That rate was not tested on real volumes.

**The third fix is incomplete.** A model tester gave each of two shards 40,000 outputs of 200 bytes for the other. They stopped at 15,025 and 17,023 until another queue was purged.
A stored message is charged 128 bytes and twice its key beyond its content, but the outbox's credit counts only content, so each exchanged message uses part of the 2 MiB.
In one of those runs, the free space fell from 13 MiB to under 0.5 MiB for 20 s.
`BlockedSmallOutputsTest.twoShardsExchange40000SmallOutputs` is expected to fail, without the space of the fourth fix.

**Rejected attempt.** A further credit of 128 bytes per outbox record passes that test. It was run on two brokers with one replica and tmpfs volumes of about 550 MiB, of which about 31 MiB were free.
Other files took whatever became free beyond 5 MiB more. Each cell is one run, with the least free space of either volume.

| Outputs in each outbox | Without the credit | With it |
|---|---|---|
| 40,000 of 200 bytes | Consumed in 90 s; 16.6 MiB | Consumed in 72 s; 19.4 MiB |
| About 160,000 of 20 bytes | Stopped; 17.0 MiB | Both queues delivered from 81 s on; 2.0 MiB |
| 240,000 of 20 bytes | Stopped; a WAL allocation met `ENOSPC`, but no broker exited | Not comparable: one volume started with 121 MiB |

The credit ends the deadlock, but nothing ties it to the space that is really free, and the minimum kept falling during the exchange. It was not kept.
The last row shows that the existing limits do not always prevent `ENOSPC` either. A safe credit must stop at a lower level of the reserve, which replicas do not report.

**Fourth fix.** Replicas now report such a level. While every voter has five sixteenths of its reserve, a shard's blocked queues store decided outputs at 512 KB/s, whatever its outbox holds.
That is up to 512 MiB with the default reserve, and leaves a sixteenth for followers that have missed entries. The frame has no spare bit that release 0.5.0 accepts, so a broker above that level reports a drain rate of
513 instead of 512 bytes per millisecond. A voter of 0.5.0 thus counts as below it. This was not run on real volumes.

**What remains.** Commits still block each other once that space is used too, and no fixed allowance can prevent it. Let shard X have the held outputs
A1 to An in one key, and Y have B1 to Bn, each with a further output for the other shard's key. Order within a key lets X deliver B1's output only
after An is complete, and Y deliver A1's only after Bn is. So one shard must store all n outputs before it can free any, however large they are.
Storing decided outputs without a limit [filled volumes beyond recovery](../full-disk.md). Nothing is lost, and the commits complete when space is freed.

A backlog of commits with outputs for a stopped and a consumed queue also uses the latter's allowances for its own source, until the former has space.

**Cost.** A queue can take one allowance and one transfer of held outputs per source, until the shard has 4 MiB of them, and then the rest of those commits.
During a deferral, each commit with several destinations takes its own round trip. Speed was not measured.

**Tests.** In `DeferredTransferTest`: `dividedCommitIsCompletedButTheNextOneIsDeferred` and `heldOutputsOfTwoSourcesDoNotDeferEachOther`.
For the second fix: `outputsBehindHeldOnesOfTwoSourcesDoNotDeferEachOther` and `newLeadersCompleteCommitsWhoseOutputsAreBehindHeldOnes`.
For the third: `outputsBehindHeldOnesExceedTheAllowanceOfBlockedQueues` and `BlockedQueueTest`, whose
`destinationsWithoutAnOutboxStoreTheOutputsBehindHeldOnes` is expected to fail. For the fourth: the two tests `*WhileTheirVotersHaveSpace`, and `BlockedOutputSpaceTest`.
