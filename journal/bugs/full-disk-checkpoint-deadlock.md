# A full volume deadlocked the checkpoint writer

**Found by** the `storage` tester, a model.

**Symptom.** Another program filled a broker's volume for ten seconds during a checkpoint. The broker never completed another one, so
its log was never released, and after 87 sends of 4 MB it refused all sends although every queue was empty.

**Cause.** With all memtables full, the writer waited inside RocksDB, as the leader of its write queue. The flush then failed for lack of
space. The tester inferred from the thread stacks that RocksDB's recovery must enter that queue, while the writer waits for the
recovery. The checkpoint writer repeats a step only after an exception, which never came.

**Fix.** Every write uses `no_slowdown`, and the store repeats a stalled one each millisecond outside RocksDB. It thus sees the failed
flush as an error. Snapshot chunks and the copy of a damaged store use the same method.

**Cost.** Where RocksDB would slow writes down, at 40 files in level 0, they now mostly wait until a compaction has ended that state.
This was not measured.

**Test.** `RocksDbCheckpointStoreTest.stalledWriteFailsWithTheFlushAndSucceedsOnceThereIsSpace` hangs in `RocksDB.write` without the fix.
