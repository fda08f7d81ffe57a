# A copy of a purge without an invocation ID deleted later sends

**Found by** a model tester with `aws-sdk` 2 for JavaScript. A proxy's copy of a successful purge got 200, and deleted 20 of 20 later messages.

**Cause.** The gateway drew a random ID for a request without one, so [the stamps](late-sqs-requests.md) took each copy for another call of the same second. Visibility changes and move tasks had the same gap.

**Fix.** Such a request is identified by its date and parameters. A second call can have the same ones, so a match is refused and never answered as a success. The refusal is delayed, and the SDK's retry has a later date.

**Rejected.** Sends keep the random ID. Equal messages within a second are ordinary, and each would wait for a retry. An SDK's retry also has a new date, so it would still be stored twice.

**Cost.** With that SDK, the second of two purges within one second takes 7 s longer. A visibility change that returns to an earlier value of its second takes 1 s longer.

**Tests.** In `LateRequestTest`, `copyOfAPurgeKeepsALaterMessage`, `lateVisibilityChangeKeepsALaterExtension` and `copyOfAStartWithoutAnInvocationIdIsNoSecondMoveTask`.
