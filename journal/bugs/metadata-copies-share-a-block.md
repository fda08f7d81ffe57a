# One flipped bit in a message quarantined a whole store

**Found by** the `known` tester, a model.

**Symptom.** A quiet cluster saved six small messages. One flipped bit in a body on broker 1, and one in another shard's body on
broker 2, quarantined both stores. Every shard then had two empty voters and waited for good.

**Cause.** A broker's own records are stored at both ends of the key space, on the assumption that those are in different blocks. A
checkpoint of under 4 KiB is a table file with one data block, which held the messages and both copies.

**Fix.** Every write repeats one row with a key of 4 KiB, which sorts between the rows and the second copy. RocksDB ends a block after
it, in flushes and in compactions. A large value would not do, because it goes to a blob file.

**Not chosen.** A copy in a file outside RocksDB cannot be updated atomically with a memtable that RocksDB flushes by itself.

**Limit.** The index and the footer of a table file still serve both copies. Table files of earlier releases have no separator until
they are compacted.

**Cost.** 4 KiB of memtable per write batch and 4 KiB per table file. The effect on throughput was not measured.

**Test.** `MetadataMirrorTest` damages a row in a small table file on a real store.
