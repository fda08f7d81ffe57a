# A full quota refused commits that added nothing, and a raised one still refused sends

**Found by** a model tester. At `max_bytes`, a commit was refused that replaced a timer by one of the same size, cancelled a large timer and set a small state, or published to a topic whose subscribers were
outside the quota. Separately, a send got "has reached its max_bytes of 1000000000" with 2 KB in use, seconds after the limit was raised.

**Causes.** `GrowthLimiter` never subtracted a replaced timer, and charged a topic, which stores nothing. And a shard that had not used a quota took the controller's last "full" to mean
"as many bytes as the current limit".

**Fixes.** The check subtracts each replaced timer that is not yet due, and counts an output to a topic only if a copy stays under the topic's quota. It counts once, not per copy, so no commit is refused that was accepted
before. A shard now remembers the limit at which a quota was full, and the controller compares its sums with the current limits in every answer. Sending the used bytes instead would have needed a new field.

**Cost.** None without quotas.

**Tests.** `QuotaScenarioTest.fullQuotaAdmitsACommitThatReplacesATimerOrPublishesElsewhere` and `raisedQuotaAdmitsASendInAShardThatHasNotUsedIt`.
