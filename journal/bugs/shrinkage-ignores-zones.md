# A shrinkage put the controller's majority into one zone

**Found by** a model tester of [the fix that caused it](sole-replica-on-missing-volume.md).

**Symptom.** The zones were a, a, b, b and c. A broker of b died, and that of c restarted empty. The controller shrank to a, a and b, and did not survive the loss of zone a.

**Cause.** The planner removed a voter that lacked a waiting shard's data before it considered zones.

**Fix.** It does so only if one voter will remain, or several lack such data. Three voters tolerate the rollback of one by a late mount.

**Tests.** `ControllerShrinkageTest`.
