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

## A watermark of a lost leader

**Symptom.** Outputs arrived twice if the prepare was stored, and a lost leader then transferred a record of its own.

**First attempt.** The query's answer had the earlier watermark of the prepare's issuer. That lost an output of a divided fallback. It also turns a duplicate into a loss
where a denial is missing, because a later leader raises that watermark past a prepare that it has dropped.

**Fix.** A destination also records, for each issuer, the epoch of its first transfer and the position that this epoch reached without skipping a queue. The source records each issuer's epoch,
and finishes the prepare only if both epochs are equal. A leader that drops a prepare has a later epoch, so this needs no denial. Only a restored source uses the rule.

**Cost.** One field in `Issuer`, two in `WatermarkRow` and one in the query's answer. Each transfer writes up to 20 more bytes. Speed was not measured.
Where an earlier build has omitted the fields, the prepare is dropped as before.

**Tests.** In `RestoredOutboxTest`: `restoredPrepareTakesEffectOnceIfALostLeaderWroteTheWatermark`, `earlierWatermarkOfAPrepareSurvivesAFailoverOfTheDestination` and, against the loss,
`earlierWatermarkDoesNotCoverADroppedPrepareWhoseDenialIsMissing`.

## Repeated restores, and a fallback that a later leader transferred

A model tester found the first case and suggested its fix. A model found the last two with tests in the queue harness.

| Symptom | Cause | Fix |
|---|---|---|
| Outputs arrived twice after a second restore. | A transfer after the first lowered the watermark, so the next query denied a stored prepare. | The proof that a prepare is stored precedes the denials. Its issuer is fenced from a denial on, so that proof is the older fact. |
| They arrived twice if a later leader had transferred the fallback. | Only the issuer's own epoch counted as proof. | An earlier watermark that equals the prepare's last position is proof too: no transfer ends at a dropped position. |
| They were lost after three restores from two copies. | The watermark of another history was above an unstored prepare, so its drop left no denial. A later record of its issuer then covered it. | A query denies what is above the watermark of the prepare's own issuer. |
| They were lost after two restores if the fallback had been skipped. | Its drop left no denial either, and the next transfer raised its queue's watermark. | A query also denies what is above the lowest watermark of its queues. |

**Cost.** One field in the query's answer. Without it, an earlier build's answer drops the prepare as before. No stored field changes.
After a restore, a query that spans a skipped queue also denies the stored fallbacks of its other queues above that watermark, so their outputs arrive twice.

**Tests.** These fail without the fixes: `DeferredTransferTest.skippedFallbackKeepsItsOutputAfterTwoRestores`, and in `RestoredOutboxTest`,
`storedPrepareTakesEffectOnceAfterRepeatedRestores`, `fallbackThatALostLeaderTransferredTakesEffectOnce` and
`prepareThatWasDroppedAfterARestoreKeepsItsOutputAfterAnother`.

## What stayed open

The repairs were [later deleted](rollbacks-stop-the-shard.md), and with them [these tests](../deleted-fault-tests.md).

**Outputs still arrive twice** if a later leader transferred the prepare's fallback and a later record of its issuer
(`fallbackThatALostLeaderTransferredWithALaterRecordTakesEffectOnce`), or its issuer skipped a queue in every transfer from the prepare on.
The commit is then repeated like one that the source's copy lacks.

An attempt finished every undenied prepare below its issuer's earlier watermark, unless the list of denials was full. That test passed, but
`prepareThatWasDroppedAfterARestoreKeepsItsOutputAfterAnother` lost an output in a further case, because not every drop leaves a denial.

**A denial can be missing**, which leaves the original loss. An earlier build records none, and the list is bounded.

At first, the 17th range evicted the first. Those that the watermark has reached now have their own limit (`denialBelowTheWatermarkSurvivesAnyDenialsAboveIt`).
That narrowed the case, but did not remove it: a record of the copy can stay untransferred while over 16 leaders each lose a prepare, and then raise the watermark
(`denialAboveTheWatermarkSurvivesBeyondTheLimit`). A destination cannot know which leader a copy is from, so any bound has such a case.
