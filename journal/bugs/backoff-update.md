# An update of `retry_backoff_ms` changed `max_retry_backoff_ms`

**Found by** the `features` tester, a model.

**Symptom.** With limits of 1 s and 5 s, setting the first to an hour and back left the maximum at an hour.

**Cause.** Every change raised the maximum to the new first backoff, although an update must leave omitted settings alone.

**Fix.** Only the default of a new queue follows `retry_backoff_ms`. An update above the maximum is refused, as `lease_ms` above `max_hold_ms` is.

**Cost.** Such an update must now set both values.

**Test.** `QueueCatalogTest.longBackoffRaisesOnlyTheDefaultMaximumOfANewQueue`
