# A peek of a key that was being consumed was empty

**Found by** the `features` tester, a model.

**Symptom.** While a worker consumed a backlog on disk, 5 to 9% of the key's peeks listed nothing, and its description had the message ID `0-0`.

**Cause.** `MessageReader` returned nothing if the key's first message was removed during a read, and both callers took that as the result.

**Fix.** They get every message that was still there to read. A description starts again if even its one row was gone. Always reading again from
the new first message was rejected, because a busy key changes during every read.

**Test.** `ConsumedKeyInspectionTest`
