# A saturated link deposes leaders that have a majority

**Open.**

**Found by** a model tester on a02f8dc9, with three broker processes and `loop-count=1`. Release 0.5.0 behaves alike.

**Symptom.** One broker could receive 40 Mbit/s, which was less than the load, and another was killed 30 s later. In five runs, the longest time for which a queue did not answer was 15, 25, 44, 51 and 51 s; the observation
ended after 50 s. In a longer run, 17 of 18 shards had no leader. Without the limit it was at most 1 s. Nothing was lost.

**Cause.** Heartbeats, votes and acknowledgements wait in `PeerSendQueue` behind up to 24 MiB of entries, which take 5 s at that rate. A leader steps down after 1 s without a response from its quorum.

**Test.** `SaturatedLinkTest.leadersRemainWhileShardsCatchUp` is expected to fail: all eight leaders step down.
