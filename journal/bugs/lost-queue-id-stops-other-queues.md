# After a restore, a lost queue stopped a Java client's other queues

**Found by** a model tester, who read the code. It was reproduced in the simulator.

**Symptom.** A worker got nothing from its other queues on the lost queue's shard. A producer's later sends to that shard waited behind
the send to the lost queue.

**Cause.** A shard answers a lost ID with `STALE_METADATA` indefinitely, and refuses the whole subscription or batch. The client only retried.

**Fix.** After 16 consecutive failures, the client asks the controller for the names, and treats an outdated ID like that of a deleted queue.
A send that may be stored gets `OUTCOME_UNKNOWN`.

A commit whose output had a lost ID failed at every attempt. The first fix dropped the cached IDs only at its timeout, which blocked the key for 60 s,
as another model tester showed. The commit now makes the same check and starts again. One with an unanswered attempt still waits for its timeout.

**Cost.** Lookups at the controller while a broker's catalog lags for that long.

**Test.** `LostQueueIdScenarioTest`.
