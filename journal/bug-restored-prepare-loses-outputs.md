# A restored source finished a prepare whose outputs were never stored

**Found by** a model, with a test in the queue harness. It was not reproduced on real brokers.

**Symptom.** A source was restored from a copy with an undecided prepare, beside a newer destination. The commit's retry succeeded, but its outputs never arrived.

**Cause.** A recovery took every prepare at or below the watermark for stored. A stream passes an unstored prepare only after its drop or fallback has committed,
but the restore had lost that decision.

**Fix.** A query names the span of its prepares for each issuer. The destination stores the part above its watermark with the fence, and returns these denied ranges to
later queries. It also returns the watermarks of skipped queues. The source drops a prepare that is denied, or above the watermark of its first output's queue.

Without a restore, no decision changes. Only its issuer sends a prepare, and that issuer is fenced from the denial on. A stored prepare has raised the watermarks of its queues.

**Cost.** Three new protocol fields and one in `EarlierWatermarksRow`, with at most 1,056 bytes for each source. A query that denies a new range writes one more row.
An earlier build ignores the fields and decides as before. Speed was not measured. The Spin model has no restores and is unchanged.

**Tests.** These fail without the fix:

- `RestoredOutboxTest.restoredPrepareThatALostLeaderDroppedKeepsItsOutput`, and its variants with a failover and a split of the destination.
- `DeferredTransferTest.restoredPrepareWhoseFallbackWasSkippedKeepsItsOutput`, in the case without a failover.

## A divided fallback

**Symptom.** Outputs were still lost if the prepare had fallen back, and the destination's copy had its first output but not all the others.

**Cause.** The recovery judged a prepare by its first output. A fallback can be divided among queues by a deferral, among shards by a split, and among transfers by their size.

**Fix.** Only outputs with one route key are prepared, so neither a deferral nor a split divides them. The recovery compares the last output's position, which follows from
the count in the row. It drops a partly stored prepare, so the retry repeats the stored part, as for any commit that the source's copy lacks.

**First attempt.** Comparing the last position with the lowest watermark of all queues lost nothing in these tests. But it repeated outputs after a deferral or a split, and
one part of a split cannot tell what another lacks.

**Cost.** A commit with several route keys in one shard writes its bodies to two logs, like one for several shards. Speed was not measured. No format changes.
A copy in which an earlier build prepared several route keys can still lose outputs.

**Tests.** These fail without the fix: `DeferredTransferTest.restoredPrepareKeepsASkippedOutputForItsSecondQueue`, and in `RestoredOutboxTest`,
`restoredPrepareKeepsTheOutputForTheOtherPartOfASplit` and `restoredPrepareKeepsTheOutputsOfItsSecondTransfer`.

## Still open

**Outputs arrive twice if a lost leader finished the prepare and then transferred a record of its own** (`restoredPrepareTakesEffectOnceIfALostLeaderWroteTheWatermark`).

An attempt answered the query with the earlier watermark of the prepare's issuer, together with the denied ranges. That test passed, but
`restoredPrepareKeepsASkippedOutputBelowAnEarlierWatermark` lost an output. That was a divided fallback. The attempt would also extend the next case to every watermark of a lost leader, which turns a duplicate into a loss.

**A denial can be missing**, which leaves the original loss. An earlier build records none, and the list is bounded.

At first, the 17th range evicted the first. Those that the watermark has reached now have their own limit (`denialBelowTheWatermarkSurvivesAnyDenialsAboveIt`).
That narrowed the case, but did not remove it: a record of the copy can stay untransferred while over 16 leaders each lose a prepare, and then raise the watermark
(`denialAboveTheWatermarkSurvivesBeyondTheLimit`). A destination cannot know which leader a copy is from, so any bound has such a case.
