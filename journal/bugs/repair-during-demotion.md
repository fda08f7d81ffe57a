# A follower that every quorum needed discarded its replica

**Found by** a model that read the code; the `leads` tester, also a model, reproduced it.

**Symptom.** A demoted voter returned while another had damaged rows. The leader let the damaged one discard its log before the promotion had committed, and the shard
stalled until its snapshot had arrived: for up to 26 s at 1 MiB/s.

**Cause.** `FollowerRepairs` had a majority rule of its own, which counted the demoted voter.

**Fix.** It asks the Raft leader, which uses `Quorum`, the rule of elections and commits.

**Not changed.** The controller and `/safe-to-stop` count majorities of routes, which have no demotions. They see a demoted voter as a lagging one.

**Test.** `DamagedStoreTest.damagedReplicaIsKeptUntilAReturnedVoterIsPromoted`
