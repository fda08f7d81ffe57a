# One unreadable sector ended a broker at every start

**Found by** the `storage` tester, a model, with a preloaded library that fails the reads of one sector with EIO.

**Symptom.** The scrub starts with the process, read the sector, and the broker exited with 70. One such sector on each of two brokers,
in different shards, stopped every shard. Overwriting the same bytes instead was repaired without an exit.

**Cause.** Only checksum mismatches and missing files counted as damage. Any other error halts the broker.

**Fix.** EIO and ENODATA from a read count as damage, so the existing repair applies. They stay fatal for a write or a sync. The log had
the same fault, even in spare space: it now repeats a failed read block by block, and gives each unreadable block a stamp that no batch
has. Recovery reports a batch with that stamp as corrupt, never as torn. More than 64 unreadable blocks in one read fail the start.
This fix first [quarantined intact stores](read-errors-quarantine-store.md) too.

**Cost.** A read error that would have passed now costs the rebuild of the replicas that it hit, instead of a restart.

**Tests.** `UnreadableBlockTest` injects the error into the log. `RocksDbErrorsTest` covers only the classification of RocksDB's
messages, because a test cannot make a regular file fail its reads.
