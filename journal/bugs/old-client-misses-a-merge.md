# A Java client of 0.3 that misses a merge recovers

**Reported by** the design of [merges](../merges.md), from reading that client's routing table, which never removes a shard. It was a known issue without a test.

**Result.** A test that was meant to fail passes with the real client. That release also has `LostSplitDetector`, for restores: if a whole view lacks one of its splits, it asks the
predecessor about the split's key, and resets its table if that succeeds. A merge looks the same to it.

Nothing was changed. Merges still wait for such clients, since only one that was paused during the merge has been tested.

**Test.** `RollingUpgradeTest.clientOfRelease3ReachesAShardThatMergedWhileItWasPaused`.
