# Late copies of SQS requests undid later ones

**Found by** model testers, with proxies that deliver a copy seconds or a minute later.

| Symptom | Cause | Fix, from feature level 5 |
|---|---|---|
| A copy of a purge deleted later sends. | Its date was compared only with the queue's last change, which a purge does not set. | The controller records each purge's date and invocation ID before it starts, and admits one copy. The others fail once that one has ended. It [confirms the record](overtaken-sqs-purge.md) before it deletes. |
| A copy of a visibility change ended an extended lease. | Neither was compared. | The lease's row records both. A repeat of the last change is applied again, as is [an extension with an earlier date](sqs-extension-refused-by-skew.md). |
| A copy of a send was stored in a recreated queue. | The new queue had no record of it. | The queue's record has the time of its predecessor's deletion, and earlier sends are refused. |
| One change under a clock that was an hour ahead blocked all administration for that hour. | The stored time was trusted. | At any level, it is ignored while it is over 60 s ahead of both the caller and the broker. |

Dates have whole seconds, so the record also keeps the hashes of up to nine invocation IDs of its second.

| Rejected option | Reason |
|---|---|
| A purge deletes only what was stored before its date | With a slow caller's clock it would succeed and leave messages. |
| Record a purge when it ends | A copy that starts just before then runs on after the reply. |
| Refuse sends that are dated before the queue's creation | A caller with a slow clock could not use any new queue at first. |

**Remaining.** A copy is the first of its kind if the original never reached the controller or shard, and nothing distinguishes it from a slow request within the allowed skew.
A deleted queue is remembered only as long as its tombstone.

**Cost.** A purge makes a write to the controller instead of a read. A changed lease's row grows by about 20 bytes. Each creation of a queue scans the tombstones, as those through the SQS API did.

**Tests.** `LateRequestTest`, `SqsSemanticsTest.copyOfAnEarlierVisibilityChangeIsRefused`, and in `SqsCatalogTest` `changeUnderAFastClockExcludesNoLaterRequest` and `lookupOfARecreatedQueueExcludesTheSendsOfItsPredecessor`.
