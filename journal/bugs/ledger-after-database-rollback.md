# LedgerWriter lost payments silently after its database was rolled back

**Found by** a model tester, with a restore and with a failover to an asynchronous standby.

**Cause.** Tiller deletes a payment at its commit, and nothing compared the database with what had been committed.

**Fix.** The commit stores the payment's ID and the resulting balance as the key's state. The next payment's transaction checks that the database has that ID, and otherwise the key is parked with both values.

The writer does not correct the balance itself. Other programs may write it, and the IDs of the other lost payments are gone, so a redrive could apply one again.

Accounts without a further payment are checked since [a later change](ledger-idle-account-stays-wrong.md).

**Cost.** Two indexed reads and one state per payment.

**Test.** `LedgerRollbackTest`.
