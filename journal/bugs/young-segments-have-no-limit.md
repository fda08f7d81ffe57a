# The log kept up to a minute of all writes for a small backlog

**Found by** a model's runs with lagging workers, whose logs [grew to 19-40 GB](../size-of-the-log.md).

**Cause.** A segment stays while one message in it waits. Sweeps copied such survivors only from segments that were 30 to 60 s old, and not while the backlog shrank.
So the log's size followed the write rate times the *longest* wait, whatever the size of the backlog.

**Fix.** The released segments may take three times the live values, plus `wal-bytes`. Beyond that, the sparsest are copied at any age.
The live values count with their peak of the last 30 to 60 s, so a backlog that drains is not copied for this rule. [Storage](../../docs/internals/storage.md#the-size-of-the-log) lists the other parts of the log.

One broker on a loaded machine had 4,000 sends/s of 24 KB that waited 4 s, and 200 sends/s of 2.5 KB that waited 45 s. That is a backlog of 0.4 GB. One run of 65 s each; both verified all effects.

| | Before | After |
|---|---|---|
| Largest data directory, GiB | 5.3 | 3.8 |
| Bytes per commit, log and checkpoint | 25,885 and 205 | 25,896 and 382 |
| CPU per commit, µs | 270 | 271 |

The first size grows with the rate and the second does not. We did not repeat the runs of 19 and 40 GB. Their backlogs were about 4.6 and 12 GB by calculation, so their logs may be within the new limit.

| Option | Assessment |
|---|---|
| Twice the live values, as for old segments | Rejected by reasoning. Messages that wait for an evenly distributed time already keep that much, and up to half of the log would be written again. |
| The current live bytes instead of their peak | A backlog that drains evenly would be copied when a third is left. |

**Cost.** A copied segment has under a third of live bytes, so at most a third of the log is written again. A workload without a backlog has no such segments.

**Tests.** `LogSizeTest`.
