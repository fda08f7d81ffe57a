# After a failover to a slow clock, a prepared row was sent twice

**Found by** a model tester.

**Symptom.** A lagging standby's clock was behind by more than the primary's uptime. A prepared transaction committed on both, and so was sent twice.

**Cause.** The relay compared the primary's start time with the time of the failover by the standby's clock.

**Fix.** The recorded time of a failover is at least that of each prepared transaction, which is from the primary's clock.

**Cost.** One read of `pg_prepared_xacts` after a restore.

**Test.** `DatabaseEnvironmentTest.preparedRowIsHeldAfterAFailoverToAServerWithASlowClock`.
