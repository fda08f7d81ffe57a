# An SQS send was stored after a limit had refused its retry

**Found by** a model tester with boto3, who checked [the fix of other false refusals](sqs-refusals-with-an-effect.md).

**Symptom.** A queue was at `max_depth`, or its quota at `max_bytes`. The first attempt of a send was held up in the network or in a paused broker.
The SDK timed out, retried, and raised `RequestThrottled` or `OverLimit`. After consumers had drained the queue, the first attempt stored the message.

**Cause.** The gateway took a refusal for final if the shard had found no record of the send. A missing record says nothing about an attempt that has yet to arrive.

**Fix.** SDKs number their attempts. `RefusedSends` counts, for each call and message group, the attempts that this gateway has refused.
Attempt n is reported as refused only if attempts 1 to n - 1 are counted. Otherwise it gets a 500 that quotes the refusal.
The table is in memory and bounded. A restart or an eviction can only turn a refusal into a 500.

**Options that were rejected without being built.**

- A 500 for every refused retry is true, but SDKs retry a 429 by themselves, so every call on a full queue would end with `InternalFailure`.
- A replicated record that fences the earlier attempts would work across brokers. It adds a write for each refusal, just when the shard is full or overloaded, and needs a new feature level.
- Dropping a send whose connection has closed does not cover a request that is delayed in a proxy.

**Cost.** If a load balancer spreads the attempts of one call over brokers, a full queue or a rate limit ends that call with `InternalFailure`.
So does a limit after an attempt that the gateway refused before the send started, such as for lack of memory. A successful send does no additional work.
A proxy's second copy of a refused attempt can still be stored [by another broker](copy-of-a-refused-sqs-request.md).

**Test.** `OutcomeTest.limitRefusesARetryOnlyIfEveryEarlierAttemptWasRefused`. It replaces an assertion that expected `OverLimit` for a second attempt whose first no broker had seen.
