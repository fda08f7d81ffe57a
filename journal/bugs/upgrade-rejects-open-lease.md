# After the upgrade, a partly committed run got a false refusal

**Found by** the `operator` tester, a model.

**Symptom.** Under 0.1.0 a worker committed the first message of a run without a state. After the upgrade, its commit of the second with a
state got `LEASE_EXPIRED`, and the text said that the state had been replaced.

**Cause.** A lease row of data format 1 does not record whether a commit changed the state, and the absent field reads as a change.

**Fix.** If the queue has never had a state on that shard, none can have been replaced, and the commit is accepted. Otherwise the row
cannot tell. The refusal stays, because it only delivers the message again, and its text now says "may have replaced".

**Open.** A second model tester got the refusal in a queue where only another key had a state. Accepting the commit whenever the key itself has
no state is unsafe. A key that never had a state, and one whose state the run's first commit deleted, leave the same rows of format 1, and the
commit does not carry the state that it was computed from. In the second case, acceptance would undo the deletion.

**Cost.** None.

**Test.** `LegacyLeaseTest`. `firstStateOfAKeyIsRefusedInAQueueWithStates` checks the limit that the changelog states, and `stateComputedFromADeletedStateIsRefused` is the
case that it cannot be told from.
