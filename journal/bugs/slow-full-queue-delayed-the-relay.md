# A full queue with a slow worker delayed OutboxRelay's other queues without a bound

**Found by** a model tester. Two queues got 50 rows per second each, and the worker of one with a `max_depth` committed 10. After 90 s the other queue was 69 s behind.

**Cause.** The relay sends in the order of the rows, and postponed a queue only after a batch's timeout. Each batch ended before that.

**Fix.** A named producer counts the attempts that a `max_depth` has refused. After a batch that met one, and at most once a second, the relay numbers no row of that batch's queues until the others have caught up,
or have had as much time as that batch. The skipped queues return half at a time, which separates the full one from the rest.
Only the choice of rows changes: the sends are as before, and no further sequence is taken back. The other queues wait for one batch of the full queue, which the send timeout limits to 20 s.

| Rejected option | Reason |
|---|---|
| Postpone the queue at each refusal, for a short time | Each time costs an epoch and a scan of the outbox, and rewrites 100 rows twice. |
| Skip the queues of every slow batch | A distant or busy cluster would get smaller batches when it can least afford them. |
| After a slow batch, first try each batch through the low-level client | Built, and it passed the tester's case. It also spared a new relay [its one wait](new-relay-waited-for-a-full-queue.md). But it added a second way to send a batch, a lookup of each name, and 110 lines to a program that must be one file. |

**Cost.** `NamedProducer.getMaxDepthRefusalCount` is new. While a queue is full, each of the others' batches scans its pending rows. If the others have a backlog too, a queue with a small `max_depth` is fed only half of the time.

**Test.** `OutboxRelayTest.otherQueuesOvertakeAFullQueueThatDrainsSlowly`.
