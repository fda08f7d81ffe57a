# Resilience4j committed the outputs of calls that it had replaced

**Found by** a model tester, with Resilience4j 2.3.

| The method | Cause | Fix |
|---|---|---|
| Returns a failed future, or a result that the retry's predicate rejects | Only an exception caused a rollback. | The interceptor behind retry advice also rolls back when one invocation enters it again. |
| Calls `deadLetter` and throws, and its retry succeeds | A decision [outlives a rollback](spring-proxies.md), so the message was not committed. | That second entry discards it. |
| Takes the transaction as a type variable of its superclass | Only the erased parameter type was compared. | The variable is resolved. |
| Has a `fallbackMethod` in `@Bulkhead` or `@RateLimiter` | These were not among the retry annotations. | Any annotation with that attribute counts. |

**Rejected.** Rolling back whenever any advice repeats a call. An aspect that calls a method once per tenant would lose outputs. So the advice's class or aspect must have "retry" in its name.

**Remaining.** If the last call fails without an exception, its outputs stay, and the listener must throw.

**Cost.** One small map for each call of a proxied method that has a `Transaction`.

**Tests.** `RetryRollbackTest`, and `TillerListenerTest.callsThatAdviceRetriesCommitNothing` with `CallsRetriedGenericService`.
