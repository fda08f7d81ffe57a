# One unreadable sector of the end marker prevented every start

**Found by** a model tester.

**Symptom.** With a read error in either block of `end-marker`, the broker exited with "cannot open the WAL: Input/output error". The log and the other block were intact.

**Cause.** Both blocks were read in one call.

**Fix.** Each block is read separately, and an unreadable one counts as damaged. If both are, the error names the file.

**Test.** `WalRecoveryTest.unreadableBlockOfTheEndMarkerCountsAsDamaged`
