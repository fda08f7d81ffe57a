# After a clock was ahead, a queue refused first sends until that time

**Found by** reasoning when the horizon was built; a model tester reproduced it. A leader's clock was a day ahead for one window, and its gateway dated a send with that clock. Once the record
was trimmed, every send got `IDEMPOTENCY_KEY_EXPIRED`, also from later leaders.

**Cause.** The horizon is one number above all trimmed records. It cannot fall, or a repeat of such a record would be stored again.

| Option | Assessment |
|---|---|
| Let the gateway pass no creation time | It helps only that caller. A wrong time server puts senders and leaders ahead together. |
| Trim by a clock that follows the wall clock at a bounded rate | It needs a trusted start, which the first record of an idle queue lacks, and would delay trims after every outage. |
| Remember the long gaps between trimmed creation times | Chosen. A send in a gap provably had no record. |

A record now stores its earliest creation time, since the window at its arrival is not known later. A gap is dropped when it is short relative to its distance from the horizon, which bounds their
number. Gaps count only while the horizon is in the future, so nothing changes with correct clocks.

**Cost.** Two or more bytes per record. The fields wait for feature level 5, and records from before then leave no gap. When the true time reaches the false one, sends are refused for about as long
as the clocks were wrong: those records are gone, so a first send cannot be told from a repeat.

**Why that rest has no fix.** To a shard, clocks that are ahead for a whole window look like correct ones after an outage, in which it must trim the records. Once the true time arrives, a repeat of a trimmed send and
a first send differ only in a key that it no longer has. Storing both would break the promise for the repeat, so it refuses both, which loses nothing.

**Test.** `IdempotentSendTest.horizonOfClocksThatWereAheadRefusesOnlyTheTrimmedTimes`.
