# Balancing moved working shards onto a full disk

**Found by** the `operator` tester, a model. A full broker's shards refuse sends, so it had the least load and attracted further shards, which then refused sends too.

**Cause.** Heartbeats reported the raw free space, of which a full broker still has its whole reserve.

**Fix.** Heartbeats report the space above the reserve. `MoveTargets` treats a broker without any as unable to receive replicas.

**Cost.** A repair or drain waits while every possible target is full.

**Test.** `MoveTargetScenarioTest.brokerWithAFullDiskReceivesNoReplica`.
