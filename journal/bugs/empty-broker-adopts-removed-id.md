# An empty broker adopted a removed ID

**Found by** a model tester. An empty broker started at a removed broker's address, and reached only a partitioned seed. After the partition it exited at every start.

**Cause.** Without the controller, a broker takes its ID from a peer's cache, because shards may wait for its answer. That ID was saved permanently.

**Fix.** An ID that the cache lists as drained is not adopted, since no shard waits for it. If the cache predates the drain, the broker exits once:
when an ID that the controller never confirmed is removed and the broker has no shard data, it discards the ID, and its next start joins as a new broker.
The exit remains because running replicas cannot change their broker ID.

**Test.** `OutdatedBrokerIdTest`
