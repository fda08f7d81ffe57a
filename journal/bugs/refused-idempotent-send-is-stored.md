# Python and TypeScript reported an idempotent send as refused, and a copy stored it

**Found by** a model tester, with a proxy whose first copy is slow. The second copy got `OVERLOADED`, `QUOTA_EXCEEDED` or `QUEUE_NOT_FOUND`, the cause ended, and the first was stored.

**Cause.** [An HTTP refusal describes one copy.](refusal-of-one-copy.md) Producers and workers fence the others, but an idempotent send returned the response as it was.

| Option | Assessment |
|---|---|
| Let the shard record the refusal | A missing queue has no shard, and a full quota would pay a row for each refusal. A repeat with the same keys must also be able to succeed. |
| A ticket that expires | Every send would need a further request, and every refusal would wait for the expiry. |
| Report these refusals as `OUTCOME_UNKNOWN` | Chosen. Repeating an idempotent send is safe, which is all that the caller needs. |

**Fix.** Only a refusal that follows from the content, the token's rights or a stored message stays final. A `CONFLICT` holds for as long as that message's record, so
a copy that is delayed beyond the rest of the queue's window is not covered.

Administrative writes had the same mistake: after its own copy had used the ticket, `rotate_token` fetched another and reported `CONFLICT`. An invalidated ticket now makes a later refusal unknown.

**Cost.** A caller that compared the code with `QUEUE_NOT_FOUND` must read the detail, also without a proxy, which a client cannot detect.

**Tests.** `test_client.py`, `client.test.js`, and `SendConformanceTest.idempotentSendWhoseLateCopyCanBeStoredIsUnknown`.
