# A short `idempotency_window_ms` refused SQS sends with a small skew

**Found by** a model tester, with a window of 10 s and dates that were 30 s off. SQS allows five minutes.

**Cause.** The shard checked an SQS send against the queue's window and horizon, although its record lasts for the send's own, longer window.

**Partial fix.** A date may be ahead by the longer of the two windows. A record is trimmed only once its time is in the past, so the horizon stays there.

**Remaining.** A slow sender is refused if the trimming of a native record has raised the horizon above its date. Nothing is stored.

| Option | Assessment |
|---|---|
| Ignore the horizon for a date within five minutes | The copy of a fast sender's request has such a date after its record is trimmed, and would be stored again. |
| A second horizon, for SQS records | A leader of 0.5.1 trims those without raising it, so it needs a new feature level. |

**Tests.** `IdempotentSendTest.fastSenderIsAcceptedWithinAnExactWindowThatExceedsTheQueuesWindow`. The test after it, with a slow sender, is expected to fail.
