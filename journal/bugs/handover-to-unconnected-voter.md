# A handover chose a voter without links

**Found by** a model tester. With five replicas, a follower had a link only to the stopping leader. `/safe-to-stop` passed, and shards stalled for up to 3.4 s.

**Cause.** The probe found a quorum without that follower, but the handover excluded only lagging ones.

**Fix.** The handover avoids the followers that the last probe found unable to reach a quorum, unless no other remains. A new check at SIGTERM was rejected:
a silent link would use the handover's whole deadline. A stop without the probe is unchanged.
A gateway that lacks its own link to that follower still saw gaps of up to 1.5 s, probably while its router tried it. One with all links saw none above 1 s.

**Test.** `GracefulStopTest.handoverAvoidsAVoterThatReachesOnlyTheStoppingBroker`
