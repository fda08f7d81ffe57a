# A batch whose sync had failed was confirmed after the restart

**Found by** a model tester of the core, from a lead of an earlier one. The kernel's part was emulated.

**Symptom.** With the log in the page cache, one `fdatasync` failed and the broker halted. After its restart, the resend was answered as a duplicate. A power loss then left a hole in the
log, and the single broker did not start.

**Cause.** A start synced the segments before it replayed them. Linux marks the pages of a failed writeback clean, so that sync wrote nothing, and the replay read them from the cache.

**Fix.** A start writes the last intact batch again and syncs it. No earlier batch can be affected, since each is written only after its predecessor is durable.

**The same elsewhere.** The end marker is rewritten with the next batch. A replaced file is renamed only after its sync, and RocksDB writes a new `MANIFEST` when it opens.

**Rejected.** Dropping the cached pages needs `posix_fadvise`, which is advice, and leaves a drive's own cache unchecked.

**Cost.** One write and one sync per start. A block with flushed data is written again with the same bytes, which is safe if sectors are written atomically, as the log already assumes.

**Test.** `WalRecoveryTest.replayedRecordsAreDurableEvenIfTheirSyncFailed`
