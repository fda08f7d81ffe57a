# The stall monitor took a connected leader for cut off

**Found by** the simulator, with seed 44014094 on 17658bf9.

**Symptom.** "Shard 6 has had a healthy majority but no working leader" for 3 s, although broker 3 led it, had committed its first entry, and exchanged heartbeats with broker 2 throughout.

**Cause.** The test was wrong. A block of 85 ms replaced one of 6 s between brokers 2 and 3. Earlier frames stay held in that case, but new connections work.
The monitor treated the path as blocked for all 6 s. That is the safe side for "a healthy majority", but the wrong side for "a working leader". It shows only if the leader commits nothing meanwhile.

**Why nothing was committed.** The new leader's service waited 4 s for the catalog. The link to the controller, broker 1, was cut, and broker 3 sent its first request through broker 2 only at 10.3 s.
Its connect to broker 2 was probably among the held frames, and repeated after 4 s; that was not confirmed. The monitor does not check a service's recovery on any seed.

**Fix.** A leader counts as connected to a follower if the path passes new frames. A healthy majority is defined as before, and no timeout has changed.

**Test.** The seed, replayed on its commit with this change, passes.
