# A purge accepted a listing's cursor, and called itself complete

**Found by** a model tester.

**Symptom.** Given the `next_after` of a key listing, a purge kept the 21 of 40 delayed messages before that position, and answered `"complete": true`.
A redrive, a bulk retry and the other listings accepted such cursors too.

**Cause.** All of these requests encode the same `AdminCursor`, and only its queue was checked.

**Fix.** The text names its request type, and `Cursors` refuses another type with `INVALID_REQUEST`. The field never reaches a shard.

**Not chosen.** A prefix in the text: brokers that run the previous commit would refuse it during a rolling upgrade, and a saved redrive cursor would stop working.
A cursor without a type is accepted for the same reason.

**Filters.** Another model tester gave a bulk retry the cursor of a listing of all keys, and a peek of one key that of a peek of all. Both skipped items, because the
request types were equal. The type now includes the filter: stuck keys only, or 23 bits of the key's checksum. A bulk retry lists stuck keys, so it shares that listing's cursors.

**Cost.** Two to six bytes in a cursor.

**Tests.** In `AdminScanTest`: `purgeRefusesTheCursorOfAnotherKindOfRequest` and `cursorIsValidOnlyWithItsFilter`
