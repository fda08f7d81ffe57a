# After a broker's advertised address changes, `cluster init` cancels itself

**Found by** a model tester. **Still open.**

**Symptom.** An init got `UNAVAILABLE`, and its arbiter restarted with another advertised address. Each later init got `OUTCOME_UNKNOWN`,
until the broker that remembered the old address was restarted.

**Cause.** The old address still reaches the arbiter. `ClusterInitialization.cancelOtherAttempts` takes a new promise through it,
but does not store that under the new address, so the order carries an outdated nonce.

**Possible fix.** Replace the promise under `promise.getAddress()`. It was not attempted, for lack of time.

**Test.** `InterruptedInitTest.initSucceedsAfterTheArbiterRestartsWithAnotherAddress`, which is expected to fail.
