# One clock jump ended an SQS deduplication ID

**Found by** a model tester who checked [the fix that ends IDs during an outage](idle-shard-loses-tick-clock.md). A broker's clock stepped six minutes ahead, and a repeat one second after its original was stored again.

**Cause.** That fix took the request's date and the leader's wall clock for independent. But a broker refuses a date that is far from its own, and the SDK then adopts the broker's time and retries.

**Fix.** A leader judges its own records by the tick clock alone. For those of earlier leaders, it ignores the jumps of its wall clock since it started. A record's time may also follow its sender's date by the whole
exact window now, so a slow sender does not make it look older.

**What no fix can cover.** To a new leader, a clock that was minutes ahead at its start looks like an outage of that length. If the sender shares or adopts that clock, the ID of an earlier leader ends early. The alternative is to
drop new messages after every outage, and a duplicate is the smaller error. A pause of a leader that keeps its role prolongs IDs.

Take two histories in which every broker restarts. In one they are down for six minutes. In the other they are down for a second, and their clocks step ahead. The disks, the clocks and the sender's adopted date
are the same in both, but the first must store the send and the second must not. Two options would narrow the case without a restart. Neither was built:

| Option | Assessment |
|---|---|
| Bound the time without a leader by the follower's monotonic clock | That clock stops while a host is suspended, so a new message would be dropped instead. The bounds of successive leaders would have to be logged. |
| Use the median of the replicas' wall clocks | It covers one wrong clock. Votes would have to carry the time, at a new feature level. |

`IdempotentSendTest.fastClockOfANewLeaderThatTheSenderAdoptsDoesNotEndAnExactWindow` is expected to fail.

**Tests.** `IdempotentSendTest.clockJumpThatTheSenderAdoptsDoesNotEndAnExactWindow` and `slowSenderDoesNotShortenAnExactWindowThatExceedsTheQueuesWindow`.
