# A part's snapshot overtook the replica that had a merge to apply

**Found by** a model tester. A paused broker missed a merge and two splits. The snapshot of the part in the absorbed range arrived while the broker still replayed the parent's log. That replica could
no longer apply the merge, and counted as damaged. With another broker down it was never rebuilt, and the second part had no quorum.

**Cause.** A part's snapshot waits for its ancestors because their stale ranges overlap it. An ancestor that has yet to absorb the range does not.

**Fix.** From feature level 5, a part's checkpoint lists the last 32 splits that led to it. A broker refuses its snapshot while a local replica has yet to apply one of them.

**Rejected.**

| Option | Objection |
|---|---|
| Let the overtaken replica take a snapshot without a permit | It may have acknowledged entries that only the leader also has. One lost disk would then lose them. |
| Refuse a part whose range version exceeds that of its local predecessor | That may be an unrelated shard, which never merges. |
| Ask the metadata cache whether the predecessor lags | Repairs would depend on the controller, and a returning broker's cache is stale just then. |

**Cost.** About 15 bytes per ancestor in a checkpoint. A part in an absorbed range now waits for its parent, like any other.

**What remains.** The rebuild with a permit stays for parts that were created below level 5, and for a parent that has no rows when the part arrives and then installs a snapshot from before the merge.

**Tests.** `MissedMergeScenarioTest.laterPartDoesNotOvertakeTheReplicaThatHasAMergeToApply`. Its variant at level 4 is expected to fail. No test shows the parent without rows.
