# Two healthy voters elect nobody if the leader fails during a demotion

**Found by** the simulator; a model that reviewed its changes reported that they hid it. **Open: no fix exists beside demotion.**

**Symptom.** C is demoted, or its demotion or promotion is in progress, and the leader A fails as C returns. B and C are verified and connected, but the shard waits for A.

**Why no rule can fix it.** A demotion exists so that A and a restarted B can serve without C, and B's disk may be an old one.

1. Take any state of A in which it would serve with a restarted B. A fails in that state.
2. Suppose that B and C elect a leader and commit an entry.
3. C is cut off, B restarts with its disk of step 1, and A returns.
4. A and B now hold exactly what they would hold if step 2 had not happened, so they serve, and the entry is lost. Only one disk was rolled back.

So B and C may commit only if they know that A is in no such state. A enters it by a write to its own disk, which needs B's earlier consent, and leaves it by another, which B learns
later. Between B's consent and that news, B must assume that A is in it. Reordering the steps moves this window and cannot close it, and A cannot leave the state before it has heard from C.
`PAIR_OR_FULL_QUORUM` in `testing/model/voter_demotion.pml` is the rule that lets B and C commit, and Spin finds the loss.

| Option | Result |
|---|---|
| No demotion | The shard instead waits whenever one broker is down and a second restarts, for as long as the first is down. [The comparison](../voter-demotion.md#when-to-demote) favours demotion. |
| Telling a crash of A from a partition | A refused connection can come from a firewall, and after a crash A returns with the same disk, with which it serves beside a restarted B. |
| A lease: A serves with a restarted B only for a time after it last heard the verified B, and B and C wait that long | Safety would depend on clocks, which stop in a paused VM. The shard would also wait for the lease, and a longer restart would stop it. |
| Trusting B's restarted disk | It gives up the promise for one rolled-back disk. |

The window was [longer than documented](idle-peer-counts-as-absent.md), which is fixed.

**Tests.** `RecoveryLimitScenarioTest.shardResumesIfItsLeaderIsCutOffAsADemotedVoterReturns` is expected to fail. The simulator's `InterruptedDemotion` cuts a second broker off in this
window, and requires safety and a recovery afterwards. `LastingDemotion` restarts a second broker, with any disk, while the first stays demoted, and requires every shard to serve.
