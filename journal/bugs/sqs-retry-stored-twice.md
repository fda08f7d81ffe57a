# An SDK's retry of an SQS send was stored twice

**Found by** a model tester, with a proxy that drops replies.

| Case | Cause | Result |
|---|---|---|
| A FIFO queue, after five of the promised 15 minutes | The record had only the deduplication ID. | Fixed. The record has the call's hash in place of the unused content hash, and a repeat with that hash is a duplicate while the record exists. |
| The SDK for PHP (read in its source, not run) | Its header is `aws-sdk-invocation-id`. | Fixed. Both names are read. |
| `aws-sdk` 2 for JavaScript, on a standard queue | It sends no invocation ID. | Open |

No fix exists for the last case. The retry differs from the first attempt only in its date and signature, exactly as a second call with the same body does. Dropping it would lose that second message.

**Tests.** `SqsSemanticsTest.retryOfAFifoSendIsADuplicateAfterTheDeduplicationWindow`. `CompatibilityTest`: `retryWithTheInvocationHeaderOfThePhpSdkIsStoredOnce`, and `retryWithoutAnInvocationIdIsStoredOnce`, which is expected to fail.
