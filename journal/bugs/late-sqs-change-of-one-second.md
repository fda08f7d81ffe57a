# A copy of an SQS change undid a later one of the same second

**Found by** a model tester with boto3. It set a retention of 60 s and then one of 14 days. A proxy's copy of the first change got 200, and 20 saved messages expired.

**Cause.** A change was compared only by its date, which has whole seconds. Changes from a fast clock had the same gap for as long as its lead, since the controller records its own time for them.

**Fix.** From feature level 5, the queue's record has the date and a hash of the content of each change whose date would still be accepted, including one that changed nothing.
A request with such a hash and no later date is refused if it would change the queue. The gateway delays that refusal by a second, so an SDK's retry passes.

| Rejected option | Reason |
|---|---|
| Stamps with invocation IDs, as for purges | Hundreds of workers that declare the same attributes would each write one, and `aws-sdk` 2 has no such ID. |
| Refuse every second change of one second | A script would make one change per second. |
| Forget the oldest stamp at the limit | Its copy would be applied. The 65th different change of one date is refused instead. |

**Cost.** The field `QueueRecord.change_stamps`, which a controller of 0.5.0 ignores. A caller that restores a value within the second in which it set and changed it waits a second for its retry.

**Tests.** `SqsCatalogTest.copyOfAChangeDoesNotUndoALaterOne` and `LateRequestTest.copyOfAnAttributeChangeKeepsALaterOneOfItsSecond`.
