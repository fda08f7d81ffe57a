# Fencing tokens fell across a restore after a leader's clock was ahead

**Found by** a model tester. After a backup, a broker whose clock was a day ahead took over a shard. The restored cluster's tokens were lower than the old one's for a day, so a fenced store refused every write.

**Cause.** Every new leader raised the tokens to its wall clock, so that a shard which restarts from copies of its disks repeats none. A restore can only extrapolate from the backup and its own clock.

**Fix.** A leader that has applied a batch of a running predecessor cannot come from such copies, and no longer reads the clock. Failovers and transfers therefore leave the tokens alone.
A split's child first still read the clock, since it had applied nothing. It now inherits that knowledge from its parent's replica on the same broker.

**Still open.** The clock is read by the first leader after all replicas restarted, and by a restarted replica that is elected before [its leader has logged a batch for it](idle-shard-raised-tokens-after-one-restart.md).
A restart with a fast clock looks exactly like a restart from old copies after a long time, in which the tokens must rise. No fix can keep both promises while all clocks are wrong:

1. Let the disks have token N at time T, and let all brokers start from them with clocks that say T + 1 day.
2. If a day has passed and the disks are copies, the lost cluster may have issued a day's tokens, so the next token must be above those.
3. If no time has passed, the brokers read the same bytes and clocks, and issue the same token.
4. A restore at T + 1 minute knows only the backup and its own clock. It would have to skip the tokens of any clock error, and the next restore of that backup again.

| Option | Assessment |
|---|---|
| Never raise them at an election | It fixes this bug wholly, but brokers that start from copies would repeat tokens and message IDs under correct clocks. |
| A restore adds a margin of years | A later restore of an earlier backup would fall below the first restored cluster, without any clock fault. |
| A restore puts its time into the high bits | The counter needs 52 bits, which leaves 11 for that time. |
| Raise them to the median of several brokers' clocks | It would mask one fast clock when all replicas restart, and is the only option left. But no message between brokers carries a clock, and the first leader would have to wait for a new one. It does not help a single broker. |

**Cost.** One comparison per applied entry.

**Tests.** `FencingTokenScenarioTest`. Its test with three fast clocks is expected to fail.
