# A lock on `outbox_counter` made several relays hold a whole backlog

**Found by** a model tester, after the fix for [locks on the outbox](outbox-lock-holds-rows.md), whose tests ran one relay.

**Symptom.** Three relays drained 40,000 rows from before a restart of PostgreSQL. After the counter's row had been locked for 9.5 s, 38,700 were held.

**Cause.** A lease's expiry comes from `now()`, which precedes the statement's wait for the lock. The lease had expired when it was granted, so the
next relay took it while the first opened an epoch that it could not record. That is the trace of a restore.

**Fix.** A relay renews a new lease before it opens the producer, and opens nothing if another relay has taken it. The tester suggested this.

**Failed attempt.** The tester found that `clock_timestamp()` instead of `now()` does not help.

**Limit.** A second long lock that starts between taking the lease and recording the epoch can still leave an epoch unrecorded, as a relay's crash can.
Such an epoch [no longer holds rows](outbox-unused-epochs.md).

**Cost.** One statement per epoch.

**Test.** `DatabaseEnvironmentTest.relaysThatWaitedForTheCounterOpenOneEpoch`
