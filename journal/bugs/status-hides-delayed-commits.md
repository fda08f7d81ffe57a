# A shard was listed as healthy while its commits waited for a leaderless shard

**Found by** a model tester. Five commits with outputs for a leaderless shard got `OUTCOME_UNKNOWN` in 45 s. Their shard stayed `HEALTHY`; the status named the destination.

**Cause.** Only refusals reach `RefusalTracker`. These commits are accepted, and their replies wait for the outputs.

**Fix.** A shard is `BLOCKED` once the same commit or send has been the oldest in its outbox for 3 s. That also covers forwarded sends, dead letters
and a missing link. A busy outbox that makes progress does not count. Counting timeouts would not do: they were 9 s apart, and a series ends after 5 s.
On three real brokers with the destination paused, the source was `BLOCKED`, and healthy 3 s after the pause.

**Cost.** Nothing per message: splits used this measure already. The planner and the probes ignore the stall.

**Tests.** `DelayedCommitStatusTest`, `ForwardingStatusTest.reportsASendThatWaitsForAnUnavailableShardUntilItIsStored`
