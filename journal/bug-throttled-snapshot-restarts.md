# A throttled snapshot restarts for as long as writes continue

**Found by** the simulator, in 4 of 20,000 seeds. **Still open.**

**Symptom.** An emptied voter was never verified. It acknowledged each chunk within 10 ms, but its transfer restarted every 200 ms.

**Cause.** `SnapshotSender.fillWindow` reads no changes while a chunk is throttled. These seeds retained 8 KiB of log and waited 82 ms per chunk, in which
the writes replaced that log. The defaults are 3 GiB and 8 ms.

**A wrong turn.** The simulator was first changed to stop its traffic with such settings. Another model's review showed that this hid the fault, and it was reverted.

**Test.** `CatchUpScenarioTest.fastReplicaCatchesUpAlthoughLittleLogIsRetained`, which is expected to fail.
