# Python and TypeScript abandoned a release in a long outage

**Found by** a tester (a model), who killed the only broker for 130 s while handlers ran.

**Symptom.** With `max_attempts` 1, keys whose handlers had succeeded were parked with "lease expired".

**Cause.** The commit and then the release were each retried for `send_timeout`. The worker then forgot the lease, whose clock stands
still in an outage. Java's next subscription revokes such a lease, but HTTP has no subscription.

**Fix.** A release is retried until it has a final answer, a renewal shows that the lease has ended, or the worker's close times out.
A nack kept its timeout, because an expiry counts the attempt too. That was [wrong for a deferral](deferral-abandoned-in-long-outage.md).

**Failed attempt.** With no other limit, `ConformanceTest.leaseThatCanBeNeitherCommittedNorReturnedIsLeftToExpire` failed: behind a proxy
that passed only renewals, the key stayed leased. So a release is also abandoned after two timeouts during which a renewal succeeded.

**Cost.** Behind such a proxy, the lease expires one `send_timeout` later than before, or after two renewals if that is longer.

**Tests.** The two tests of a retried release in `test_worker.py` and in `worker.test.js`.
