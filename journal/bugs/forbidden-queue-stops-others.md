# One forbidden queue stopped a worker's other queues

**Found by** the `java` tester, a model.

**Symptom.** A worker had 40 permitted queues and one without the consume right. The 14 that shared its shard were never delivered.

**Cause.** A shard refuses a subscription as a whole, and the client repeated it unchanged.

**Fix.** The refusal lists the denied queues. The client reports each, leaves it out, and tries it again after a second, as it does for a
missing queue.

**Cost.** A new field of `Failure`. While a queue is forbidden, the subscriptions on its shards restart once a second.

**Tests.** `SubscriptionRetryTest`, `AccessTest.refusedSubscriptionListsEveryDeniedQueue`.
