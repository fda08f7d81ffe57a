# A redrive to a queue ID with bit 31 set lost its messages

**Found by** the `guards` tester, a model, through the binary protocol.

**Symptom.** The messages left their queue and arrived nowhere. The shard's outbox never drained, so it could not split.

**Cause.** The catalog looks queues up by number, which drops bit 31, so the access check passed. The copies got negative route keys,
which no shard has.

**Fix.** The catalog has no queue with a negative ID. Redrives, subscriptions and requests for statistics refuse such an ID, and nacks and
rankings refuse an unknown enum value, which they had treated as the default. A new leader moves records that are already stranded to
`_dead-letter`. They get new outbox positions, because the destination would skip an old one as a duplicate.

**Cost.** None.

**Tests.** `InvalidIdTest`, `QueueIndexTest`.
