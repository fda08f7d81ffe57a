# A split during a merge stranded a retired shard

**Found by** a model tester, who split a shard that the controller had chosen for a merge. Its successor stayed retired and was never absorbed. No barrier could complete, so
no queue could be deleted until the controller's leader changed, while the status was healthy.

**Cause.** A run of retiring shards is absorbed once all have decided, and each decision looked only at its own run. The successor decided first. The split's
child then divided the run, so the last decision no longer saw the successor.

**Fix.** After each decision, the controller does what a new leader does: it sends every request that the records call for. A set of shard IDs keeps it from sending one twice.

**Rejected.** Refusing splits of chosen shards. A command that left before the choice would still arrive.

**Cost.** Each decision reads all shard records once.

**Test.** `ShardMergeTest.splitInsideARunLeavesNoRetiredShardBehind`.
