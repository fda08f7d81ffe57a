# An SQS send was checked against one queue and stored in its successor

**Found by** a model tester, by reading. It was then shown with a scripted broker, not with processes.

**Cause.** The gateway [compared the send's date](late-sqs-requests.md) with the queue that it had looked up for its settings. The send then resolved the name again, and once more after `QUEUE_NOT_FOUND`.
A gateway that was paused in between stored the copy of an old send in a recreated queue.

**Fix.** `IdempotentCall` compares the date with each queue to which it is about to send. The gateway's own comparison is gone.

**Cost.** None for a name that was never deleted.

**Test.** The client's `IdempotentSendTest.sqsSendDoesNotFollowAQueueWhosePredecessorWasDeletedAfterItsDate`.
