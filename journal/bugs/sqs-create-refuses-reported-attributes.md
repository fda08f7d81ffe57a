# `CreateQueue` refused the attributes that its queue reported

**Found by** a model tester. A repeated creation with the reported `MessageRetentionPeriod` got `QueueNameExists`.

**Cause.** A queue without a TTL reports 14 days, and the controller compares settings. A native queue's lease or TTL with a fraction of a second had the same effect.

**Fix.** After that refusal, the gateway reads the queue, and repeats the creation without the attributes that it reports with the requested value. Parsing 14 days as no TTL would have kept messages that their owner wants expired.

**Cost.** A refused creation makes up to two more requests to the controller.

**Test.** `CompatibilityTest.existingQueueIsCreatedAgainOnlyWithTheAttributesThatItReports`
