# The rule for restarted replicas

`docs/recovery.md` has the rule as built. This entry records how it differs from the first design, and why.

## The first design

Every restarted replica is unverified. It becomes verified when it holds (a) an entry appended after the leader learned of its
incarnation and committed without it, or (b) the first entry of a leader elected by an enlarged quorum of
min(n, n - majority + 2). Messages from an earlier incarnation are ignored, and removed replicas never vote.

## Holes

The scenarios were worked out by reasoning before the code was written. Each weakness was then put into the Spin model as a
mutation, and Spin found a violation for each. Its counterexample traces were not compared with these scenarios.

| Weakness (mutation) | Scenario | Fix |
|---|---|---|
| Rule (b) with five voters (`VERIFY_BY_FIRST_ENTRY`) | C votes for B in term 3 and rolls back. A wins term 2 with A, C, D, E, and C is verified by the first entry. D, which lacks that entry, votes for B. Both leaders now commit. | Verification needs a *committed* barrier entry, and the enlarged quorum may commit. Rules (a) and (b) became one. |
| The size formula gives 3 of 4 (`SMALL_EVEN_QUORUM`) | A appends "add D". B wins with C under {A, B, C}. C rolls back, and A, C, D form a quorum that shares only C with B's. | Majority plus one. It is the same for odd sizes. |
| Votes cast before the rollback (`UNKNOWN_INCARNATION_VOTES`) | X votes twice in one term across a rollback and is verified; then Y does the same. The quorum has two damaged voters, though never two at once. | An unverified vote counts only if the pre-vote reported that incarnation. |
| The same for acknowledgements (`ACK_BEFORE_BARRIER`) | A deposed leader collects acknowledgements from two replicas that were damaged one after the other. | They count only from each replica's barrier entry on. |
| Raft's repeatable vote (`REPEAT_VOTE`) | A leader rolls back, campaigns in the same term, and its voters grant again. One term now has two different logs. | One grant per term. |

The last fix made the persistent `votedFor` unnecessary: a restarted replica does not vote in its recovered term.

## Incarnations cannot be ordered

"Ignore earlier incarnations" needs an order. A counter on the disk repeats after a rollback, a clock is ruled out, and a counter
held by peers needs the quorum that is being recovered. Incarnations are random instead, and nothing is ignored. A delayed
response from a dead incarnation is equivalent to one that arrived just before the crash, which must be safe anyway. The leader
only has to avoid attributing one incarnation's state to another. Each such response can cost a no-op entry.

## Tombstones: a wrong guess

The first implementation followed "removed replicas never vote": a broker with a tombstone ignored vote requests. 20,000 seeds
passed. A longer run found a permanent wait: a voter was removed, added again and rolled back to its tombstone, the others
restarted, and the enlarged quorum needed its vote. The tombstone holds the last log position, so the broker can safely vote, as
an empty voter, for a candidate ahead of it. `RestartRuleTest` has the scenario.

## Making the model finish

Messages were implicit from the start: any replica may receive any past request. The first model still had not finished after
25 s and 1.1 to 1.8 million states for any configuration beyond three voters, two elections and two entries. Fixing each
election's term, omitting lost elections and heartbeats, and using the voters' symmetry, applied together, brought five voters
with two entries to 4.3 million states. These reductions are argued in the model, not checked.
Adding a fourth voter with three entries per log was stopped after 9 minutes and 33.5 million states, without a violation.

## What the random simulation does not find

Twelve bugs were planted one at a time in a copy of the Java code, with up to 8,000 seeds each (the simulation has gained an
action since, so the seed numbers no longer reproduce).

| Planted bug | First failing seed |
|---|---|
| Acknowledgement before its flush | 1 |
| Vote before its flush | 1 |
| Enlarged quorum equal to a majority | 12 |
| Verification notice accepted by any incarnation | 13 |
| Unverified vote counted as verified | 29 |
| Entry of an earlier term committed by counting | 728 (as a liveness failure) |
| Verified before the barrier entry commits | 1,196 |
| Match index kept across a restart | 1,764 (as a liveness failure) |
| Second vote in the recovered term | 6,993 |
| Barrier index one too low | none |
| Acknowledgement before the barrier counted | none |
| Vote of an unknown incarnation counted | none |

The three that survived are the subtle parts of the rule. Spin catches the corresponding mutations within 40,000 states, and a
scripted test in `RestartRuleTest` fails for each.

## Cost

With one of three replicas down, restarting a second stops the shard. During a move there are four voters, so a restart while the
replica being replaced is dead also stops it. Both need the missing broker or an operator.
