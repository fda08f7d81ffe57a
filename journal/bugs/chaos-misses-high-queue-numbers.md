# The fault `corrupt-shards` missed the log records of queues with high numbers

**Found by** a model tester, who read the code.

**Cause.** It recognized a row in the log by a queue number up to 32,767. Each controller leader but the first starts its numbers at the clock.

**Fix.** It also accepted the IDs of the existing queues. It now [selects records by their shard ID](chaos-damages-one-shard-twice.md).

**Test.** `WalSegmentsTest`.
