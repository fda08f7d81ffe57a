# A restored only replica served a shard that had moved away

**Found by** a model, with a scenario in the simulator.

**Symptom.** With `--replicas 1`, a broker was restored to before its shard moved, and started while the others were unreachable. It confirmed sends, which were
deleted with its replica once it reached the controller.

**Cause.** A queue shard's only voter trusted its disk. The copy equals the disk after an ordinary restart, so only another broker can tell them apart.

**Fix.** The wait of [the controller's only replica](restored-sole-controller.md) applies to every only replica.
Each peer answers with the latest committed membership with another voter that it knows for each shard. A replica with an older one does not resume.

**Not chosen.** Asking only the controller, so that other dead brokers delay nothing: it can be on the restored disk, or not yet know that a move has ended.

**Cost.** With `--replicas 1` and several brokers, the shards of a broker that restarts while another is down wait until that one is started or removed, or for a vouch.
Two fields in the request for a broker's replicas and its answer. No stored format changes.

**What remains.** A copy from before any other broker joined has nobody to ask. As for the controller, no fix exists: it equals the disk of a cluster that never grew, which must serve
(`copyOfTheOnlyBrokerLosesNoSendAfterItsShardHasMoved`, expected to fail). A peer of an earlier build reports no memberships, so its answer confirms every queue shard.

**Tests.** In `RecoveryLimitScenarioTest`: `restoredOnlyReplicaOfAMovedShardLosesNoLaterSend` and `onlyReplicaOfAQueueShardWaitsForAStoppedBrokerAfterARestart`.
Also `SplitAndMoveTest.childOfASplitThatASuspendedSoleVoterReplaysWaitsToo`.
