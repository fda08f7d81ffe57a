# A Java client's sends waited for a timeout because of a deleted queue's ID

**Found by** a model tester. These cases remained after [the first fix](stale-id-of-a-recreated-queue.md). The idempotent ones were found by a model, by reading.

| Outage | Symptom | Cause | Fix |
|---|---|---|---|
| The controller | One send to a deleted queue held back the shard's other queues. | The whole session waited for a lookup that only the controller can answer. | An anonymous session suspends only that queue's sends. A refused batch of several queues is split if its lookups take 500 ms. |
| The controller | The first idempotent send to a recreated queue failed. | It asked only the controller. | It first tries a broker's cache. |
| The former shard | Sends to a recreated queue failed until one had timed out. | Only a refusal or a timeout replaced the ID. | After 2 s of failures the client looks the queue up, and routes the refused sends again. |
| The former shard | After one unanswered send, no later one was routed while the outage lasted. | A new ID waited for all unresolved sends with the old one. | It ignores unanswered ones. They never get another ID, so they cannot reach the new queue. |

A named producer, and a session that orders a key across a topic and another destination, still wait for the controller, because they promise an order across queues.

| Rejected option | Reason |
|---|---|
| Let cached IDs expire | A client that uses each of 60,000 queues rarely would make a lookup before most sends, and an ID could still be stale until it expires. |
| Split every refused batch at once | Recreating 1,000 queues would cost 1,000 refusals in turn, where it now costs one. |
| Fail a suspended send with `QUEUE_NOT_FOUND` | The queue may have been created again before the call. |

**Cost.** None while sends succeed. During a shard's outage of over 2 s, a client looks up each queue that has waiting sends, with at most 256 lookups at a time.

**Tests.** `StaleQueueIdTest`, and `ProducerTest.sendToADeletedQueueHoldsBackNoOtherQueueWithoutTheController`. The former replaces `firstSendReachesARecreatedQueueWhoseFormerShardIsDown`,
which required expiring IDs: no shard was down in it.
