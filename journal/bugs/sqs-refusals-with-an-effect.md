# The SQS API refused requests that took effect

**Found by** a model tester with boto3.

| Symptom | Cause | Fix |
|---|---|---|
| A `ChangeMessageVisibility` beyond `max_hold_ms` got 400, and hid its message for 12 hours. | The shard renewed up to the limit, and the gateway refused afterwards. AWS's API model prescribes the refusal. | A renewal that replaces the deadline sets exactly the requested one, or none. A lease that was granted beyond the limit is no longer ended by such a request. |
| A send ended with 503 and was stored. | The first attempt got 500, and the SDK raised only the last error. | If `amz-sdk-request` shows a retry, a write's 429, 503 or refused token becomes a 500. So does any refusal of a send that depends on the queue. |

A limit's refusal of a retry was at first exempt, which was [wrong](sqs-send-stored-after-a-limit-refused-its-retry.md).

The retry of a deletion or of a visibility change to 0 still gets `QueueDoesNotExist` or `MessageNotInflight`. Both describe the state that the caller asked for.
An SDK that sends no attempt header cannot be told from a first attempt, and a proxy's copy of a refused request cannot be fenced.

**Cost.** During an outage, an SDK reports `InternalFailure` where it reported `ServiceUnavailable`.

**Tests.** `OutcomeTest`, and `LeaseTest.replacementOfTheDeadlineBeyondTheMaximumHoldChangesNothing`.
