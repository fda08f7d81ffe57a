# A learner that crashed during its promotion stopped the shard

**Found by** a model, as the remainder of [a stop probe's bug](stop-probe-of-learner.md). Voter C was dead, and its replacement D crashed as it was
promoted. A and B had never stopped, but two of four voters were no quorum.

**Fix.** A promotion to an even number of voters names a voter that lags or is unverified, if there is one. A majority of {A, B, C} that is also one of
{A, B, D} is then a quorum, as in Raft's joint consensus. That adds only {A, B}, both verified.

{A, B} need not intersect a majority of {B, C, D}. Before any change of a third voter, the leader therefore commits the same voters without the names. If the
group would have no quorum then, it removes D again instead.

**Failed attempts.** Taking "does not respond" for absent missed a voter that had lost power less than an election timeout before. Ending the joint quorum
as soon as three voters seemed active stopped the group for the same reason. Both now require an acknowledgement of the last membership entry.
Removing C first was rejected: it passes through two voters, which the fault assumption excludes.

**Cost.** One field in `Membership`, and one more entry in a move during which another voter lags.

**Tests.** `VoterReplacementTest`, `RecoveryLimitScenarioTest.shardResumesAfterALearnerCrashesAsItIsPromotedBesideADeadVoter`, and two searches and three
mutations in `model/restart_rule.pml`. The model has one change per search; the seeded simulation has sequences.
