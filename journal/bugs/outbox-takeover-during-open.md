# A takeover while a relay opens its producer holds pending rows

**Found by** a model tester.

**Symptom.** PostgreSQL restarted under three relays, and a lock of 9.5 s on `outbox_counter` began while the broker was paused.
19,400 of 20,000 rows were held as "may have been sent". They stay in `outbox_held` until an operator releases them.

**Cause.** The active relay cannot renew its lease during the lock, and a standby takes over before the new epoch is recorded.
An unrecorded epoch after a restart is also the trace of a restore or a copy, so the rows from before the restart are held.

**Fix.** The relay [ignores epochs that stored nothing](outbox-unused-epochs.md).

**First fix, removed.** A standby read the expired lease under the row lock, and took over only if the counter was unchanged 500 ms later. That covered the lock, but not a relay that is killed or paused.

**Failed attempt.** Ignoring an unrecorded epoch if Tiller's sequence is the one before the first numbered row, or else the counter's last, covered those too.
But a numbered row that someone deletes looks like a sent one. A row that a copy of the database had sent with that sequence was then stored twice, which
`rowThatACopySentWithTheSequenceOfADeletedRowIsHeld` shows.

**Tests.** In `DatabaseEnvironmentTest`: `lockOnTheCounterDuringTheFirstOpenAfterARestartHoldsNoRow` and `takeoverDuringTheFirstOpenAfterARestartHoldsNoRow`.
