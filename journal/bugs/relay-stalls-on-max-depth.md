# One queue at its `max_depth` stopped OutboxRelay for all queues

**Found by** a model tester: a later row for another queue had not arrived after 140 s, and nothing was held.

**Cause.** The relay's rows have consecutive sequences, and it retried a row that got `OVERLOADED` for ever.

**Fix.** After `OVERLOADED`, the relay sends its numbered rows one at a time, to learn which is refused. It takes back the sequences from that row on, and numbers no row of that queue for 10 s.
The next batch, and the one after that pause, are also sent one row at a time, through the low-level client, which reports a full queue at once.

Sequences are taken back only after a definite refusal of the only send in flight, and the epoch then ends. A database that is restored to the earlier numbering therefore lacks the epoch of the later sends, which stops the relay.

| Rejected option | Reason |
|---|---|
| Hold the row, as [for a quota](relay-stalls-on-a-quota.md) | A backlog that workers clear would need an operator, and so would a general overload, which has the same code. |
| Blame the first row of a refused batch | The batch is refused as a whole, so that row may belong to a healthy queue. |

**The first version starved a queue**, as a second model tester found: one with a `max_depth` of 20 got 4 rows per second, since single sends filled it and each refusal postponed it again.
A queue that has accepted a row of the batch is now left to the producer's retries.

That tester also stopped the relay with a full quota that also covered `outbox.refused`. Such a notice is postponed in the same way.

A queue that is full but drains within the send timeout [needed another fix](slow-full-queue-delayed-the-relay.md).

**Cost.** The relay's send timeout is 20 s instead of 60 s, and all queues wait that long when one becomes full. While it stays full, the relay opens an epoch every 10 s.

**Tests.** `OutboxRelayTest`: `rowsOfAQueueAtItsMaxDepthWaitWhileOthersArrive` and `noticeThatAQuotaRefusesWaitsWhileOtherRowsArrive`.
