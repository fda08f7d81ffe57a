# A crash can still use up another message's last attempt

**Found by** the model that wrote [the isolation of last attempts](../crashing-handlers.md). **Case 2 is fixed; cases 1 and 3 are open.**

**Symptom.** A message whose handler ends its process parks or dead-letters a healthy one in three cases, each reproduced in the simulator:

1. `max_attempts` is 1.
2. The healthy message's last attempt follows a nack.
3. A process receives the crashing message while another of its receives runs an isolated attempt. Tiller's workers pause for that.

**Cause.** The brokers see only that several leases expired together. They cannot tell which handler crashed, so a message is safe only if
its last attempt runs alone, or if it gets a further one.

**Fix of case 2.** The expiry of a last attempt after a nack is not counted, so the attempt is repeated in isolation. That costs nothing
without an expiry. With one, a handler runs once more than `max_attempts`, and the message waits for a worker instead of being parked.
That breaks the rule that every expiry counts as an attempt. It was kept as the lesser fault: a further run has no second effect in Tiller,
whereas a healthy dead letter loses its order. No fix avoids both faults and keeps such attempts concurrent: by the argument of case 1, a last attempt that a
crash has ended must either count or run again.

**Case 1 has no fix that keeps the documented behaviour.** With `max_attempts` 1, a message runs once, and keys run concurrently. A crash
therefore ends a healthy message's only run, and it can neither commit nor run again.

**Nor has case 3.** Compare two histories with one caller. In the first, one process holds a healthy isolated attempt, receives the crashing message and dies.
In the second, two processes behind one proxy each die of their own message. The brokers get the same requests in both, and must park the isolated message in the
second. They can only prevent the history, by granting that caller nothing else during an isolated lease. That lease may be renewed for 12 hours, and other keys
must keep flowing. A bounded pause fails for a slower handler, and a further attempt can meet the same crash again.

**Attempts.**

| Attempt | Result |
|---|---|
| Isolate every last attempt | Built and discarded. It fixes cases 1 and 2. But a queue with `max_attempts` 1 then has one lease at a time in the whole cluster, and 24 tests of dead-lettering, parking and redrives fail. During an outage of a dependency, every last attempt would also pause its worker's other queues. |
| Isolate a last attempt after a nack, instead of repeating it | Built and discarded. It keeps `max_attempts` exact, and case 2 passes with a Java worker. But it costs time without any crash. In one simulated run with 2,000 messages, of which 5% always fail, 64 handlers of 200 ms and `max_attempts` 3, the queue drained in 27.6 s instead of 6.0 s. Concurrent receives would also lose their protection, as in case 3. |
| A further, isolated attempt | Built and removed earlier. A handler then runs more often than `max_attempts`, which a user who sets 1 relies on. |
| Pause a caller's other receives on the shard during an isolated attempt | Built and discarded. Case 3 still failed. |
| Also wait until the queue has no other lease | Built and discarded. Case 3 passed with both messages on one shard, and failed with two shards. Two tests of the promise that other messages keep flowing failed. For several shards, each would have to stop and drain the caller's grants, and all processes behind one proxy would pause. |

No message is lost in these cases: it is parked or in the dead-letter queue, and a retry or redrive delivers it again.

**Tests.** `LeaseTest.expiredLastAttemptAfterANackIsRepeatedOnceInIsolation`, and the three `crashSpares` tests in `CrashingHandlerScenarioTest`.
Those of cases 1 and 3, and `IsolationBacklogTest.expiredLastAttemptAfterANackIsRepeatedOnceInIsolation`, check the behaviour that the guarantees define: a shard cannot know the cause of a crash.
