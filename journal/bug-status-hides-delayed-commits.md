# A shard is listed as healthy while its commits wait for a leaderless shard (open)

**Found by** a model tester. Five commits with outputs for a leaderless shard got `OUTCOME_UNKNOWN` in 45 s. Their shard stayed `HEALTHY`; the status named the destination.

**Cause.** Only refusals reach `RefusalTracker`. These commits are accepted, and their replies wait for the outputs.

**No fix was attempted.** Counting timeouts is not enough: they were 9 s apart, and a series ends after 5 s. The shard would have to report the age of its oldest waiting reply.

**Test.** Expected to fail: `DelayedCommitStatusTest.reportsCommitsThatWaitForAnUnavailableShard`
