# One idempotent send of Python or TypeScript was stored again in a recreated queue

**Found by** a model tester. The first attempt's reply was lost, a worker committed the message, and the queue was deleted and created again. The client's own retry then stored a second message.

**Cause.** A queue's idempotency records end with it. The Java client therefore follows no new queue after an unanswered attempt. A gateway uses that code, but took each HTTP attempt for a first one.

**Fix.** Such a retry has the header `Tiller-Retry-Age-Ms`. The gateway refuses it if the name was deleted in that time, which it knows from the date that guards SQS sends, and the client reports `OUTCOME_UNKNOWN`.
Topics now get that date too. An age needs no client's clock. A margin of 15 s covers the retry's transit and the brokers' clocks.

That tester also paused a broker with a first attempt in its socket, which it stored in the new queue when it resumed. A gateway now sends nothing to a recreated name for a caller that has disconnected.
It checks after the name's lookup, by when it has usually read the close.

| Rejected option | Reason |
|---|---|
| Compare `created_at_ms` with the deletion | It would refuse the first send of every older order for ever, and the sends of a host with a slow clock. |
| Send the queue's ID | The client would need a lookup before its first send. |

**Open.** A proxy's late copy of a first attempt has no age, and is stored in the new queue. Only the first rejected option could tell it from a new send.
`lateCopyOfAFirstAttemptIsNotStoredInAQueueThatWasCreatedAgain` is expected to fail. Earlier brokers ignore the header.
An SQS SDK's retry has a new date and no age, so it is stored too (`sqsRetryIsNotStoredInAQueueThatWasCreatedAgain`, expected to fail). Refusing every retry for some minutes after a deletion
would also fail those of new calls; that was not built.

**Cost.** A send that starts within about 15 s after its destination's deletion, and gets no answer, ends as `OUTCOME_UNKNOWN` instead of being retried.

**Tests.** `HttpIdempotentSendTest.retryDoesNotFollowADestinationThatWasCreatedAgain`, the Java client's `IdempotentSendTest`, and the tests of the age in `test_client.py` and `client.test.js`.
