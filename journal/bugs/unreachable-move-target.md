# A move to a broker that accepts no connection never ended, and stopped repairs

**Found by** the `operator` tester, a model. A broker with a wrong port in its advertised address sent heartbeats and was chosen as a target. The stuck moves kept
their senders' two move slots, so a dead broker's replicas were not replaced.

**Cause.** A move had no timeout, and was cancelled only if its target stopped sending heartbeats.

**Fix.** `MoveTargets` notes a learner that reports no replica or no leader for four broker timeouts. Its moves are cancelled, and it is no target for 40 broker timeouts.

**Rejected.** Cancelling a move that makes progress in favour of a repair: the planner cannot tell its own earlier repair from other moves, and would cancel it in each round.

**Cost.** Each further attempt at such a broker occupies move slots for 12 s. One missing link excluded the broker for all shards meanwhile, which
[starved repairs](missing-link-starves-repairs.md).

**Test.** `MoveTargetScenarioTest.moveToAnUnreachableBrokerIsCancelled`.
