# After a restore of Tiller and the database, the outbox relay sent rows twice

**Found by** a model tester, who followed `examples/README.md`. The database's backup had five pending rows, and Tiller's later backup had their messages.

**Cause.** The relay compares Tiller's sequence with its counter once it has opened its name. After a restore of Tiller the open fails, so nothing compared them. The operator's
deletion and reset of the name then erased the evidence.

**Fix.** If its epoch has expired, the relay opens the name once without an epoch, only to compare. If the database is behind, it stops as after any restore of the database.

Describing the producer would need the right to read all queues. Stopping at every expired epoch would make the operator review all pending rows after a deleted name too.

**Cost.** None.

**Test.** `OutboxRestoreTest.relayStopsIfItsEpochHasExpiredAndTillerIsAhead`.
