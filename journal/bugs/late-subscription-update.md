# A late credit update made a worker exceed its concurrency

**Found by** the `java` tester, a model.

**Symptom.** After a short partition, a worker with `concurrency` 1 ran two handlers at once.

**Cause.** An update named only the worker. One that was delayed on a closed connection added its credit to the worker's next subscription,
which already had that capacity. A late cancel or recall hit the wrong subscription in the same way.

**Fix.** An update carries the sequence of its subscription, and the shard ignores any other.

**Cost.** A change of the protocol: four more bytes in each update.

**Tests.** `WorkerIdentityTest.updateOfAnEarlierSubscriptionChangesNothing`, `SubscriptionRetryTest`.
