# A backup that failed for disk space did not name the disk

**Found by** a model tester.

**Symptom.** A single broker that was low on space failed a backup after 30 s with "no broker has its snapshot".

**Cause.** A broker releases the snapshots of a cut below half of its reserve, and then simply reports none.

**Fix.** The error names that cause, and a restart, which is the other usual one. It does not say which applied, and still comes after 30 s: that needs a new field in the brokers' reports.

**Test.** `UploadPlanTest`
