# One clock jump ended an SQS deduplication ID

**Found by** a model tester who checked [the fix that ends IDs during an outage](idle-shard-loses-tick-clock.md). A broker's clock stepped six minutes ahead, and a repeat one second after its original was stored again.

**Cause.** That fix took the request's date and the leader's wall clock for independent. But a broker refuses a date that is far from its own, and the SDK then adopts the broker's time and retries.

**Fix.** A leader judges its own records by the tick clock alone. For those of earlier leaders, it ignores the jumps of its wall clock since it started. A record's time may also follow its sender's date by the whole
exact window now, so a slow sender does not make it look older.

**What no fix can cover.** To a new leader, a clock that was minutes ahead at its start looks like an outage of that length. If the sender shares or adopts that clock, the ID of an earlier leader ends early. The alternative is to
drop new messages after every outage, and a duplicate is the smaller error. A pause of a leader that keeps its role prolongs IDs.

**Tests.** `IdempotentSendTest.clockJumpThatTheSenderAdoptsDoesNotEndAnExactWindow` and `slowSenderDoesNotShortenAnExactWindowThatExceedsTheQueuesWindow`.
