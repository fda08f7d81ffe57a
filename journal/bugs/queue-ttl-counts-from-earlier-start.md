# Setting a queue's TTL deleted waiting messages at once

**Found by** a model tester. Messages that were 15 s old vanished a second after `message_ttl_ms` became 10 s, if they had a `ttl_ms` of their own or
the queue had had a TTL before.

**Cause.** The queue's TTL was measured from whatever tick a message had, also one that was stored for its own TTL. And `ttl_start_tick_ms` outlived
the TTL that it belonged to, unless a message happened to arrive while there was none.

**Fix.** `MessageTtls` measures the two TTLs separately, the queue's from the later of the arrival and `ttl_start_tick_ms`. That start now exists only while
the queue has had a TTL without a gap. A shard clears it before it confirms the removal, and the controller refuses a new TTL until that confirmation, so no shard can miss a gap.

| Option | Assessment |
|---|---|
| A generation in the settings and the queue row, as for states | Release 0.4 drops the field, so it would have to wait for level 5 and the loss would stay until then. |
| Clear the start at the next tick | A shard that is down, or a removal and a new TTL within one tick, still misses the gap. |
| Restart the TTL with every leader or change of settings | Safe, but shortening a TTL would no longer count the time already waited. |

Rows of 0.4 need no migration: the new start of a message is never earlier than the old one. A stale start is cleared by the first leader of the new release.
It can be later, which a model tester showed: 0.4 set the start only at a sweep, so its messages can outlive the queue's TTL by a quarter, at most an hour. Such a row equals that of a TTL that was removed and
set again, so trusting the message's own tick would bring the loss back.

**Cost.** A new leader scans its queue rows once more, and confirms no change before that ends. Setting a TTL gets `UNAVAILABLE` while a shard of the
queue has not confirmed the previous change. While a broker of 0.4 leads the shard or the controller, the old behaviour remains possible.

**Tests.** `MessageTtlTest.queueTtlOfAMessageWithItsOwnTtlStartsWhenItIsSet`, `queueTtlThatIsSetAgainStartsAgain` and `newLeaderConfirmsTheRemovalOfATtlOnlyWithItsEffect`;
`ControllerIndependenceTest.messageTtlCanBeSetAgainOnlyOnceItsShardsHaveConfirmedItsRemoval`.
The simulator had never changed a queue's TTL. `QueueTtlActor` now does, and catches the planted `queue-ttl-keeps-start` at seed 5 and `queue-ttl-counts-from-arrival` at seed 14.
