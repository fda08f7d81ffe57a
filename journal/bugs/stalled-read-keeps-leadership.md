# A leader whose reads hung kept its shards

**Found by** a model, as a limit of [the detection of slow brokers](../partial-failures.md). Its backlog was not delivered for as long as the fault lasted.

**Cause.** Only the log and the checkpoint were watched.

**Fix.** A scan or a batch of point reads that has been in flight for 1 s counts like [a stalled checkpoint](stalled-checkpoint-keeps-leadership.md): as the broker's delay,
and after 5 s the loop transfers its leaderships. Shorter reads, and the wait for a turn, do not count, because draining a backlog causes them.

**First attempt.** It timed only point reads. A model tester found that after a restart, a leader whose first hung read was a scan kept its shard and was reported healthy.
It also [mistook slow reads for hung ones](slow-reads-move-leaderships.md).

**Cost.** One list entry per scan or batch.

**Test.** `StalledReadTest`
