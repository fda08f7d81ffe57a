# Frequent elections stopped the clock of TTLs

**Found by** simulator seed 21007757: a message with a TTL of 1.5 s was delivered after a deferral of 4 s, in term 52 of its shard.

**Cause.** The shard row logged only whole ticks of 500 ms. A leader that lasted less than a tick advanced the lease clock, but not the tick clock.

**Fix.** Each batch logs the elapsed part of the current tick too. That part is at most one tick, so a clock jump still shortens a TTL by no more than that.

**Test.** `MessageTtlTest.leadersThatLastLessThanATickCountTowardsTheTtl`.
