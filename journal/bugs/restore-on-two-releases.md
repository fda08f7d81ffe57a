# A restore or recovery assumed that every broker had the new release

**Found by** a model tester of the operator's tools, directly after feature level 5 was added, which had caused both cases.

| Symptom | Cause | Fix |
|---|---|---|
| A restore on brokers of 0.4 and 0.5 formed a cluster whose members refused each other. | A restored cluster always has the highest level. Until then, only brokers of that level could load a backup. | Each broker's promise has its protocol version, and a restore refuses an earlier one before anything is loaded. |
| `cluster recover --in-place` accepted a cluster at level 4, and its brokers of 0.4 then refused their directories. | The check named level 4 instead of the highest. | It requires the highest. |

**Rejected.** Restoring at the lowest level of the brokers: the rewritten rows have fields of level 5.

**Cost.** A cluster of 0.4 recovers in place with the command of 0.4, or through a backup with either.

**Tests.** `RollingUpgradeTest.restoreOnBrokersOfTwoReleasesIsRefused`, `InPlaceRecoveryTest`
