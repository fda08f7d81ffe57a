# A former leader read its migrated replica

A model tester and the simulator found it before a release. After a shard had moved to another event loop, its broker halted with a `NullPointerException`.

## Cause

The timer of the shard's shared rate limit outlived the service, and asked the replica for its write delay while no loop owned it.

## Fix

A stopped service has a delay of 0.

Tests: `WriteDelayTest.stoppedServiceReadsNoDelayAfterAMigration`.
