# A late HTTP open fenced the running producer, and a late redrive moved later dead letters

**Found by** a model tester, with a proxy that repeated a raw request after the next one.

**Cause.** Neither request needed a guard, so its copy had the bytes of a new one.

**Fix.** An open without a ticket is conditional: the shard executes it only if the name does not exist, or `previous_epoch` is its current epoch. No later open can then have happened.
A redrive without a cursor moves nothing. Both otherwise get 428, and the redrive's `retry_url` has a first cursor as its ticket, so [its copies repeat the same steps](repeated-redrive.md).

That cursor was at first only a random ID, and each shard chose its cutoff on first use. A second model tester held the guarded request back, and it moved 20 later dead letters.
Issuing a first cursor now has every shard of the queue store its cutoff under that ID, and the cursor itself carries the first shard's. This covers `"max_messages": 0` too.
The cursor has no step's token. With one, the shard skipped its check of the target, and that tester saw it skip all messages for a queue that it did not know yet.

| Rejected option | Reason |
|---|---|
| A ticket for every open | A first use and an ordinary restart would need two requests. |
| A time in the redrive's ticket | With a slow gateway's clock, a redrive would complete and leave messages. |
| The gateway reads the name's epoch | A producer's token need not have the right to read it. |
| The ticket of a first creation | A leader of 0.5.0 would refuse every first open during the upgrade. |

**Cost.** The field `OpenSession.requires_current_epoch`, which a leader of 0.5.0 ignores. A raw caller must follow `retry_url` if it redrives without a cursor, or reopens a name without its current epoch.
A first cursor takes one logged request per shard, and fails while one of them is unavailable. A gateway of 0.5.0 refuses a redrive's `ticket`, but accepts a `cursor`.
The clients and the console already send tickets and cursors. A redrive that only skips keys now always answers 200 with an `error`, as it did with a cursor.

**Remaining.** A shard keeps a redrive's cutoff for 10 minutes, so a later copy gets new ones beyond the queue's first shard. So it does in the shards that the first cursor had no time to reach, and below feature level 5. A copy of a retry of all parked keys gives those that were parked since their attempts again.
A copy of a name's first open [can create it again](late-first-open.md) after its deletion. None loses or repeats a message.
`HttpLateRequestTest.copyOfARetryOfAllParkedKeysLeavesALaterOneParked` is expected to fail. A guard for that request would have to name up to 1,000 keys, since each shard numbers its failures by itself,
and a hash of them would never match while keys are being parked.

**Tests.** In `HttpLateRequestTest`, `copyOfAnOpenDoesNotFenceALaterOne` and `copyOfARedriveMovesNoLaterMessage`, which were expected to fail before. `RedriveScenarioTest.firstCursorMovesNoLaterMessageOfAnyShard` and `firstCursorWaitsUntilTheShardKnowsANewTarget`.
