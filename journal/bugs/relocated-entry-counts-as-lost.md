# One flipped bit in another shard's log record emptied an intact replica

**Found by** the simulator, with seed 8013431 on 98bf1572.

**Symptom.** Each of three brokers had one damaged log record, of different shards. One shard then had two empty replicas, and waited.

**Cause.** A checkpoint appends copies of old unapplied entries, and releases their first records. The replay can thus meet entry 67 before the copies of 66 and 67.
After any damage it skipped entry 67 as evidence of a loss, and only a new append cleared that.

**Fix.** `RecoveredShard` remembers the last skipped entry, and counts a loss only if the replayed log lacks it in the end.

**Wrong guess.** The damaged record was first taken to be one that lacked its predecessor, so that no shard claimed it. Fixing that left the seed failing.
That change was undone: a review showed that a record with a damaged shard ID could then fit a wrong shard, and hide an only replica's loss.

**Test.** `RecoveredShardTest`

## The damaged record itself precedes the copy

**Found by** the simulator, with seed 9002803 on 0286bd78. Until then it was a limit known from the code.

**Symptom.** A broker's first start attributed a damaged record to shard 1. Its second start read the same record and emptied five replicas.
One of those shards had an empty replica on another broker, and never elected a leader.

**Cause.** The record held entry 18. Between the starts, entries 16 and 17 were relocated, so entry 18 no longer continued a log, and counted as lost for every idle shard.

**Fix.** The verdict on the other shards waits until the replay ends (`DamagedRecord`). They have lost nothing if a relocated copy has restored the record's predecessor,
by index and term, in the shard that it names. That is the evidence that the first start used. The undone change above required none. Only replicas still count every damaged record.

**Cost.** None for an intact log. With the fix, the seed's second start empties only shard 1, and the seed passes.

**Test.** `DamagedWalTest.damagedEntryBeforeTheCopyOfItsPredecessorEmptiesOnlyItsShard`. `RecoveredShardTest.claimsItsFirstEntryIfThePredecessorWasRelocated`
was expected to fail and demanded the claim before any copy; it now replays the copy first.
