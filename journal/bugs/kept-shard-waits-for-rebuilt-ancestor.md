# After a recovery in place, a kept shard could not be copied

**Found by** a model tester. A shard had absorbed another and then split. A recovery in place rebuilt it and kept its seven parts. A replaced disk then never got the parts, and a drain never ended.

**Cause.** From feature level 5, a part's checkpoint names its ancestors' splits, and a broker refuses its snapshot while its own replica of an ancestor has a lower range version.
A rebuilt shard keeps its ID but starts at range version 0, so it looked like a replica that has yet to apply the merge and the split.

**Fix.** `apply-recovery` clears the ancestors of the kept replicas, in the batch that deletes the others. No replica has such a split left to apply: a shard is kept only if all its replicas have its final range.

**Rejected.** Giving a rebuilt shard a higher range version. `apply-recovery` of 0.5.0 would put that into the catalog but not into the checkpoint, so the replicas could disagree.

**Cost.** None. A cluster that 0.5.0 has recovered stays affected until it is recovered in place again.

**Test.** `KeptShardScenarioTest`.
