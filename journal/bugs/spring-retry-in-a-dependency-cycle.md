# A retried Spring bean in a dependency cycle repeated its outputs

**Found by** a model tester, with `spring.main.allow-circular-references`. All three calls of a retried service committed their outputs.

**Cause.** [The post-processor](spring-retry-in-another-bean.md) looked for proxies after initialization. Spring creates the proxy of a bean in a cycle earlier, and then passes only its target to that step.

**Fix.** `RetryRollbackPostProcessor` also prepares early references.

**Test.** `TillerListenerTest.callsThatAdviceRetriesCommitNothing` with `CallsRetriedServiceInCycle`.
