# An insert hint lost rows of a checkpoint

A broker that removed replicas failed a write with RocksDB's "two consecutive TryAgain in WriteBatch handler", and replaced its store. With RocksDB alone, the same
options also lost puts without any error.

Three things must coincide: `memtable_insert_hint_per_batch`, a batch with both puts and a range deletion, and a second writer, which makes RocksDB insert in parallel.
The second writer was the empty write that tests for a stopped database before a compaction. RocksDB probably uses the one hint for both of its skip lists.

The hint is gone. `WriteGroupTest` failed in its first round with it.
