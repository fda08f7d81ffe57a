# Barrier calls and session opens overfilled a batch

**Found by** the simulator, in seeds 9012968 and 9013723 on 0286bd78: entries had 9,105 and 15,350 bytes, with a batch size of 512.

**Cause.** The entries held 49 and 112 copies of the shard row. `CatalogBarrier` wrote it for each `LogCatalogVersion`, without the
`BatchGate`, and calls that have waited for a recovery or a refused split run in one task. Opening and closing a session bypassed
the gate too.

The calls were so many because two brokers stopped at once and handed the controller's leadership to each other, up to 100 times per
second. Each new controller repeats the unconfirmed round. That exchange is unchanged. It ends at the latest with the handover's
deadline, which is the broker timeout.

**Fix.** The barrier only changes the row in memory, because every seal writes it. Opens and closes pass the gate.
The simulator's check is unchanged.

Deletions of producers, and of one page of expired sessions, still bypass the gate. Each writes only a key.

**Cost.** An open or close that finds the batch full waits for its seal. No change of a format or protocol. Speed was not measured.

**Tests.** `catalogBarriersBehindOneRecovery` and `sessionOpensBehindOneRecovery` in `BatchSizeTest`. Without the fix, their entries
have 186,101 and 64,098 bytes, with a batch size of 20,000.
