# Balancing moved shards onto a broker that had started without its volume

**Found by** the `operator` tester, a model. With one replica, a broker ran on an empty directory after a failed mount. Balancing moved a healthy shard there, and the
shard's messages were unreachable once the volume was mounted. With three replicas, two such brokers could receive one shard.

**Cause.** The controller knew that the broker lacked the data of a waiting shard, but saw it only as an idle target.

**Fix.** `MoveTargets` names the brokers that must receive no replica. The planner chooses none of them and cancels moves to them, and `move-replica` is refused.

**Limit.** A broker for which no shard waits cannot be told from one with a replaced disk, and is refilled. Running moves have
[their own entry](sole-replica-on-missing-volume.md).

**Cost.** A broker whose only replica of a shard is lost for good receives no further replicas.

**Test.** `MoveTargetScenarioTest.brokerWithoutItsVolumeReceivesNoReplica`.
