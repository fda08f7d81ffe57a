# After a forced recovery, messages stayed held for ever

**Found by** a model tester. A split queue wrote outputs with holds, was deleted, and merged. The absorbing shard then lost all disks.
In the recovered cluster, 35 of 40 messages of an intact queue were never delivered.

**Cause.** Only the absorbing shard's row says that it answers for a retired start key. The empty replacement had no such record, so it answered `WRONG_SHARD` to every query.

**Fix.** `HoldRepair` makes each shard that may be behind answer for its whole range. An answer also needs a position above the hold's. The watermarks bound that only until a merge
deletes them, and the fixed step of 2^32 is too small once an earlier recovery has used it. In that case the recovery reads the holds themselves.

Removing the holds from the messages would have worked too, but a recovery in place could then keep no shard.

**Cost.** If a shard has no replica and the cluster has ever merged shards, the plan reads all messages once more, also in place.

**Test.** `QueueEffectsTest.emptyShardAnswersTheHoldsOfTheShardsThatItHadAbsorbed`.
