# A restored parent kept the range of its moved child

**Found by** a model tester of [the wait of only replicas](restored-only-replica.md), on real processes.

**Symptom.** With `--replicas 1`, a broker was restored to before a split whose child had moved to another broker. The status was healthy.
A later commit on the parent with an output for the child was confirmed, and the output was never delivered.

**Cause.** The peers confirmed only the membership index, which a split leaves unchanged. The parent resumed with its old range.

**Fix.** Each peer also reports the start keys of the shards with a voter on another broker. An only replica whose range contains such a key after its own start does not resume.
An intact disk never has such a range: the child starts only after the parent's checkpoint of the split is durable. That holds only for a split under the
same membership, so a replica whose latest membership is not yet applied skips the check.

**Not chosen.** Comparing end keys. If the child stayed on the restored broker beside the controller, the restore undoes the whole split, and a peer's cache would stop a consistent shard.

**Cost.** The restored parent is unavailable until a later copy is restored or an operator vouches for it. One field in the list of replicas. No stored format changes.

**What remains.** After a vouch, the parent serves its old range again (`vouchedParentRestoredToBeforeASplitReleasesTheRangeOfTheMovedChild`, expected to fail).
A fix needs a log entry that shortens the range without creating a child, and that handles the child's rows and outbox. It was not attempted, for lack of time.
From reading, not tested: a child that stayed on the restored broker is lost and does not stop its parent, even if a controller on another broker still lists it.
A peer of an earlier build reports no start keys.

**Tests.** In `OnlyReplicaRestoreScenarioTest`: `onlyReplicaRestoredToBeforeASplitWithAMovedChildWaits`. `parentOfAMovedChildResumesAfterAPowerLoss` and
`onlyReplicasResumeAfterPowerLossesDuringSplits` cover ordinary crashes.
