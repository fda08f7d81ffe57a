# The SQS API differed from its model, and a task list named a forbidden queue

**Found by** model testers with boto3.

| Symptom | Cause | Result | Test |
|---|---|---|---|
| A `POST` to the queue's URL got 404. | Only `/` had a route. | Fixed for the URLs that Tiller returns | `CompatibilityTest` |
| `ApproximateReceiveCount` restarted in a dead-letter queue. | It was the attempt in that queue. | Fixed. It adds the attempts in the last source queue. | The same |
| `SentTimestamp` is the end of a delay, or the time of a move. | A message has one time. | Fixed by a header of 30 bytes, which only delayed SQS sends and the dead letters of SQS queues get, and which native consumers see. A redrive or a FIFO dead-letter queue resets the time, as AWS documents. | The same |
| `SequenceNumber` falls within a group after a move task. | It derives from the message ID, and a delivery has no other number that the send's reply also has. | [A header](moved-message-keeps-sequence-number.md) | The same |
| `ListMessageMoveTasks` named a destination on which the token had no right. | The controller returned whole records. | Fixed. It omits that name, and a failure's reason. | `SqsCatalogTest.moveTaskDoesNotNameAQueueOnWhichTheReaderHasNoRight` |

A token with `consume` on the source can cancel another token's task. That is kept: the same right starts a task, and could receive all the messages.
