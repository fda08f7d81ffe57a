# Each reconnect or takeover of OutboxRelay waited 20 s for a full queue

**Found by** a model tester. With one queue at its `max_depth` and a fault every 12 s, the other queues' rows were up to 56 s late.

**Cause.** The postponed queues are in the memory of one relay and connection. Its successor sent their rows in a batch, which the producer retries until its timeout.

**Fix.** A relay that has just connected or stood by sends the rows that it finds numbered, and its own first batch, one at a time. Postponed rows are the oldest, so it meets them there, and is refused at once.
Storing the postponements in the database was rejected, since it changes the users' schema.

**Remaining.** If the full queue's first row follows that batch, a new relay still waits 20 s once.

**Cost.** Up to 200 round trips at each start. A queue that is full only for that moment is postponed for 10 s.

**Test.** `OutboxRelayTest.newRelayPostponesAFullQueueWithoutWaitingForABatch`. `rowsOfAQueueAtItsMaxDepthWaitWhileOthersArrive` now fills the outbox of a running relay, so that it still covers a refused batch.
