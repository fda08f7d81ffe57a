# A power loss during an append to RocksDB's MANIFEST counted as damage

**Found by** the `power` tester, a model, with a library that reverts unsynced writes. It was not produced on a real file system.

**Symptom.** The file had its new size, but the block that the append had crossed into read as zeros. A single broker never started again, and a
cluster's broker quarantined its store.

**Cause.** `ManifestVerifier` accepted zeros only from the start of a record. RocksDB refuses such a record too.

**Fix.** A record that fails its checksum is torn if one of its sectors has only zeros from the record's start on, and no later flush follows. The open for
writing truncates it. The read-only phase of a start, and `cluster recover`, must change no file, so they read a temporary directory of links with a truncated copy.
That the log still covers the older version is checked in between, as for any store.

**A wrong guess.** The first version allowed no intact record after the torn one. A flush appends two records with one sync, so the second can survive the first.

**Rejected.** RocksDB's best-effort recovery also skips missing table files.

**Cost.** A last flush that loses a whole sector after its sync now looks torn, as it does in the write-ahead log. Such a start needs a writable `java.io.tmpdir`,
and otherwise fails with that cause and changes nothing.

**Tests.** `ManifestVerifierTest.lastFlushWithUnwrittenSectorsIsRemoved` and `zeroedSectorBeforeALaterFlushIsCorruption`
