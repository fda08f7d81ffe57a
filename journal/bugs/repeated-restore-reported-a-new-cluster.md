# A repeated restore said that it had formed the cluster

**Found by** a model tester. The [comparison of old backups across attempts](restore-chose-an-older-backup.md) introduced it.

**Symptom.** With backups of release 0.4 on a slow S3, a second restore printed "Formed cluster", although it had changed nothing.

**Cause.** The client believed `already_formed` only in the first answer, because its own earlier request may have formed the cluster. The first answers now only said that the comparison continued.

**Fix.** An answer without a backup ID has started no load, so the client still believes the next one.

**Limit.** The command of 0.5.0 keeps the wrong line against newer brokers, under the same conditions.

**Test.** `BackupOrderScenarioTest.repeatedRestoreReportsTheFormedClusterAfterALongComparison`
