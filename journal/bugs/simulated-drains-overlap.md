# Two simulated faults drained too many brokers

**Found by** the simulator, with seed 9035492 on 0286bd78, and seed 44 on a later commit.

**Symptom.** "A request never completed": the stale-leader fault repeated a drain that the controller refused, rightly, because two brokers would remain for three replicas.

**Cause.** The test was wrong. A random drain from the fault phase was still in flight. It succeeded after the stale-leader fault had cancelled all drains and counted the brokers.

**Fix.** That fault first waits for the operator's earlier requests, and the run fails if one never completes. No timeout or check has changed.

**Test.** Both seeds, replayed on their own commits with this change, reach the stale-leader fault and pass.
