# After a commit with an unknown outcome, the rest of its run lost an attempt

**Found by** a tester (a model), with five brokers and all three clients.

**Symptom.** A run was committed in part while its output's shard had no majority for 80 s. With `max_attempts` 1, the key was parked
at the next message with "lease expired", although no handler had failed.

**Cause.** After `OUTCOME_UNKNOWN`, a worker released only at the commit's first index. If the commit took effect, that gets
`LEASE_EXPIRED`, while the later messages stay leased until they expire. Java also stopped renewing before that release, which waits
for an undecided commit, so the lease could be overdue at the decision.

**Fix.** After `LEASE_EXPIRED`, the worker sends what would have followed a confirmed commit: the next handler's nack, or a release at
the commit's end. A shard accepts either only at the first uncommitted index. Java renews until these requests end.

**Rejected without a trial.** A shard could apply the release of a committed index to the first uncommitted one. But Python and
TypeScript take a successful release as proof that the commit had no effect.

**Cost.** At most one more request per unknown commit.

**Tests.** `WorkerFaultTest.restOfARunIsReturnedIfItsUnknownCommitTookEffect` and the two after it; the "unknown commit" tests of
`test_worker.py` and `worker.test.js`.
