# LedgerWriter noticed a rollback only at an account's next payment

**Found by** a model tester. This remained after [the first fix](ledger-after-database-rollback.md): an account without a further payment stayed wrong, and nothing reported it.

**Cause.** Only the handler compared a key's state with the database.

**Fix.** The writer compares all states at its start, and repeatedly afterwards, and logs an error for each account that lacks a payment. A state is committed after its database transaction, so a payment in progress causes no false report.

**Rejected.** Checking only after a reconnect: a dump can be restored into a running server. Parking the key through a payment of 0: the writer would need the right to send.

**Cost.** One listing and one query for each 1,000 accounts, during at most a tenth of the time and at most every 10 s.

**Test.** `LedgerRollbackTest.accountWithoutAFurtherPaymentIsReportedAfterARollback`.
