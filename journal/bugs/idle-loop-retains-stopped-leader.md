# An idle loop kept a stopped leader in memory

**Symptom.** `OutageFloodTest` found requests still reachable in three of eight runs on a loaded machine.

**Cause.** A heap dump showed the path: `FlowScheduler` lists a bucket from its first charge until the next round, and light traffic starts no round.
The bucket's pressure source refers to the shard's row store, and so to the whole leader.

**Fix.** Closing a shard's flows starts a round. Removing its buckets from the list was rejected, since the shard no longer knows those of idle queues.
