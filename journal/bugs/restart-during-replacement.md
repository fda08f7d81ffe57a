# A survivor that restarts while a demoted voter is replaced stops the shard

**Found by** a model tester of the core. **Open.**

**Symptom.** One of four brokers stayed down, and was demoted. A survivor was killed 0.2 to 0.3 s after a replacement's snapshot had been installed, and restarted at once. That shard, and in some runs the
controller, waited for the dead broker or a vouch, in four runs of four.

**Cause.** The leader ends the demotion before it promotes the learner, since the model covers no change of voters during one. Until the dead voter is removed, a few ticks later, both survivors must be verified.

**Next attempt.** One joint entry from the pair {A, B} to {A, B, D}, whose old side keeps the demotion. It is a new kind of quorum, so it needs an extension of `voter_demotion.pml`, a field of the next feature level, and seeds.
Taking the steps at each commit instead of each tick would only narrow the window.

**Test.** `RecoveryLimitScenarioTest.shardResumesIfASurvivorRestartsWhileADemotedVoterIsReplaced` is expected to fail.
