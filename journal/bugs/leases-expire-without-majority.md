# Leases ran down while a majority was paused

**Found by** the `commit` tester, a model.

**Symptom.** A leader and a follower were stopped for 12 s. When they resumed, every lease of 10 s expired at once, although no worker
could have renewed it.

**Cause.** The shard clock followed the monotonic clock. Raft counts ticks, so the leader kept its term, and its clock had jumped.

**Fix.** `ShardClock` stops 750 ms above the value of the last committed batch, and resumes from there. While no deadline exists it runs
without being logged, so an idle shard still writes nothing.

**Cost.** While commits take more than 500 ms, leases and backoffs last longer than their nominal time.

**Test.** `ShardClockTest.leaseRunsDownOnlyWhileTheShardCanCommit`.
