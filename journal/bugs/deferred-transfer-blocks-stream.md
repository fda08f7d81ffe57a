# On a full disk, one stopped queue blocked other queues' outputs

**Found by** the model that wrote the limits for full disks, and reproduced by the `known` tester, also a model.

**Symptom.** A commit with one byte for an empty queue gets `OVERLOADED` until another queue on the same shard is consumed or purged.

**Cause.** The records between two shards form one ordered stream with one watermark. A destination whose reserve is exhausted defers a
transfer for a queue that has used its allowance, and every later record waits behind it.

**Options.** It was first left open, because each of these designs breaks something. None of them was built.

| Design | What breaks |
|---|---|
| Send later records first | They raise the watermark, so the deferred ones are then skipped as duplicates and lost. |
| Give the deferred records new positions | An earlier attempt may be in flight or stored, and holds name the old positions. It also rewrites them on a full disk, for every record that overtakes. |
| Store them anyway | Each source may have megabytes waiting. That exhausted volumes before deferral existed; see [full-disk.md](../full-disk.md). |
| A watermark per queue | A commit with outputs for both queues is stored without a hold because one transfer stores it whole, and a prepared commit is decided by the one watermark. Both rules, the inheritance at splits and their Spin model would have to be redesigned. |

**Fix.** The last assessment was wrong if the source chooses what to leave out. It skips the deferred queues and lists them in each transfer, and only
those get a watermark of their own. A commit that is thereby divided gets holds by the existing rule. Prepared commits fall back first, so
the one watermark still decides them. The extra watermarks are in the same row, so a split copies them.

One rule had to go: a source took its records for duplicates when a later leader had assigned the watermark. Skipped records would then be lost after
a failover, so it now repeats the transfer, and the destination decides for each record.

**Limit.** A stream skips at most 64 queues. That many stopped queues use their shard's whole allowance, so no further queue could overtake them.
The limit was 16 at first, and a 17th queue blocked the stream although the destination had space. Each skipped queue may add 64 KiB and one commit to the
outbox of a source whose disk is full too. A destination states its limit in each deferral, because earlier brokers reject more than 16.

**Cost.** 9 bytes in each transfer, and a new field in the watermark row. During a deferral, a stream has one transfer of 64 KiB in flight. Speed was not
measured, and the Spin model has no deferrals.

**Tests.** `GrowthLimitTest.outputsForAnotherQueueOvertakeADeferredTransfer`, and `DeferredTransferTest`, which includes 100 random schedules.
It also covers 17 and 63 stopped queues, and a split of the destination during a deferral. The source does not split until its outbox is empty.
