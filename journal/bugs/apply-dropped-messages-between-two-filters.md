# `queue apply` dropped topic messages that both files routed

**Found by** a model tester, without a fault. A file moved the type `arrived` from one subscription to another and gave the first a new type. Of 1,748 messages that were saved meanwhile, 139 reached no queue.

**Cause.** Each subscription was a write of its own, and widening ones [came first](apply-set-ttl-before-dead-letter-queue.md). A replaced value both widens and narrows, and an exchange of two filters has no safe order.

**Fix.** A topic's subscriptions are one record, so the first step that changes one carries all others (`TopicRequest.other_subscriptions`), and the controller checks and writes them together.

**Rejected.** Widening each filter to what the old and the new one share first: the queue would receive messages that neither file routes to it.

**Cost.** One field, and an overload of `TopicAdmin.putSubscription`. A controller before 0.5.1 ignores the field, and the following steps then work as before. A refusal of any subscription is reported at the first changed one.

**Test.** `QueueApplyTest.filtersOfOneTopicChangeTogetherOrNotAtAll`.
