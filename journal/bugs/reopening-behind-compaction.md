# Reopening a damaged store waited for a manual compaction

**Found by** a model tester, by reading. It has shown only in a test.

**Symptom.** A flush that met damage returned only when a throttled manual compaction had ended, after about 45 s.

**Cause.** The compaction holds the store's read lock. The reopening waited for the write lock, and every new read queues behind such a writer.

**Fix.** The reopening first cancels RocksDB's background work. A cancelled compaction frees nothing, like any other in a damaged store.

**Cost.** None.

**Test.** `RocksDbCheckpointStoreTest.reopeningCancelsAManualCompaction`
