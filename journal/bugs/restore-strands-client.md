# After a restore from before a split, a running client could not reach the split's keys

**Found by** a model, from the code. It was reproduced in the simulator.

**Symptom.** All disks were restored from copies that preceded a split. Until a Java client that knew the split was restarted, its requests for
the upper part got `UNAVAILABLE`.

**Cause.** A routing table merges views without versions, because ranges only shrink. It therefore kept the lost shard. The restored
controller also gives that shard's ID to the child of its next split, at any key.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Trust a view that lacks the shard for some seconds | A broker that is cut off has such a view too. The table would go backwards without any restore. |
| Version the views | A restored version cannot be told from a stale one, and later repeats. |
| Reset the table on a proof | Chosen. It needs no new message. |

**Fix.** There are two proofs. A view pairs a known ID or start key differently, or a shard commits a request for a key that a split took from it.
The client sends that request when a view lacks a known split. Subscriptions then start again, and an anonymous producer's keys keep their
sessions, so their order is kept. A read that spans shards during the reset gets `UNAVAILABLE`, since it could count a shard twice.

**What remains.** Brokers' own tables are not reset, so nothing repairs copies that disagree about a split.

**Cost.** A stale broker's view causes one more refresh, and one refused request for each shard whose split it lacks. An anonymous producer
finds a session in a tree instead of a hash table.

**Test.** `LostSplitScenarioTest`.
