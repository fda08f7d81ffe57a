# A takeover while a relay opens its producer holds pending rows

**Found by** a model tester. **Open.**

**Symptom.** PostgreSQL restarted under three relays, and a lock of 9.5 s on `outbox_counter` began while the broker was paused.
19,400 of 20,000 rows were held as "may have been sent". They stay in `outbox_held` until an operator releases them.

**Cause**, from reading the code. The active relay cannot renew its lease during the lock, and a standby takes over before the new epoch is recorded.
An unrecorded epoch after a restart is also the trace of a restore or a copy, so the rows from before the restart are held.

**No fix was tried.** Renewing with the time after the wait would not be enough, because a standby can get the lock first. A fix has to record in the counter
that an epoch is being opened, and must still detect a copy that opened the same epoch. A mistake there would send rows twice.

**Test.** `DatabaseEnvironmentTest.takeoverDuringTheFirstOpenAfterARestartHoldsNoRow` is expected to fail. A trigger stands for the takeover.
