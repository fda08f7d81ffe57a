# OutboxRelay sent a row twice after a copy of its database

**Problem.** The relay tried to tell, by timestamps, which pending rows predate a restore or a copy, so that it could continue with the others.
Six fixes ([one](outbox-copy-repeats-row.md), [two](outbox-copy-renamed-early.md), [three](outbox-restore.md)) left three duplicates: a database clock that was set back, a faster broker clock, and
[a prepared transaction](outbox-copy-repeats-prepared-row.md). The states with and without the duplicate are equal in both systems, so no further rule could end the family.

| Option | Assessment |
|---|---|
| A UUID per row, as an idempotency key | Correct within a window, but it costs a stored record per message. Not built. |
| Hold all visible rows at the evidence, and continue | It misses a prepared transaction that commits later. |
| Stop until the operator resumes | Chosen. It needs no clock, and removes four columns and five conditions. |

**Details.**

- The stop is a column of the counter, so it covers standby relays and restarts.
- At the stop, the counter takes Tiller's position. A flag that told the next epoch to accept any position was rejected: a copy taken while it is set would accept too.
- The resume locks the outbox. A prepared transaction keeps its locks across restarts and base backups, so the lock waits for exactly the rows that are not yet visible.
- A new name stops the relay only if a row or a prepared transaction is pending, so that an owner can name a new outbox.

**Cost.** Each restore or asynchronous failover needs an operator, who must also release the rows that were inserted before the resume.

**Tests.** The two expected failures in `OutboxClockTest` and `DatabaseEnvironmentTest` pass. The other restore tests now resume the relay, and assert the same stored rows.

## A publication of all tables

`CREATE PUBLICATION ... FOR ALL TABLES` made each update of the counter fail, because that table and `outbox_held` had no replica identity. Both now use the whole row.
