# Delayed messages that became due used up a full disk's reserve

**Found by** a model tester, with no fault. Delayed messages of 2 KB filled a volume of 400 MiB until sends were refused, and then became due within 10 s.
The free space fell from 98 MiB to 1 MiB. No purge or deletion worked again, even after a restart.

**Cause.** `DueMessageMover` wrote each body again at the log's full speed, whatever the disk's state. The old bodies stay in their blob files until a collection, which needs free space.

**Fix.** On a full disk, the moves have steps of 64 KiB and the shard's drain rate. From half of the reserve, each queue has an allowance of 64 KiB for them, which its commits return.
A step that must wait ends first, so the queue can still be purged.

| Option | Assessment |
|---|---|
| Only pace the moves | Without a consumer, the reserve lasts longer but still ends. |
| Stop all moves from half of the reserve | One queue's backlog would stop the timers of all others, and a consumer of due messages would have nothing to free. |
| Count them in the allowance for commits | The moves would keep that used up, so a handler that sets its next timer could never commit. |

The first version returned only a commit's net change, so each new state leaked its size. A second model tester's worker stopped after 355 messages. A commit now returns the bytes of its messages.

**Cost.** From half of the reserve, due messages are late until 64 KiB of earlier ones are consumed, also if those belong to parked keys. The 64 queues that first use their allowance use that of their shard.

**Tests.** The first five of `DelayOnFullDiskTest`.
