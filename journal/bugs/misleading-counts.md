# Queue counts did not say how much work there was

**Found by** model testers.

**Symptoms.** A parked key's 5,000 messages were `ready`, so an autoscaler would start workers that get nothing. So were those behind one leased key.
Once, `ready` showed 8 of one commit's 12 outputs of 1 MB. After a failover, confirmed commits counted as leases while their outputs' shard was unavailable.

**Cause.** `ready` counts messages, but a key has one lease at a time, so the available work is a number of keys. The other two are inherent in counts that
each shard keeps by itself: no reading of several shards is simultaneous, and only the unavailable shard knows whether a prepared commit has happened.

**Decision.** `ready` keeps its documented meaning, `deliverable_keys` is new, and the guarantees define every count. Making counts wait for holds, as peeks do, would not
help: a count from before the wait is partial, and one from after it can include part of the next commit.

| Option for `deliverable_keys` | Verdict |
|---|---|
| The length of the ready list | A large backlog has only a few pages of keys in memory. |
| A key count in the queue's row | It needs a recount for existing data, after each split and after a leader of the previous release. Backoffs end without a write, so it would still need memory's help. |
| A bounded scan for each request | Every scrape reads rows, and a large backlog gets only a lower bound. |
| **The ready keys in memory, plus a count of the others** | Chosen. It stores nothing, and the data path has one null check per load and eviction until the count is first requested. |

**Fix.** A key's row cannot change while the key is outside memory. So `SpilledKeyCount` scans a queue's rows once, and then follows loads and evictions.
It groups the evicted keys in backoff by the second in which that ends. A request waits up to 2 s for the scan, and otherwise reports a lower bound, marked as inexact.
For a shard of the previous release, the client substitutes `ready`, because 0 would stop the workers.

The first version walked a queue's keys in memory once for each occurrence of its ID in a request, which may repeat it 100,000 times. It now describes each queue once.

**Cost.** One scan of a queue's key rows per leader, if it has keys outside memory and its counts are requested. Speed was not measured.

**Tests.** `DeliverableKeysTest`, `HttpMonitoringTest.deliverableKeysOmitTheMessagesOfAParkedKey`.
