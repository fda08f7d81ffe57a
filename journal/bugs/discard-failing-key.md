# A failing key could be discarded only while it was parked or in a backoff

**Found by** the `features` tester, a model.

**Symptom.** With `max_attempts` 0, a message whose leases expire has neither state. Its key was listed as stuck, and each discard got `CONFLICT`.

**Cause.** `KeyResolver` and the command checked the status instead of the failed attempts.

**Fix.** Both accept a first message that has failed and is not leased.

**Test.** `KeyResolutionTest.failingKeyWithoutABackoffCanBeDiscarded`
