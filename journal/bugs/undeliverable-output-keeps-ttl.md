# An output for a deleted queue expired in `_dead-letter`

**Found by** a model tester, who deleted a queue while workers committed outputs with `ttl_ms` to it. The output reached `_dead-letter` and was deleted there.

**Cause.** Ordinary dead letters lost their TTL only by accident: they are rebuilt from a stored row, without its options. A redirected transfer kept all of its.

**Fix.** `DeadLetterMessages.redirectMessage`, through which every copy passes, drops the options. That covers topic copies and forwarded sends too. A message that 0.4 has already
put into `_dead-letter` keeps its TTL, since nothing reliable tells it from one that was sent there. There is no cost.

**Test.** `MessageTtlTest.outputForADeletedQueueDoesNotExpireInTheSystemDeadLetterQueue`.
