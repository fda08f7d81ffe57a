# Admission by delay starved producers

A model tester found three cases before a release, in which sends timed out that release 0.4 saved: beside a slow worker, beside writers that ignore the delay, and on a disk with long syncs.

## Cause

Each was a delay that the limited shard had not caused, and so could not remove.

## Fix

[The design](../admission-by-delay.md#what-a-tester-found-in-it) has the fix of each.

Tests: `FlowControlTest`, `AdmissionRateTest` and `SyncLatencyTest`.
