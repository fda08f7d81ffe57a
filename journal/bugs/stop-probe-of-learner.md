# `/safe-to-stop` passed for a broker that was about to become a voter

**Found by** an `operator` tester, a model. One of three brokers was lost, and its replacement was restarted by the documented procedure while it received replicas.
A shard then waited, although two of its voters had never stopped.

**Cause.** The probe checked only the shards that list the broker as a voter. The leader promoted the learner as it stopped, and of the four voters one was dead and one had restarted.

**Fix.** For a shard that has the broker as a learner or as the target of a move, the probe checks the quorum as if the broker were already an absent voter.

A crash at that moment is covered by a [joint quorum](crash-during-promotion.md).

**Cost.** A broker fails the probe while it replaces a dead voter.

**Test.** `ClusterOperationsTest.targetOfAMoveIsUnsafeToStopWhileAVoterIsDown`.
