# A damaged record header hid the loss of an only replica's last entry

**Found by** a model tester, who damaged the write-ahead log of a stopped broker with `--replicas 1`.

**Symptom.** A shard's last record had a wrong byte in its shard ID, or one flipped bit in its header and one in its body. The broker started as healthy
with four of five saved messages. Damage to the body alone made it refuse the start.

**Cause.** Recovery trusted the shard ID and the index of a record that failed its checksum. They named an entry that was already applied, so the record was
ignored. With other replicas, the restart rule covers such a mistake. Nothing covers an only replica.

**Fix.** Every only replica counts a damaged record with an unverified header as its own, until a later entry shows that its log is complete. The header is verified
if the salvage corrects it, or if the checksum shows a single flipped bit after it.

**Failed attempt.** The first fix counted every damaged record. A second model tester showed that one flipped bit in a record of the replicated controller then kept
a broker with intact only replicas from starting.

**Limit.** Other damage has the checksum of a single flipped bit once in 130,000 cases for a record of 4 KiB, and once in 512 for 1 MiB (its bits / 2^32).

**Cost.** A broker with an idle only replica refuses to start after worse damage to any record that the checkpoints may need, even another shard's. An intact log costs nothing more.

**Tests.** `DamagedWalTest.onlyReplicaDoesNotStartIfItsDamagedLastEntryNamesAnotherShard`, `onlyReplicaStartsDespiteAFlippedBitInAnEntryOfAReplicatedShard`
and `BatchSalvageTest.prefixIsVerifiedOnlyIfTheDamageIsLocated`.
