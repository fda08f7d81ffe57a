# One bad sector stopped `apply-recovery` after it had deleted the old replicas

**Found by** a model tester. Two survivors of a recovery in place each had a zeroed sector that nobody had read. Every repetition of `apply-recovery` ended with "the broker's store is damaged",
and no tool accepted the half-changed directories. Emptying them lost shards that were intact.

**Cause.** The compaction after the deletion found the sector. The new rows were written only as table files, which a damaged store refused. Damage in the summaries of lists failed the sweep of the log in the same way.

**Fix.** A damaged store takes the rows as ordinary batches, which read nothing, and is not swept. The started broker copies the store and rebuilds any damaged replica, as usual.
If the ingestion of a file is the first to find the damage, the command fails once and says to repeat it.

| Option | Assessment |
|---|---|
| Read every row of every survivor first, and remove the damaged brokers | It takes as long as a full recovery, and three bad sectors would remove three brokers. |
| Keep ingesting files | An ingestion can read the blocks in its range, and so the bad one. |
| Write to the store's copy too | A stopped broker never installs that copy, so it would only double the space. |

**Cost.** A damaged store frees no space until its repair, so its volume needs room for the old and the new replicas.

**Test.** `ReplicaReplacementTest`.
