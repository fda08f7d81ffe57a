# `queue apply` created an object again that was deleted during the run

**Found by** reading [an earlier fix](repeated-apply-skipped-confirmation.md), and reproduced in the simulator. A deleted topic, subscription or quota came back without a printed change, the topic with the default idempotency window.
An entry with a change came back as an "update", without the settings that the file omits.

**Cause.** The writes that confirm or change an entry also create it.

**Fix.** An entry that existed when the plan was made is written with `update_only`, so the run stops with `CONFLICT` or `QUEUE_NOT_FOUND`. A repetition prints the creation.
Reading the entry again before its write was rejected, since that only shortens the race.

**Cost and limits.** Two request fields and three methods of the Java client. A controller before release 0.5.1 ignores the fields.
A subscription whose filter the file changes is still created again, and printed as an update. It has no setting that the file could omit.

**Test.** `CatalogConfirmationTest.objectThatIsDeletedDuringARunIsNotCreatedAgain`.
