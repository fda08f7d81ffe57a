# A survivor that restarted while a demoted voter was replaced stopped the shard

**Found by** a model tester of the core.

**Symptom.** One of four brokers stayed down, and was demoted. A survivor was killed 0.2 to 0.3 s after a replacement's snapshot had been installed, and restarted at once. That shard, and in some runs the
controller, waited for the dead broker or a vouch, in four runs of four.

**Cause.** The leader ended the demotion before it promoted the learner. Until the dead voter was removed, a few ticks later, both survivors had to be verified.

**Fix.** If the move removes the demoted voter C, one entry replaces it by the caught-up learner D, which is then the demoted voter. That changes no quorum: the survivors A and B remain the pair.
D is then promoted like a returned voter, through a joint entry. A survivor that restarts at that step has the enlarged quorum of A, B and D.

A pair in `voter_demotion.pml` does not name its demoted voter, so the model already had this change, and needed only searches with four replicas. Two of those found no violation in 60 million states each, but exceeded 8 GB.
They complete, in 22 and 27 million states, if C follows no other leader and D is not rolled back. Every membership is one that release 0.4 knows, so the fix needs no feature level.

The tester's script passes with delays of 0.2 and 0.3 s, in one run each.

**Rejected.** One joint entry from the pair to {A, B, D}, which names C too, is a new kind of quorum. Taking the old steps at each commit instead of each tick would only narrow the window.

**Cost.** C is removed two ticks before D counts towards a quorum. The move's handover to D waits for those ticks. A move that starts before the demotion, or keeps the demoted voter, takes the old steps.

**Tests.** `RecoveryLimitScenarioTest.shardResumesIfASurvivorRestartsWhileADemotedVoterIsReplaced`, of whose six delays two fail without the fix, and `SplitAndMoveTest.targetLeaderThatReplacesADemotedVoterTakesOver`.
`DemotionTest` rolls either survivor back at every millisecond of the change. `RaftSimulationTest` passed 30,000 seeds with demotions, which had 356 such replacements.
