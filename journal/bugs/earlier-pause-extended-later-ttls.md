# An earlier pause of a key extended the TTLs of later messages

**Found by** a model tester, by reading. In a unit test, a key waited over 20 s for a held output and never emptied. After a second, short pause, it delivered two messages whose TTL of 10 s had passed.

**Cause.** The key's row had only the sum of [its pauses](held-output-expires-undeliverable.md) and the end of the last. A message was credited with as much of that sum as fitted between its arrival and that end.

**Fix.** The row also keeps the sum and the end before each of up to 16 later pauses. They show how much of the sum precedes a message's arrival.

| Rejected option | Reason |
|---|---|
| Store the key's sum in each message | An append does not read the key. |
| Forget the pauses before the first message's arrival | It does not help the messages behind an old one. |
| Keep every pause | The row would have no bound. |

**Cost and limits.** About 12 bytes in the key's row per further pause of over a tick, until the key empties. Beyond 17 pauses, the sums are thinned out by age, so a message can still expire late, but never early.
A leader of release 0.5.0 drops the earlier sums when it adds a pause.

**Tests.** `MessageTtlTest.pauseBeforeAMessagesArrivalDoesNotExtendItsTtl` and `TtlPausesTest`, whose `pausedTimeIsExactAfterManyPauses` is expected to fail.
