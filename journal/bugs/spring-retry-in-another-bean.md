# A retried method of another Spring bean repeated its outputs

**Found by** a model tester, by reading. A listener passed its transaction to a service with a retry annotation, and the outputs of all three calls were committed.

**Cause.** [The rollback of failed calls](spring-proxies.md) was added only to the listener's own proxies.

**Fix.** `RetryRollbackPostProcessor` adds it to every proxied method that has a retry annotation and a `Transaction` parameter, also in lazy and prototype beans.

**Rejected.** Adding it to every proxied method with that parameter. A listener may catch a service's exception and rely on what it has staged, and an unrelated aspect would then discard that.

**Remaining.** The starter cannot see [a retry loop in the application's code](spring-retry-without-rollback.md), or a transaction that is passed inside another object.

**Test.** `TillerListenerTest.callsThatAdviceRetriesCommitNothing` with `CallsRetriedService`.
