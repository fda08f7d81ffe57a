# A purge of distant timers used up a full disk's reserve

**Found by** a model tester, with no fault. Timers for the next day filled a volume of 400 MiB, and the documented remedy, a purge, took the rest. The broker did not recover.

**Cause.** A purge had every unindexed timer turned into three rows before it deleted the first. A split inside the queue and the sweep before a due time do the same, and none looked at the disk.

**Fix.** A purge deletes the unindexed timers in steps of their own, before the shard's delayed messages. Two new fields of its cursor hold the position. The cursor's other fields stay at the start
of the shard meanwhile, so a leader of 0.5.0 or 0.5.1 that takes over indexes the remaining timers as before.

On a full disk, the sweep [shares the drain rate](due-messages-fill-the-reserve.md) with the due messages. It indexes nothing until one of the queue's timers is within its lead time, and nothing below three eighths of the reserve.

| Option | Assessment |
|---|---|
| Let the sweep delete while a purge is active | It would continue after the purge's caller has gone, and no step could report the count. |
| Keep the position in the cursor's route key and suffix | An earlier leader would take it for a delayed message, and skip the timers and the messages before it. |
| Give the sweep an allowance | No timer is delivered before the sweep has ended, so nothing would return it. |

**Cost.** Below three eighths of the reserve, a queue whose timers need indexing delivers neither them nor later delayed messages until space is freed. Timers that come due together on a full disk can reach that level by themselves.

**Tests.** In `DelayOnFullDiskTest`, `purgeDeletesDistantTimersWithoutIndexingThem` and the four after it. The last test shows the cost, and is expected to fail.
