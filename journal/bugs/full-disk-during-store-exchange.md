# A full disk during the exchange of a repaired store left it closed

**Found by** a model tester, by reading. It has shown only in a test.

**Symptom.** If the copy of a damaged store lacked space to open, the checkpoint writer repeated the step on the closed original, which fails every
read and write.

**Cause.** The writer repeats each step that lacks space, but `installCopy` cannot be repeated once it has closed the stores.

**Fix.** The exchange is durable by then, so the replaced store is deleted at once and the copy is opened again. If others fill that space too, the
broker exits with an error that names the cause, and its next start uses the copy.

**Cost.** In that case, reads wait for the deletion.

**Test.** `DamagedStoreTest.repairCompletesIfTheVolumeFillsBeforeTheCopyOpens`
