# One row that a quota refused stopped OutboxRelay for all queues

**Found by** a model tester: a later row for another queue had not arrived after 40 s, nothing was held, and the relay opened an epoch per second.

**Cause.** `QUOTA_EXCEEDED` was missing from the refusals that concern one row, so the relay retried that row for ever.

**Fix.** Such a row is held and reported like one for an unknown queue. It needs an operator's release, also if the quota has room again.

**Test.** `OutboxRelayTest.rowThatAQuotaRefusesIsHeldWhileOthersArrive`.
