# A RedrivePolicy turned off a native queue's isolated attempts

**Found by** a tester (a model), who set the policy through SQS on a natively created queue with a Python worker.

**Symptom.** One message that crashed the worker took five healthy ones to the dead-letter queue. No native setting showed or undid the change.

**Cause.** `SetQueueAttributes` set the hidden `isolation_disabled` whenever it changed the dead-letter queue.

**Fix.** Only `CreateQueue` sets that flag, as the manual says.

**Not done.** Deciding per receive would suit queues with both kinds of consumer, but each lease would have to store its kind.

**Cost.** SQS consumers of a natively created queue get its last attempts one at a time, as they did if its dead-letter queue was set natively.
A queue that already has the flag keeps it until it is created again, because nothing records which API created it.

**Test.** `MessagingTest.nativeQueueKeepsItsIsolatedAttemptsWithARedrivePolicy`.
