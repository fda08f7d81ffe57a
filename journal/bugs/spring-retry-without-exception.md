# Resilience4j committed the outputs of calls that it had replaced

**Found by** a model tester, with Resilience4j 2.3.

| The method | Cause | Fix |
|---|---|---|
| Returns a failed future, or a result that the retry's predicate rejects | Only an exception caused a rollback. | The interceptor behind retry advice also rolls back when one invocation enters it again. |
| Calls `deadLetter` and throws, and its retry succeeds | A decision [outlives a rollback](spring-proxies.md), so the message was not committed. | That second entry discards it. |
| Takes the transaction as a type variable of its superclass | Only the erased parameter type was compared. | The variable is resolved. |
| Has a `fallbackMethod` in `@Bulkhead` or `@RateLimiter` | These were not among the retry annotations. | Any annotation with that attribute counts. |

**Rejected.** Rolling back whenever any advice repeats a call. An aspect that calls a method once per tenant would lose outputs. So the advice's class or aspect must have "retry" in its name.

A future that has already failed when it is returned is rolled back like an exception.

**Open.** If the advice rejects the last call's result and calls a fallback, both calls' outputs are committed. Resilience4j does both inside one aspect and calls the fallback on the target, so no interceptor sees either.
`callWhoseResultAFallbackReplacesKeepsNoOutput` is expected to fail.
Two ways to infer the fallback were considered and not built, since a wrong guess loses outputs. A result that differs from the last call's also comes from advice that only converts it.
Staging after the last call's return also comes from advice that adds an output, and a fallback need not stage anything.

**Cost.** One small map for each call of a proxied method that has a `Transaction`.

**Tests.** `RetryRollbackTest`, and `TillerListenerTest.callsThatAdviceRetriesCommitNothing` with `CallsRetriedGenericService`.
