# A shard was listed as healthy while it refused commits

**Found by** a model tester. Commits with outputs for a shard on a full disk got `OVERLOADED` for 50 s, and their own shard stayed `HEALTHY`.

**Cause.** The status looked only at the disks of a shard's own replicas.

**Fix.** A leader whose service has refused commits for 2 s, the last within 5 s, reports a stall, and the shard is `BLOCKED`. The planner ignores it.
Sends that a shard refuses to forward are [counted separately](status-hides-refused-forwarding.md).

**Test.** `GrowthLimitTest.sourceShardReportsOnlyLastingRefusals`, `LeaderStallStatusTest.reportsAServiceThatRefusesCommits`
