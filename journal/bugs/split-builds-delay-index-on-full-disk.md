# A split built its delay index at full speed on a full disk

**Found by** a model developer who read the code after [due messages had used up a reserve](due-messages-fill-the-reserve.md). It was shown in a unit test, not on real brokers.

**Cause.** `DelayIndexRepair` wrote an index row for each delayed message of the new part, whatever the disk's state. The rows that the other part deletes keep their space until a compaction.

**Fix.** On a full disk, the build takes one page per step at the shard's drain rate, which gives compactions time. It never stops, since no message of the part becomes due before its end.
It does not share `DelayPacer`'s deadline, because two builds would then keep the shard's other queues waiting. Deleting the old rows has no rate limit.

**Cost.** After a split on a full disk, the new part's due messages wait for the build: at the lowest drain rate, a second per 6,000 delayed messages with keys of 36 bytes.
Pacing is no bound: an index that is larger than the free space still needs the compaction of the old one.

**Test.** `DelayOnFullDiskTest.splitBuildsTheDelayIndexAtTheDrainRate`.
