# Abandoned calls that waited for another shard filled the pool for frames

**Found by** a model tester.

**Symptom.** A commit with an output for a down shard was repeated 110,000 times per second, on connections that closed after 100 ms. The pool for frames stayed at 106 MiB,
and sends of 100 KB or more to a healthy shard timed out.

**Cause.** Each call in `WaitingReplies` kept 256 bytes of that pool for 5 s, also after its connection had closed.

**Fix.** A disconnect ends the wait as its timeout would. Waits now expire in any order, so `WaiterList` removes expired waiters in batches instead of searching for each.

**Not chosen.** Charging these calls to the pool for waiting reads: once that is full, commits for healthy shards would also time out after 20 ms.

**Cost.** Each call that waits for another shard adds and removes one entry of a hash set (not measured). Calls on open connections still keep their 256 bytes for up to 5 s.

**Test.** `WaitTimeoutTest.waitEndsWhenItsCallerDisconnects`
