# A moved FIFO message had a lower `SequenceNumber` than its predecessor

**Found by** a model tester. A move task returned a dead letter behind a later message of its group, with its old number.

**Cause.** The number was the second half of the message ID, which a redrive keeps.

**Fix.** A redrive marks its copies for a queue whose name ends with `.fifo`. Their destination adds the header `AWS.SequenceNumber`, with the number of their arrival, and the SQS API prefers that.
The value also names the message, so a native worker that copies all headers to an output does not pass the number on.

| Option | Assessment |
|---|---|
| Give the message a new ID, as SQS does | Tiller promises the same ID, on which applications deduplicate. |
| Report the fencing token | It changes with each delivery, and has another counter than the replies to sends. |
| Put the arrival number in every grant | The packed format would need a new protocol version. |

**Remaining.** A message that was sent earlier with a delay, and becomes due after the move, has a lower number than the moved one.

**Cost.** The field `MessageOrigin.needs_sequence_number`, which a leader of 0.5.1 ignores. Such a message has about 50 more bytes of headers, which native consumers see, and its body is copied once more.

**Test.** `CompatibilityTest.sequenceNumberRisesWithinAGroupAfterAMove`, which was expected to fail before.
