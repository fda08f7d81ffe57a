# On a full disk, one stopped queue blocks other queues' outputs

**Found by** the model that wrote the limits for full disks, and reproduced by the `known` tester, also a model. **Still open.**

**Symptom.** A commit with one byte for an empty queue gets `OVERLOADED` until another queue on the same shard is consumed or purged.

**Cause.** The records between two shards form one ordered stream with one watermark. A destination whose reserve is exhausted defers a
transfer for a queue that has used its allowance, and every later record waits behind it.

**Why it is not fixed.** None of these designs was built.

| Design | What breaks |
|---|---|
| Send later records first | They raise the watermark, so the deferred ones are then skipped as duplicates and lost. |
| Give the deferred records new positions | An earlier attempt may be in flight or stored, and holds name the old positions. It also rewrites them on a full disk, for every record that overtakes. |
| Store them anyway | Each source may have megabytes waiting. That exhausted volumes before deferral existed; see [full-disk.md](full-disk.md). |
| A watermark per queue | A commit with outputs for both queues is stored without a hold because one transfer stores it whole, and a prepared commit is decided by the one watermark. Both rules, the inheritance at splits and their Spin model would have to be redesigned. |

**What changed.** The refusal names the queue that blocks the stream, and says to consume or purge it.

**Tests.** In `GrowthLimitTest`: `refusalNamesTheQueueThatBlocksTheStream`, and `outputsForAnotherQueueOvertakeADeferredTransfer`, which is
expected to fail.
