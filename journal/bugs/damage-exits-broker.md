# A flipped bit that a compaction or a log read found ended the broker

**Found by** the `known` tester, a model. The documents described the exit as a limit, and `DamagedDiskTest` had been changed to avoid it.

**Symptom.** With one flipped bit on each running broker, all three exited within a second, because equal loads reach their eighth table
file together. With one flip in a leader's log, the leader exited when a restarted follower needed the entry, and the shard waited.

## Compactions

**Cause.** After a compaction has read a damaged block, RocksDB takes no write until it is reopened. It has no log of its own here, so
reopening loses the memtables, whose write buffers are already released.

**Fix.** The store keeps each native batch until a table file covers its sequence number. When a write or a flush reports damage, the
store reopens RocksDB without compactions and repeats those batches. It repeats them into one memtable, because the oldest may be
durable already and a partial flush would then undo later ones. Open snapshots expire, and their transfers restart.

| Not chosen | Why |
|---|---|
| `paranoid_checks=false` | RocksDB then also ignores failed flushes. |
| Keeping the old instance open for its snapshots | One process cannot open a directory twice. |
| Keeping the Java batches | They would exceed the heap's budget for write buffers. |

## Log reads

**Cause.** `ShardLog.readEntries` had no handler for damage.

**Fix.** A read returns entries before the damaged record, and `LogRepair` handles that one. If its entry is applied, the replica
writes a checkpoint and compacts its log, so the follower gets a snapshot. Otherwise the replica restarts from its checkpoint and counts
as empty, as after a start that finds the damage. Only a sole voter halts.

## Cost

Native memory for a copy of the unflushed batches: three memtables and the batches of one more, in which a single batch can be larger.
The effect on throughput was not measured.

## Tests

`DamagedDiskTest.flippedBitThatACompactionFindsStopsNoBroker`, `LogRepairTest`,
`RocksDbCheckpointStoreTest.storeKeepsUnflushedBatchesAndTakesWritesAfterACompactionFoundDamage` and
`DamagedStoreTest.transferRestartsWhenTheSendersStoreIsReopened`. `DamagedDiskTest` again checkpoints every 100 ms before it flips a bit,
and the simulator no longer accepts a halt after scattered damage.
