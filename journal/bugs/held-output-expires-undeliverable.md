# A held output could expire before it was ever deliverable

**Found by** a model tester, by reading; a unit test confirmed it. While one destination of a commit is down, its other outputs are held. If that outlasted their TTL, they were
deleted at their release, although their own shard was healthy and a worker waited all along. So were the messages behind them.

**Cause.** The TTL runs from the moment at which a message joins its key, and nothing accounted for a hold.

| Option | Assessment |
|---|---|
| Start the TTL at the release | A shard learns of a release only by asking, and forgets it in a failover. A message that expired long ago would be revived by the first worker. |
| Pause the queue's TTLs while any key waits | Under steady load some key always waits, so nothing would expire. |
| Pause a key's TTLs while a worker waits for its held head | Chosen. It returns exactly the time that the hold has taken. |

The first fix kept the pauses in the leader's memory, so the TTL counted from the arrival again after a failover of the destination. From feature level 5, the key's row has their sum.
A pause is written once it has lasted a tick, marked as open, and again at its end. The next leader ends an open pause at its own start, and its first sweep loads those keys.
Writing every waiting key at each tick would need no such mark, but an outage can leave hundreds of thousands of keys waiting.

**Cost and limits.** Two map entries per waiting key of a queue with TTLs, and one reference in every key in memory. A pause below a tick is ignored and writes nothing, so a failover in its first
two ticks can lose it. The time from a new leader's start to the worker's return counts. A leader that fails before it has loaded a key adds its own period to that key's open pause.
Below level 5, a pause is forgotten when its key leaves memory or the leader changes.

**Tests.** `MessageTtlTest.timeInWhichAWorkerWaitsForAHeldOutputDoesNotCountTowardsItsKeysTtls`, `newLeaderKeepsTheTimeInWhichAWorkerWaitedForAHeldOutput`,
`pauseOfAHeldOutputEndsWithItsLeaderIfNoWorkerReturns` and `heldOutputThatExpiredWithoutAWorkerIsNotDelivered`.
