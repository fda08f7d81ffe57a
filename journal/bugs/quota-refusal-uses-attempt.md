# A quota's refusal used an attempt after a change of the leader

**Found by** a model tester. With `max_attempts` 1, a healthy message was dead-lettered when the leader changed between the refusal of its commit and the worker's nack.

**Cause.** The lease had two flags for a refused commit. The stored one spared the attempt at an expiry, and one in memory spared it at a nack.

**Fix.** Both now read the stored flag, which needs no new field. As a result, a nack after a commit that got `OVERLOADED` is a deferral too, which matches the expiry of such a lease.

**Test.** `QuotaScenarioTest.refusedCommitUsesNoAttemptAfterAFailover`.
