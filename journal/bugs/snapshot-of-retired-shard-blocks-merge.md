# An unfinished snapshot of a retired shard blocked its absorber for 5 s

**Found by** the simulator: seed 42006251 on a2c8080b. A slow broker accepted a snapshot of a shard just as that was merged away, and the sender's replica was deleted.
The absorbing shard needed that broker for its quorum, and the broker refused its snapshot 46 times.

**Cause.** The unfinished snapshot had reserved the absorbed range until its timeout. `RetiredReplicas` removed only replicas with rows. The controller removes only
those that a heartbeat reports, and a broker reports no replica without rows once it knows that the shard is retired.

**Fix.** `RetiredReplicas` applies its rule to the range and range version of an unfinished snapshot too. The first version still used the list of replicas that omits such shards.
It passed the seed, and the scripted test showed the gap. There is no cost.

**Test.** `MissedMergeScenarioTest.unfinishedSnapshotOfARetiredShardDoesNotDelayTheMerge`.
