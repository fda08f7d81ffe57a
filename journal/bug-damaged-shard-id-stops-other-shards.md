# Two flipped bits in a log record's shard ID stop other shards

This bug is open.

**Found by** a model tester, who damaged the write-ahead logs of two of three stopped brokers.

**Symptom.** One record on each of the two brokers, of different shards, had two flipped bits in its shard ID. After the start, 9 of 10 shards were
stopped, including the controller, and vouches failed. One flipped bit there, or two in a message's body, stopped no shard.

**Cause.** Only one flipped bit is corrected. `Recovery.onDamagedRecord` cannot attribute the record, so every replica without a later entry counts as
empty. An idle shard then has two empty replicas of three.

**Fix.** None was attempted.

**Test.** `DamagedWalTest.twoFlippedBitsInAShardIdOnTwoBrokersStopNoShard` is expected to fail: an idle shard without damage gets no leader.
`oneFlippedBitInAShardIdOnTwoBrokersStopsNoShard` passes.
