# OutboxRelay's single sends could take another relay's sequence

**Found by** a model tester, by reading. Another model reproduced it with real processes.

**Symptom.** A relay was paused between reading a row and sending it. The broker's disk and the database were then replaced by copies from before its epoch, and a second relay
opened the same epoch. The first one resumed and stored its row. The second gave that sequence to a new row, which was dropped as a duplicate and deleted from the outbox.

**Cause.** The sends [of one row at a time](relay-stalls-on-max-depth.md) named the producer without the number of its open. That number tells two opens with one epoch apart,
and lets a shard [notice the rollback](rollbacks-stop-the-shard.md). Batches always had it.

**Fix.** `NamedProducer.getId` returns the numbered name, and the relay sends with it. No other program in the repository sends with a bare name.

**Cost.** One more method in that interface. The relay needs the client of its own release.

**Test.** `OutboxBrokerRollbackTest`.
