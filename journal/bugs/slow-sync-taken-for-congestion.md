# Syncs that become slow under load count as congestion

**Found by** a model tester. **Open.**

**Symptom.** Under 2,500 sends/s of 16 KB, the syncs of disks without a byte limit rose from 1 to 60 ms. The cluster then saved 1,800 to 2,000 sends/s, and release 0.4 all of them.

**Cause.** `SyncLatency` learns only the part of a flush that its bytes cannot explain at 32 MiB/s. A flush of 2.4 MB in 60 ms is also what a saturated disk of 40 MB/s shows.

**Considered, not built.** The two differ in whether the duration follows the size. But checkpoints that share a saturated disk also make it independent of the size,
and an estimate that is too high disables the admission that prevents a [collapse](overload-collapsed-the-commit-rate.md).

**Test.** `SyncLatencyTest.syncsThatBecomeLongUnderLoadAreLearned` is expected to fail.
