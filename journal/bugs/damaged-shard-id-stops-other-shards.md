# Two flipped bits in a log record's shard ID stopped other shards

**Found by** a model tester, who damaged the write-ahead logs of two of three stopped brokers.

**Symptom.** One record on each of the two brokers, of different shards, had two flipped bits in its shard ID. After the start, 9 of 10 shards were
stopped, including the controller, and vouches failed. One flipped bit there, or two in a message's body, stopped no shard.

**Cause.** Only one flipped bit was corrected. `Recovery.onDamagedRecord` could not attribute the record, so every replica without a later entry counted as
empty. An idle shard then had two empty replicas of three. Two bits in a record's size or in a batch's header had the same effect.

**Fix.** The salvage corrects two bits within a batch's header, a record's size or the first 64 bytes of its payload. Trying the payload's 130,816 pairs would be too slow for
a large record. A CRC is linear, so it instead looks up each bit's effect on the checksum among those of the earlier bits. The record still counts as lost for its own shard.

**Limit.** Worse damage of those fields on two brokers still stops their idle shards. That is the safe outcome: the record may be any shard's last entry, and 32 checksum bits cannot
identify arbitrary damage. Other damage matches a pair once in 33,000 cases, and the record is then attributed only if it continues that shard's log.

**Cost.** A damaged record is decoded up to 1,041 times instead of 512. An intact log costs nothing more.

**Tests.** `DamagedWalTest.twoFlippedBitsInAShardIdOnTwoBrokersStopNoShard` and `BatchSalvageTest`.
`threeFlippedBitsInAShardIdOnTwoBrokersStopNoShard` and `flippedBitsInASizeAndAShardIdOnTwoBrokersStopNoShard` are expected to fail. In the latter, which a model tester found, all shards stop.
