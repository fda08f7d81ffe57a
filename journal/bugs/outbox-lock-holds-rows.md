# A long lock on the outbox moved all pending rows to `outbox_held`

**Found by** a model tester, as a regression of [the examples' timeouts](examples-silent-database.md).

**Symptom.** After a lock of 45 s, in the mode of `CREATE INDEX`, 19,700 of 20,000 rows were held as "may have been sent".

**Cause.** A lock timeout made the relay reconnect and open the producer again, and the next timeout kept it from recording that epoch. An unrecorded epoch
beside sent rows is the trace of a copy of the database. Standbys that took over during the lock left the same trace.

**Fix.** The relay repeats a statement after a lock timeout, on the same connection and in the same epoch. Each statement is its own transaction, so the timeout
has rolled it back. The timeout is 5 s, so that several waits in one statement stay below the socket timeout. A relay also waits until `outbox` and `outbox_held` are writable
before it takes the lease. That alone would not do: a migration's next lock can arrive before the epoch is recorded.

**Cost.** One more statement for each attempt to take the lease, and a warning every 5 s during a lock.

**Tests.** In `DatabaseEnvironmentTest`: `lockTimeoutsAfterASendHoldNoRow` and `relayOpensNoEpochWhileTheOutboxIsLocked`.

**The same mistake in `LedgerWriter`.** Each lock timeout counted an attempt, so a long lock could park a payment. The writer now repeats its transaction.
The test is `lockTimeoutCostsAPaymentNoAttempt`.
