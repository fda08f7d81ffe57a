# After the upgrade from 0.1.0, the epoch of a deleted producer name was accepted

**Found by** the `leads` tester, a model.

**Symptom.** Under 0.1.0 a name saved 3 messages, was deleted and was opened again. After the upgrade, a rerun with `--previous-epoch 1`
stored them again instead of failing with `SESSION_EXPIRED`.

**Cause.** A row of data format 1 lacks the epoch at which its name was created, and 0 was assumed.

**Fix.** The highest possible value is assumed: one above the highest epoch that the shard has deleted, and at most the row's current epoch. The
next open stores it, with a flag that lets the refusal say that it is an estimate.

**Cost.** On a shard that has deleted any name, an epoch from 0.1.0 other than the name's last may be refused although it was valid. The documented
reset recovers from that. Session rows have one more field.

**Test.** `LegacyProducerTest`
