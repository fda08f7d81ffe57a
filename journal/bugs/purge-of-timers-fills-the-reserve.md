# A purge of distant timers used up a full disk's reserve

**Found by** a model tester, with no fault. Timers for the next day filled a volume of 400 MiB, and the documented remedy, a purge, took the rest. The broker did not recover.

**Cause.** A purge had every unindexed timer turned into three rows before it deleted the first. A split inside the queue and the sweep before a due time do the same, and none looked at the disk.

**Fix.** A purge deletes the unindexed timers in steps of their own, before the shard's delayed messages. Two new fields of its cursor hold the position. The cursor's other fields stay at the start
of the shard meanwhile, so a leader of 0.5.0 or 0.5.1 that takes over indexes the remaining timers as before.

On a full disk, the sweep [shares the drain rate](due-messages-fill-the-reserve.md) with the due messages. It indexes nothing until one of the queue's timers is within its lead time.
Below three eighths of the reserve, the indexes of a shard's queues may grow by 2,048 rows together. Deliveries and cancellations make room again.

| Option | Assessment |
|---|---|
| Let the sweep delete while a purge is active | It would continue after the purge's caller has gone, and no step could report the count. |
| Keep the position in the cursor's route key and suffix | An earlier leader would take it for a delayed message, and skip the timers and the messages before it. |
| Index nothing below three eighths | This was the first version. One full follower then stopped even a single distant timer. |

**Cost.** Below three eighths of the reserve, a sweep that needs more rows than that [continues only as its timers are consumed](stalled-sweep-delivers-no-timer.md).

**Tests.** In `DelayOnFullDiskTest`, `purgeDeletesDistantTimersWithoutIndexingThem` and the five after it.
