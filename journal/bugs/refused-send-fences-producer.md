# A refused `send --producer` had fenced the running producer

**Found by** the `leads` tester, a model, with an oversized key, sequence 0, a missing file and a missing queue.

**Cause.** `SendCommand` opened the name before it had read or checked any message.

**Fix.** The name is opened for the first valid message, after the lookup of its queue. An empty input opens nothing.
With `--first-sequence` the lookup is skipped, because a rerun's first line may be a duplicate for a queue that was deleted since.

**Cost.** One lookup precedes the open.

**Test.** `CommandResultTest.refusedSendDoesNotFenceTheRunningProducer`.
