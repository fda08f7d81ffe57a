# A held output could expire before it was ever deliverable

**Found by** a model tester, by reading; a unit test confirmed it. While one destination of a commit is down, its other outputs are held. If that outlasted their TTL, they were
deleted at their release, although their own shard was healthy and a worker waited all along. So were the messages behind them.

**Cause.** The TTL runs from the moment at which a message joins its key, and nothing accounted for a hold.

| Option | Assessment |
|---|---|
| Start the TTL at the release | A shard learns of a release only by asking, and forgets it in a failover. A message that expired long ago would be revived by the first worker. |
| Pause the queue's TTLs while any key waits | Under steady load some key always waits, so nothing would expire. |
| Pause a key's TTLs while a worker waits for its held head | Chosen. It returns exactly the time that the hold has taken. |

**Cost and limits.** One map entry per waiting key of a queue with TTLs. Pauses below a tick are ignored. They are not written, and a leader remembers the last 16,384 keys, so after
a failover of the destination as well, the TTL again counts from the arrival.

**Tests.** `MessageTtlTest.timeInWhichAWorkerWaitsForAHeldOutputDoesNotCountTowardsItsKeysTtls` and `heldOutputThatExpiredWithoutAWorkerIsNotDelivered`.
