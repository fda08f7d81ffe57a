# A copy that was renamed before the first epoch sent the copied rows

**Found by** a model tester.

**Symptom.** A base backup from before the relay's first start was given a new producer name. Both databases sent its pending row.

**Cause.** The relay recognizes a new name by the epoch 0 beside an earlier epoch's incarnation, and there was none.

**Fix.** Before the first epoch, a trigger marks the rows and prepared transactions that exist when the name changes. Comparing names in the relay was
not built: it would also hold the rows inserted after an owner has chosen a name for a new outbox.

**Cost.** An owner who first inserts rows and then chooses a name must release them.

**Test.** `DatabaseEnvironmentTest.copyThatIsRenamedBeforeAnyEpochHoldsOnlyTheCopiedRows`.
