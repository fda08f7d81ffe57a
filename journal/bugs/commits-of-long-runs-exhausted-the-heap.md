# Commits of long runs with long keys exhausted the heap

**Found by** a model tester. A worker leased 1,000 runs of 1,024 messages, whose keys had 1,000 bytes, and committed them in one HTTP request of 1.4 MB.
With 1 GiB of heap, three brokers exited in turn, one for each repetition of the request.

**Cause.** A commit logs one deletion per message, each with the whole key, so 1 KB of request made 1 MB of log. A leader refuses sends when much is uncommitted, but took every commit.
`BatchGate` bounded one batch and then started the next, so the sealed batches had no bound. Commits that set many timers grow in the same way.

**Fix.** A broker counts the sealed and uncommitted batches of all its leaders. Above half of `max-buffer-bytes`, the gate keeps requests waiting in each shard that has 128 KiB uncommitted.
A shard with less proceeds, so one that has lost its majority cannot stop the others.

| Option | Assessment |
|---|---|
| Shorten runs whose keys are long | It lowers the factor, but the number of runs has no bound, and timers remain. |
| A limit per shard | It multiplies by a broker's hundreds of shards. |
| Log one deletion for a range of messages | Also faster, but it changes the format. |
| Charge the key in a grant's cost | Leases accumulate at any rate, and can be committed at once. |

**Cost.** Two atomic additions per log entry. The tester's batch now takes two requests, because the first times out after 8 s.

**Tests.** `BatchSizeTest.commitsWriteNothingWhileTheBrokersBatchMemoryIsFull`; `LeaderRowStoreTest.batchMemoryIsFullUntilTheBatchesCommit` and the test after it.
