# The stall monitor gave a lagging voter 3 s to catch up

**Found by** the simulator, with seed 44007637 on 28f853cc.

**Symptom.** "Shard 4 has had a healthy majority but no working leader" for 3 s, during a lasting partition that began while a voter lagged.

**Cause.** Two checks contradicted each other. `LastingPartition` allows 60 s if the quorum needs a voter that must first catch up. `StallMonitor` counted that voter as healthy and allowed 3 s.
Here the voter lacked about 170 entries, the Raft window was 1 KiB, the round trip took 130 ms, and five shards shared one congested link. The leader stayed in office, and the voter had the missing entries 7.4 s after the partition began.

**A wrong guess.** `PeerSendQueue` drops entries once three windows wait for a congested link, and for two seconds shard 4 advanced by only 8 entries. With that limit lifted from the start of the partition, shard 4 advanced by about 30 entries per second, still too few, and the seed failed at the same time in shard 3. The drops make the catch-up uneven, but they did not cause the failure.

**Fix.** A voter does not count toward a healthy majority in a poll in which the leader of its term reports it as lagging, it is behind that leader's applied index, and its own applied index has advanced.
The bound of 3 s still holds for a lagging voter that makes no progress, and for a majority that does not need it. The fault's own timeout bounds the whole catch-up.

**Cost.** The monitor no longer reports a catch-up that is slow but applies an entry at least every 3 s.

**Test.** The seed, replayed on its commit with this change, passes.
