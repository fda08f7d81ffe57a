# A stale peer confirmed a restored only replica of a moved queue shard

**Found by** a model tester of [the first fix](restored-only-replica.md), on real processes.

**Symptom.** With `--replicas 1`, broker 1 held the controller and was copied. While broker 2 was down, broker 3 joined and received a queue shard.
Broker 1 was restored while broker 3 was down, and broker 2 confirmed it. Brokers 1 and 3 then delivered from separate copies of the shard.

**Cause.** Only a move of the controller [waited for the oldest other broker](stale-peer-confirms-controller.md) to save its targets.

**Fix.** Every shard whose only voter is also the controller's only voter waits likewise.

**Not chosen.** The wait for shards on other brokers: after a restore, such a broker asks the controller's broker, which knows the targets.

**Cost.** Those moves wait while the oldest other broker is down and has not reported the targets as saved. The shard serves meanwhile, and the status names the broker.

**Tests.** In `OnlyReplicaRestoreScenarioTest`: `stalePeerConfirmsNoRestoredOnlyReplicaOfAMovedQueueShard` and
`queueShardLeavesTheOnlyControllerReplicaOnceTheOldestPeerHasSavedTheTarget`.
