# Flipped bits in one block of each replica stopped the cluster

**Found by** the `known` tester, a model. The simulator had shown the stall before, and had then been changed to avoid it.

**Symptom.** Three short queues in three shards, and one flipped bit on each broker, each in another shard's message. All 10 shards
stopped for good, the controller too, although every message had two intact copies. The status showed three brokers up and no reason.

**Cause.** The unit of damage is a block of 4 KiB with the key ranges around its rows, and replicas with equal rows cut about equal
blocks. The repair needed one replica that could read each range. The status had no field for damage.

## Fix

A replica that cannot read the first requested row takes the block's location from RocksDB's error, and inverts each of its bits until
the checksum matches. It reads the page from links to its store's files, with a corrected copy of that table file. The leader stores such
a page once two voters have sent the same one. The store's own files never change.

For worse damage, each replica sends the bytes around its block to the leader, whose next request carries all of them. A replica finds the most similar bytes there for each of its values,
and tries the combinations of up to 14 differences until its own checksum matches, first those from the bytewise majority of the copies. Two must still agree. Whole blocks cannot be compared, since their sequence numbers and boundaries differ.

The status names each damaged replica, and a shard whose leader is damaged counts as waiting.

| Not chosen | Why |
|---|---|
| Reading without checksums, and taking the majority | The same bit flipped on two replicas would be delivered as data, and RocksDB would parse damaged blocks. |
| Correcting the file in place, without agreement | A block has 2^15 bits and a checksum of 32, so about one in 100,000 blocks with worse damage would pass as corrected. |
| CRC32C for blocks, whose difference gives the bit directly | It would not cover existing files. |

**Limit.** If the same or adjacent blocks are damaged on all replicas, two must be correctable. One is not if it has several flipped bits and one of them is outside the values, as after the loss
of a sector, or if over half of a value is wrong. A blob value that is damaged everywhere is not corrected either. If every copy has lost the same bytes, no fix is possible: 32 bits of checksum
cannot determine more than 32 lost bits.

**Cost.** Three fields in the row exchange and one in the replica report, and the library hash4j for XXH3. A corrected read flushes the store
and blocks the checkpoint writer while it runs. It depends on the text of RocksDB's error, which the tests pin.

## Tests

`DamagedDiskTest.sameFlippedBitInEachStoreCostsNoMessage`, `severalFlippedBitsInTheSameBlockOfEachStoreCostNoMessage` and `statusNamesTheDamageThatStopsAShard` use real files.
`DamagedStoreTest` has a replica that corrects wrongly, and one that corrects alone. The simulator again damages any row of one shard on
every broker. With 30% of the faults drawn as scattered damage, half of it in one shard, seeds 1 to 1,200 passed.

`DamagedStoreTest.shardResumesAlthoughNoReplicaCanCorrectABlock` shows the limit with stores in memory, and is expected to fail.
`RocksDbCheckpointStoreTest.scanCorrectsNoBlockWithTwoFlippedBits` shows that two bits make a real block uncorrectable without another copy.
