# A lost end of the log erased saved batches of an only replica

**Found by** a model tester, by reading.

**Symptom.** One broker saved 20 messages and was killed. With 16 KiB of its log zeroed from that batch on, it started as ready with no message.

**Cause.** Only a later batch told a damaged batch from a torn one, and one loss could take both.

**First attempt.** The later batch was padded to 16 KiB. Any larger loss still went unnoticed.

**Fix.** After each batch, the log syncs its end position to another file, and only then reports the batch as durable. A log that ends before that position is corrupt.
This replaces the empty successor batch and its padding. The file has two blocks, written in turn, so damage to one does not prevent a start.

**Not chosen.** Writing the position periodically: a crash would leave the last acknowledged batches uncovered.

**Limit.** A disk that reverts both files is identical to one that was never written, so an only replica cannot detect that.

**Cost.** A lone write waits for two syncs, as before. Under load, a batch now takes two syncs instead of one, so batches are larger. One broker at 5,000 freight sends/s, on a shared machine, had in three
alternating runs a p50 of 5.3 to 6.2 ms before and 5.1 to 7.9 ms after, and a p99 of 13 to 82 ms before and 17 to 175 ms after. Brokers without an only replica are unaffected.

**Tests.** `DamagedWalTest.onlyReplicaDoesNotStartWithoutTheEndOfItsLog`, `WalRecoveryTest.lostAdjacentBlocksEraseNoDurableRecordWithAnEndMarker`
