# A restored source finished a prepare whose outputs were never stored

**Found by** a model, with a test in the queue harness. It was not reproduced on real brokers.

**Symptom.** A source was restored from a copy with an undecided prepare, beside a newer destination. The commit's retry succeeded, but its outputs never arrived.

**Cause.** A recovery took every prepare at or below the watermark for stored. A stream passes an unstored prepare only after its drop or fallback has committed,
but the restore had lost that decision.

**Fix.** A query names the span of its prepares for each issuer. The destination stores the part above its watermark with the fence, and returns these denied ranges to
later queries. It also returns the watermarks of skipped queues. The source drops a prepare that is denied, or above the watermark of its first output's queue.

Without a restore, no decision changes. Only its issuer sends a prepare, and that issuer is fenced from the denial on. A stored prepare has raised the watermarks of its queues.

**Cost.** Three new protocol fields and one in `EarlierWatermarksRow`, with at most 528 bytes for each source. A query that denies a new range writes one more row.
An earlier build ignores the fields and decides as before. Speed was not measured. The Spin model has no restores and is unchanged.

**Tests.** These fail without the fix:

- `RestoredOutboxTest.restoredPrepareThatALostLeaderDroppedKeepsItsOutput`, and its variants with a failover and a split of the destination.
- `DeferredTransferTest.restoredPrepareWhoseFallbackWasSkippedKeepsItsOutput`, in the case without a failover.

## Still open

**Outputs arrive twice if a lost leader finished the prepare and then transferred a record of its own** (`restoredPrepareTakesEffectOnceIfALostLeaderWroteTheWatermark`).

An attempt answered the query with the earlier watermark of the prepare's issuer, together with the denied ranges. That test passed, but
`restoredPrepareKeepsASkippedOutputBelowAnEarlierWatermark` lost an output. The attempt extends the next case to every watermark of a lost leader, so it was dropped.

**Outputs are lost if the prepare fell back, and the destination's copy has its first output but not the others** (`restoredPrepareKeepsASkippedOutputForItsSecondQueue`).

A prepare's row has only the first route key. By the code, a fallback that is divided between two transfers or two parts of a split has the same effect.
A fix needs every output's route key in the row, and a way to complete a partly stored commit without its bodies. That was not attempted.

**A denial can be missing**, which leaves the original loss. An earlier build records none, and the 17th range evicts the first. Eviction matters only if
none of the lost leaders has had a record of its own stored. Neither case has a test.
