# A drain waited for disk space without saying so

**Found by** a model tester.

**Symptom.** One of four brokers was drained, and its shards fitted on no other. The command waited, and the status called everything healthy.

**Cause.** The planner skips a broker with less than twice a shard's size free. That depends on the shard, so it was not among the broker's reported refusals, and the shard still had all its replicas.

**Fix.** The status names the first such shard as a fault of the draining broker, by the planner's own rule. `tiller broker drain` shows the broker's faults in its progress line. The drain continues once there is space.

**Cost.** None while no broker drains.

**Test.** `BrokerFaultTest.namesADrainWhoseShardsFitNowhereUntilSpaceIsFreed`
