# A merge ended a deleted queue's commit answers within the promised minute

**Found by** a model tester. A commit was repeated 44 s after its queue's deletion, and got `OUTCOME_UNKNOWN`.

**Cause.** A shard merged once it was empty at two polls that were 30 s apart, and the absorbing shard cannot answer for its leases.

**Fix.** The default of `merge-delay-ms` is now a minute. The controller still polls every 30 s, and counts the successive polls that found a shard empty.

**Cost.** Merges start 30 s later.

**What remains.** The absorbing shard keeps one lowest key and one highest token for all its merges. A queue that it serves above that key therefore loses the answers for its earlier leases
as soon as it is deleted, if any other shard has merged since their grant. The answer is `OUTCOME_UNKNOWN`, never a wrong one. The handle's signature cannot decide it, because a part shares
its parent's secret and earlier leaders. An exact answer needs a row for each absorbed range. That was not built.

**Tests.** `ShardMergeTest.noShardRetiresWithinAMinuteOfItsQueuesDeletion`. `MergeScenarioTest.commitKeepsItsAnswerAfterTheMergeOfAnotherQueuesShard` is expected to fail.
