# Fencing tokens fell across a restore after a leader's clock was ahead

**Found by** a model tester. After a backup, a broker whose clock was a day ahead took over a shard. The restored cluster's tokens were lower than the old one's for a day, so a fenced store refused every write.

**Cause.** Every new leader raised the tokens to its wall clock, so that a shard which restarts from copies of its disks repeats none. A restore can only extrapolate from the backup and its own clock.

**Fix.** A leader that has applied a batch of a running predecessor cannot come from such copies, and no longer reads the clock. Failovers and transfers therefore leave the tokens alone.

**Still open.** The clock is read by the first leader after all replicas restarted, by the first leader of a split's child, and by a restarted replica of a shard that has written nothing since.
A restart with a fast clock looks exactly like a restart from old copies after a long time, in which the tokens must rise.

| Option | Assessment |
|---|---|
| Never raise them at an election | It fixes this bug wholly, but brokers that start from copies would repeat tokens and message IDs under correct clocks. |
| A restore adds a margin of years | A later restore of an earlier backup would fall below the first restored cluster, without any clock fault. |
| Raise them to the median of several brokers' clocks | It needs new messages, and does not help a single broker. |

**Cost.** One comparison per applied entry.

**Tests.** `FencingTokenScenarioTest`. Its test with three fast clocks is expected to fail.
