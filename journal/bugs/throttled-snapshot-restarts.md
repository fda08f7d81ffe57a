# A throttled snapshot restarted for as long as writes continued

**Found by** the simulator, in 4 of 20,000 seeds.

**Symptom.** An emptied voter was never verified. It acknowledged each chunk within 10 ms, but its transfer restarted every 200 ms.
These seeds retained 8 KiB of log and waited 82 ms per chunk. The defaults are 3 GiB and 8 ms.

| Cause | Fix |
|---|---|
| The sender read no changes while either side delayed a chunk, so the writes replaced the log. | When its state must advance, it sends that chunk early and forwards the changes. The next rows still wait for the sender's delay. |
| 8 KiB last less than a tick, but a receiver needs several to install a snapshot and continue from the log. | The size limit spares the last election timeout's log, if a responsive follower needs it and the disk has room. |
| New rows ahead of the transfer's position were throttled, so it never passed a key range whose end grew faster than the rate limit. | As many bytes as the forwarded log had are exempt from the limit. |

The third showed only in the test of the first two fixes.

**A wrong turn.** The simulator was first changed to stop its traffic with such settings. Another model's review showed that this hid the fault, and it was reverted.

**Cost.** A long transfer can exceed its rate limit by the shard's write rate, and the WAL its size limit by one second of writes.

**Tests.** `CatchUpScenarioTest.fastReplicaCatchesUpAlthoughLittleLogIsRetained`, `SnapshotThrottleTest.writesMayReplaceTheRetainedLogWhileEitherSideDelaysAChunk`.
