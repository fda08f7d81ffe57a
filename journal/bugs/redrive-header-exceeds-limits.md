# A redrive to a FIFO queue can exceed the header limits

**Found by** a model tester. After the redrive of a message with 64 headers, or nearly 16 KiB of them, a native worker that copied them to an output got `TOO_LARGE`. Release 0.5.1 accepted that commit.

**Cause.** The [new sequence number](moved-message-keeps-sequence-number.md) is a header, which is added at any size, like those of a dead letter.

**Still open.** Omitting the header at the limits would give SQS consumers of such a message a falling `SequenceNumber` again, which is worse than a refusal. That was not built. A separate field in every delivery would avoid both.

**Test.** `DeadLetterChainTest.redriveToAFifoQueueKeepsTheHeadersWithinTheLimit` is expected to fail.
