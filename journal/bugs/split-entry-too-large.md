# A split of a shard with many sources exceeded the entry limit

**Found by** reading the code, after simulator seed 4019251.

**Symptom.** The leader steps down instead of splitting, at each attempt. This was shown in the test harnesses, not on real brokers.

**Cause.** One entry copies every source's watermarks for every child, and an entry has at most 128 MiB. These sizes are computed for positions near 2^30:

| A source has | Bytes per child | Sources at which 64 parts exceed the limit | 64 parts with 65,536 sources | 2 parts |
|---|---|---|---|---|
| One watermark | 45 | 47,000 | 177 MiB | 3 MiB |
| 16 earlier watermarks too | 339 | 6,300 | 1,335 MiB | 21 MiB |

**Fix.** The service estimates a child's rows from above. The leader keeps as many evenly spaced split keys as fit in 32 MiB, and at least one. It decides just before
the service prepares the split, because a leader that still recovers has not read the watermarks. The controller already accepted fewer parts.

**Not chosen.** A refusal: the controller would repeat the same command.

**Cost.** From about 1,170 sources with 16 earlier leaders each, or 5,200 with none, 64 parts take several splits.

**Limit.** One child's rows can exceed an entry only with watermarks for skipped queues: about 15,000 sources must each have skipped 64 queues under each of 17 leaders.

**Tests.** `SplitSizeTest` measures the rows. `SplitAndMoveTest.splitWhoseInheritedRowsExceedAnEntryCreatesFewerEqualParts` checks the keys. A first version of it wrote the rows too:
the split was aborted without the fix and applied with it, but that took 16 s.
