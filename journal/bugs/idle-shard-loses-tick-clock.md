# An idle shard lost its tick clock, and SQS's five minutes grew with every outage

**Found by** two model testers. A message with a TTL of 60 s was delivered after 78 s, once its idle shard's leader had stopped. And a FIFO queue dropped a new message as a duplicate
305 s after the first, once its brokers had been restarted in turn.

**Cause.** Only a batch stores the tick clock, and nothing asked for one on behalf of TTLs. A new leader therefore continued from the last write. The clock also stands still without a
leader, which is right for a minimum but not for a deduplication ID, whose five minutes are a maximum too.

**Fix.** `ShardMetadata.limitTickClockLag` requests a batch when the logged value lags. All uses of both clocks were checked:

| Use | Clock | If the clock is slow | Now |
|---|---|---|---|
| Leases, backoffs | Shard clock | A later redelivery | Unchanged: logged every 250 ms while there are deadlines |
| Message TTL, and the pace of its sweeps | Tick clock | An expired message is delivered | Logged every tick while such messages wait |
| State TTL | Tick clock | A later deletion | Logged every 10 s |
| Idempotency window | Tick and wall clock | A later trim | Unchanged: logged every 10 s |
| SQS deduplication ID | Tick clock | **A new message is dropped** | For an earlier leader's record, wall clocks can end it too |
| Sessions, `min_idle_ms`, revocations, receipts | Tick clock | Rows stay longer; a lower bound is lower | Unchanged |

Using the leader's wall clock alone for the ID was rejected: one jump would store a real duplicate. The first fix required the request's date to agree, which [was not enough](clock-jump-ends-deduplication-id.md). The ID still lasts too long after
an outage if the sender's clock is behind the broker's, or the broker's behind the sender's, by at most that difference.

**Cost.** Two empty log entries a second for an otherwise idle shard with waiting messages that have a TTL.

**Tests.** `MessageTtlTest.idleTimeOfEarlierLeadersCountsTowardsTheTtl` and `emptyQueueWithATtlWritesNothing`; `IdempotentSendTest.exactWindowEndsDuringAnOutageButNotByOneFastClock`.
No simulated shard had been idle. One seed in ten now ends with `IdleExpiryCheck`, which catches the planted `idle-shard-logs-no-clock` at seed 117.
