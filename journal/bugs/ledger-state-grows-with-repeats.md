# LedgerWriter needed quadratic time for repeated payments

**Found by** a model tester. After a restore of Tiller, the writer got an account's 6,000 payments again, and fell from 87 to 8 per second.

**Cause.** [The state](ledger-redrive-hides-rollback.md) kept the ID of every repeated payment since the last new one, and each payment read them all. It would finally have exceeded the limit of a state's size.

**Fix.** Beyond 8 IDs, the transaction inserts a checkpoint row into `applied_messages`, whose ID replaces them. A rollback that loses any of those payments also loses the later checkpoint.

**Rejected.** Keeping only the last IDs: a repeated payment may be older or newer than any other. A sequence column: it would need a migration.

**Cost.** One row for each 8 repeated payments. A rollback that loses only a checkpoint parks the key although its balance is right.

**Test.** `LedgerRollbackTest.stateStaysSmallAndShowsARollbackAfterManyRepeatedPayments`.
