# A leader that received nothing blocked the election of its successor

**Found by** the `history` tester, a model. One of three brokers refused incoming connections while its own connections worked, on links with a
round trip of 110 ms. About half of its shards had no leader for as long as the fault lasted.

**Cause.** A replica that grants a pre-vote cancels its own campaign, so that two followers do not split the vote. The deposed leader heard no
answer and repeated its request at every tick, which cancelled each campaign before its round trip ended.

**Fix.** A replica yields to each requester once per term, and again after it has heard from a leader. This needs no new field. Marking repeated
requests was rejected: the first request of each of the deposed leader's rounds would still cancel a campaign.

**Cost.** If a first round fails, two replicas can both proceed to a vote in the next, which the tie-break between candidates resolves. The failover
times that `ElectionTest` bounds are unchanged.

**Test.** `ElectionTest.leaderThatReceivesNothingDoesNotCancelTheCampaignsOfItsSuccessors`, over 1,000 seeds.
