# After a broker's advertised address changes, `cluster init` cancels itself

**Found by** a model tester.

**Symptom.** An init got `UNAVAILABLE`, and its arbiter restarted with another advertised address. Each later init got `OUTCOME_UNKNOWN`,
until the broker that remembered the old address was restarted.

**Cause.** The old address still reaches the arbiter. `ClusterInitialization.cancelOtherAttempts` took a new promise through it,
but did not store that under the new address, so the order carried an outdated nonce.

**Fix.** The new promise is stored under the address that it names. This costs nothing.

**Test.** `InterruptedInitTest.initSucceedsAfterTheArbiterRestartsWithAnotherAddress`.
