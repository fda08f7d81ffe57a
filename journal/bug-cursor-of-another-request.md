# A purge accepted a listing's cursor, and called itself complete

**Found by** a model tester.

**Symptom.** Given the `next_after` of a key listing, a purge kept the 21 of 40 delayed messages before that position, and answered `"complete": true`.
A redrive, a bulk retry and the other listings accepted such cursors too.

**Cause.** All of these requests encode the same `AdminCursor`, and only its queue was checked.

**Fix.** The text names its request type, and `Cursors` refuses another type with `INVALID_REQUEST`. The field never reaches a shard.

**Not chosen.** A prefix in the text: brokers that run the previous commit would refuse it during a rolling upgrade, and a saved redrive cursor would stop working.
A cursor without a type is accepted for the same reason.

**Cost.** Two bytes in a cursor.

**Test.** `AdminScanTest.purgeRefusesTheCursorOfAnotherKindOfRequest`
