# A purged tail kept its estimated size

**Found by** the `storage` tester, a model.

**Symptom.** After a purge of a million messages, an empty queue's shard still reported over 300 MiB. A damaged store was then never replaced, because its copy did not seem to fit.

**Cause.** The size sample identified a row by its first 14 key bytes. A long trim deletes a range that ends inside a list, whose chunks differ only in the last of their 17 bytes, so
the sample kept the elements of up to 2^24 positions.

**Fix.** An element's value also has those three bytes, and a range deletion compares them. An element of an earlier format counts as the first of its prefix, so the next long trim
of that list removes it. That can understate a backlog from before the upgrade, until it has drained.

**Rejected.** A longer prefix in the element's key would need a new sample, for which the first start reads every row.

**Cost.** Four bytes per element.

**Test.** `SizeSampleTest.estimateFollowsARangeDeletionInsideAList`
