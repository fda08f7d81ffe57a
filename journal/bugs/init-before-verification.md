# `cluster init` succeeded before the cluster survived a fault

**Found** first as an unexplained stall in the simulator, and explained by the `known` tester, a model. If one broker paused just as "Formed cluster"
was printed, every shard waited for it.

**Cause.** First replicas start unverified, so that a late bootstrap order is safe on an emptied broker. Their first election therefore needs the
enlarged quorum. The command reported success as soon as the replicas were written.

**Fix.** The coordinator polls each named broker until none of its voting replicas is unverified. After the broker timeout it answers
`OUTCOME_UNKNOWN` with the broker and shard, and the client repeats the request. A repeated init waits in the same way, or a retry would succeed early.

**Cost.** The command lasts until the first elections end. Repeating it on a running cluster waits while a named broker is catching up after a restart.

**Test.** `BootstrapTest.initAndItsRepetitionSucceedOnlyOnceEveryReplicaIsVerified`.

## A missing replica

A model tester read that a broker without any replica counted as verified. A replica that the metadata lists must now exist too, so a repeated init waits
for an emptied broker's copy. `BootstrapTest.repeatedInitDoesNotBootstrapAnEmptiedBroker` expected the early success, and now expects it after the copy.
