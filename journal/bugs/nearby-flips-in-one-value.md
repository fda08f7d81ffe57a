# Nearby flipped bits in each copy of one message stopped the shard

**Found by** a model tester.

**Symptom.** Each of three replicas had two flipped bits in one message, a few bytes from those of the others. The shard stopped, although every byte was intact on two replicas.

**Cause.** The [correction](flips-in-one-block.md) merges differences within 8 bytes into one patch, which then also copied the reference's own damage.

**Fix.** It first tries the bytes on which two references agree: as one patch per value, and then as one patch per byte. The checksum must still match, and two replicas must still agree on the rows.

**Cost.** Up to three searches of 2^14 checksums for a damaged block, instead of one.

**Test.** `DamagedBlockTest.correctsAValueWithInterleavedDamageInThreeCopies`
