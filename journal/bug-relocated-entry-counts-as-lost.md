# One flipped bit in another shard's log record emptied an intact replica

**Found by** the simulator, with seed 8013431 on 98bf1572.

**Symptom.** Each of three brokers had one damaged log record, of different shards. One shard then had two empty replicas, and waited.

**Cause.** A checkpoint appends copies of old unapplied entries, and releases their first records. The replay can thus meet entry 67 before the copies of 66 and 67.
After any damage it skipped entry 67 as evidence of a loss, and only a new append cleared that.

**Fix.** `RecoveredShard` remembers the last skipped entry, and counts a loss only if the replayed log lacks it in the end.

**Wrong guess.** The damaged record was first taken to be one that lacked its predecessor, so that no shard claimed it. Fixing that left the seed failing.
That change was undone: a review showed that a record with a damaged shard ID could then fit a wrong shard, and hide an only replica's loss.

**Limit.** By the code, a damaged record that itself precedes the copy of its predecessor still counts as lost for all idle shards
(`claimsItsFirstEntryIfThePredecessorWasRelocated`, expected to fail).

**Test.** `RecoveredShardTest`
