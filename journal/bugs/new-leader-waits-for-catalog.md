# A new leader waited 4 s for the catalog after a partition

**Found by** the simulator, with seed 44014094 on 17658bf9.

**Symptom.** A broker was cut off from both others. One link healed, and the broker was elected leader of a shard that had logged a newer catalog version. It served nothing for over 3 s.

**Cause.** Its agent had begun to connect to that peer during the partition, and the attempt stayed unanswered, as in TCP's backoff. Replication links add an attempt every 0.5 s, but the agent's pool only every 5 s.
The broker could therefore win an election long before it could fetch the catalog through that peer.

**Fix.** The agent's pool adds an attempt every `silence-timeout-ms`, 1.2 s. The first attempt still has 30 s, so slow handshakes succeed as before.

**Rejected.** The same interval for all pools, which would repeat more TLS handshakes when a large cluster starts. An agent connects to only a few brokers.

**Cost.** One more connect every 1.2 s to each broker that the agent is trying to reach and that stays silent.

**Test.** `ConnectivityScenarioTest.aBrokerFetchesTheCatalogSoonAfterOneOfItsLinksHeals`. One of its three seeds fails without the fix. Seed 44014094 passes with this change alone, but its run differs from 0.6 s before the stall.
