# A stale ID of a recreated queue stopped a Java client during an unrelated outage

**Found by** a model tester, with a queue that was deleted and created again before the outage.

| Outage | Symptom | Cause | Fix |
|---|---|---|---|
| The controller | Sends to that queue and to others of its shard timed out, and a worker did not commit. | After `QUEUE_NOT_FOUND`, only the controller's answer was accepted. | The client first asks a broker's cache, and tries a later ID at once. It still needs the controller to report a queue as missing. |
| The queue's former shard | Every send failed, from Java and from HTTP. | Only that shard's refusal dropped the ID. | A gateway uses only a lookup of the last 20 ms. A Java client drops the ID when a send times out. |

[A later change](stale-id-stalls-java-sends.md) removed the waits for a timeout that remained in both cases.

**Cost.** One more lookup after a `QUEUE_NOT_FOUND` or a timeout, and up to 50 lookups per second and queue for a gateway's idempotent sends.

**Tests.** `ProducerTest`: `sendFollowsARecreatedQueueWithoutTheController` and `sendThatTimesOutDropsTheIdOfItsQueue`. `WorkerTest.outputFollowsARecreatedQueueWithoutTheController`.
