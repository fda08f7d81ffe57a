# A start that found damage deleted files, hung, or quarantined the only replica

**Found by** the `leads` and `storage` testers, both models. All three cases take one flipped bit.

| Bit | Symptom | Cause |
|---|---|---|
| The length of a record in RocksDB's MANIFEST | The start of an only replica deleted 6 of 8 data files, with 20 MB, and then exited. | RocksDB took the record for a torn write, opened the older version and deleted the newer files. Recovery noticed the rollback only afterwards. |
| The type of such a record | The start used a core forever, without a log line. | RocksDB's reader loops on a recyclable type in a MANIFEST. |
| `store/format` | The only replica was quarantined, and the broker ran empty. | The format was checked before the `sole-copy` marker was read. |

**Fix.** A start now has two phases. It first opens the store read-only, replays the log, and checks that the two fit. Only then does it
raise the format version, open the store for writing, erase a torn batch, and delete unlisted segments and unused copies of the store.
Whether the data is an only replica is decided in one place for every kind of damage, from the marker or, if the log's directory is
gone, from the stored memberships.

The read-only phase alone is not enough: it would hang too, and an older version that the log still covers would silently lose the
broker's own records. `ManifestVerifier` therefore checks every record's checksum first. A record that runs past the end of the file is
torn only if it matches its checksum at no shorter length.

**A trap.** Opening the store after the log would let the log's first new segment take the space that the ballast file releases on a full
volume. The store opens in the callback that ends the replay.

**Cost.** A start reads the MANIFEST three more times and opens RocksDB twice. This was not timed.

**Tests.** `DamagedOnlyReplicaTest` damages a real broker's files in seven ways, requires that no file changes, and then finds every
message. `ManifestVerifierTest` flips every bit of a flush's records, and tears them at every length.
