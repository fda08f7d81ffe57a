# A redriven payment hid a rollback from LedgerWriter

**Found by** a model tester, by reading. Payment A was applied and then dead-lettered, B was applied, and A was redriven. After a rollback to between A and B, the next payment was applied without B.

**Cause.** [The state](ledger-after-database-rollback.md) named the last committed payment, which need not be the last applied one.

**Fix.** Only a payment that the database applies now replaces the IDs in the state. A repeated one is added to them, since it may be either older or newer than they are.

**Cost.** One more read for each repeated payment since the last new one.

**Test.** `LedgerRollbackTest.rollbackIsNoticedAfterTheRedriveOfAPaymentThatPrecedesIt`.
