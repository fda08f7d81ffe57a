# Queues and tokens within their maxima exhausted the heap

**Found by** the `guards` tester, a model. With a heap of 1 GiB, 10,000 tokens of 32 long grants and 71,000 queues with long names ended brokers with an `OutOfMemoryError`.

**Cause.** Only the numbers of queues and tokens were limited. Every broker caches all of them, the controller's leader twice, and no budget counted that.

**Fix.** `ClusterMetadata` sums an estimate of each record's heap on the leader, fitted to that tester's measurements. `MetadataStore` refuses a new queue or token with
`QUOTA_EXCEEDED` above an eighth of the heap. Updates, deletions and starts never check the limit, so a cluster that is already above it keeps working.

The estimate is [subtracted from the memory of clients](heap-bound.md).

**Cost.** 250,000 queues need a heap of about 3 GiB.

**Test.** `MetadataLimitTest`.
