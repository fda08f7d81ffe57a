# A damaged record header hid the loss of an only replica's last entry

**Found by** a model tester, who damaged the write-ahead log of a stopped broker with `--replicas 1`.

**Symptom.** A shard's last record had a wrong byte in its shard ID, or one flipped bit in its header and one in its body. The broker started as healthy
with four of five saved messages. Damage to the body alone made it refuse the start.

**Cause.** Recovery trusted the shard ID and the index of a record that failed its checksum. They named an entry that was already applied, so the record was
ignored. With other replicas, the restart rule covers such a mistake. Nothing covers an only replica.

**Fix.** Every only replica counts a damaged record as its own, until a later entry shows that its log is complete.

**Cost.** A broker with an idle only replica now also refuses to start if the damaged record was harmless: one that its shard's checkpoint covers, but that lies
in the part of the log which another shard still needs. An intact log costs nothing more.

**Test.** `DamagedWalTest.onlyReplicaDoesNotStartIfItsDamagedLastEntryNamesAnotherShard`.
