# Removing a RedrivePolicy left groups that no SQS program could receive

**Found by** a model tester: 2 to 96 of 3,000 messages, when the policy was removed while they reached `maxReceiveCount`.

**Cause.** Parking is the durable intent to move a message. If the dead-letter queue was gone before the move, the key stayed parked, and the SQS API has no retry.

**Fix.** From feature level 5, the key's row says that `max_attempts` parked it for a move. The mover makes such a key deliverable again once the queue has no dead-letter queue and allows a further attempt.
The message keeps its count of attempts.

Releasing every parked key below the limit would need no field, but would also redeliver a message that its handler rejected, or that an operator is examining.
A key that was stranded before the finalization still needs `tiller queue retry`.

**Test.** `SqsSemanticsTest.keyThatAwaitsItsMoveIsDeliveredOnceTheRedrivePolicyIsRemoved`.
