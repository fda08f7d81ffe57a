# After the upgrade, a partly committed run got a false refusal

**Found by** the `operator` tester, a model.

**Symptom.** Under 0.1.0 a worker committed the first message of a run without a state. After the upgrade, its commit of the second with a
state got `LEASE_EXPIRED`, and the text said that the state had been replaced.

**Cause.** A lease row of data format 1 does not record whether a commit changed the state, and the absent field reads as a change.

**Fix.** If the queue has never had a state on that shard, none can have been replaced, and the commit is accepted. Otherwise the row
cannot tell. The refusal stays, because it only delivers the message again, and its text now says "may have replaced".

**Cost.** None.

**Test.** `LegacyLeaseTest`.
