# A takeover while a relay opens its producer holds pending rows

**Found by** a model tester.

**Symptom.** PostgreSQL restarted under three relays, and a lock of 9.5 s on `outbox_counter` began while the broker was paused.
19,400 of 20,000 rows were held as "may have been sent". They stay in `outbox_held` until an operator releases them.

**Cause.** The active relay cannot renew its lease during the lock, and a standby takes over before the new epoch is recorded.
An unrecorded epoch after a restart is also the trace of a restore or a copy, so the rows from before the restart are held.

**Fix.** Renewing with the time after the wait would not be enough, because a standby can get the lock first. A standby now reads the expired lease under the row lock,
waits 500 ms, and takes over only if the counter is unchanged. The active relay writes in that time. A released lease has no holder and is taken at once. The rules that hold rows are unchanged.

**What remains.** Rows are still held if the relay is killed, paused or disconnected between the open and its record, or if a second long lock begins before it has renewed the lease.

**Failed attempt.** Ignoring an unrecorded epoch if Tiller's sequence is the one before the first numbered row, or else the counter's last, fixed the test of that case.
But a numbered row that someone deletes looks like a sent one. A row that a copy of the database had sent with that sequence was then stored twice, which
`rowThatACopySentWithTheSequenceOfADeletedRowIsHeld` shows. The relay would need the epoch of the producer's last send, which an open does not return.

**Cost.** A takeover takes 3.5 s instead of 3 s, and a standby runs one more query per poll.

**Tests.** In `DatabaseEnvironmentTest`: `lockOnTheCounterDuringTheFirstOpenAfterARestartHoldsNoRow`. `takeoverDuringTheFirstOpenAfterARestartHoldsNoRow`, in which a trigger
stands for the paused relay, is expected to fail.
