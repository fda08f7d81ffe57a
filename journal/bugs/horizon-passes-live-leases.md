# After a failover, a repeated commit was never answered

**Found by** the `commit` and `history` testers, both models, independently.

**Symptom.** A long lease outlived several changes of the leader and was committed. Every repetition of that commit got `OUTCOME_UNKNOWN`.

**Cause.** The token horizon follows the lowest token of a live lease, but only leases in memory were counted. A new leader loads the others
in a background sweep, and the horizon could be due before that ended.

**Fix.** A leader moves the horizon only after its sweep.

**Cost.** Revocations are kept for longer while no leader finishes a sweep.

**Test.** `ShardClockTest.repeatedCommitIsAnsweredAlthoughItsLeaseWasLoadedAfterTheHorizonWasDue`.
