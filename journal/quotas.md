# Quotas

In a trial, one team's token removed its own `max_depth` and then used up the cluster's queues. A limit had to belong to the cluster's administrators, and to cover
states, timers and idempotency records as well as messages.

## Measuring bytes

No counter had a queue's bytes, and a deletion usually does not know the size of its row.

| Option | Result |
|---|---|
| Subtract the queue's mean message size at each commit | Exact when the queue empties. But small messages that flow past large parked ones erode the count to zero. |
| A byte count in each key row | Exact for messages, but every queue pays for it, and states, splits and older data still need a scan |
| The store's size sample, which splits use | Free, but it sees only checkpointed rows, and samples one row per 64 KiB or more. A quota of 1 MiB would be off by a quarter, and on a store of 1 TiB one sample is 32 MiB. |
| Only scans | The delay grows with the backlog, and so does the overshoot |
| **Recorded changes, corrected by scans** | Chosen. The full-disk limiter already measured grants and commits. |

A change during a scan is added to the scan's sum only if it is behind the cursor. Otherwise a queue that fills during a long scan would count twice.

## Sharing the sums

A flag in the quota's catalog record would reach every shard, but only after the limit is passed: a single shard could store any amount in the second before. Shards
therefore get the others' sum and add their own current bytes, which makes a quota within one shard exact to one request.

At first a shard learned only of the quotas that it had used. After a split, a producer's session lay in a part that had none of the queue, and its first send passed a
full quota. Every answer now lists the full quotas. Making all shards track those was rejected, since each report costs the controller a sum over the quota's shards.

## Refused commits

Workers nack a commit that is refused for its content, which after ten attempts parks the key. One team's full quota would thus park another team's keys. Answering
`OVERLOADED` avoids that, but hides the cause from callers. The shard instead turns the nack after such a refusal into a deferral, which also covers the previous release's workers.

## Uncommitted bytes

A scan's sum replaced the estimate, but a scan sees only committed rows. A full quota thus lost the sends in flight, and accepted more until the next scan.
Adding the concurrent changes to the sum could count them twice. A page now waits for the earlier changes to commit, and the changes during its read widen the sum to an
interval. The estimate moves only if it lies outside.

## Cost when unused

In two CPU profiles of `freight.json`, with 67,000 and 78,000 samples, 0.7% were under a method of quotas, rate limits, TTLs, timers, topics, idempotent sends, cuts or feature levels.
That omits their effect on caches and on inlining. No build without them was timed.
