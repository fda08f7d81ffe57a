# The export of a survivor of release 0.3 omitted its outbox

**Found by** a model tester, by reading. It was not run on real brokers.

**Effect.** A commit whose outputs had not yet left the shard had no input any more, and its outputs were not exported, so they were lost.

**Cause.** `RowExporter` read only the tables of the shard's own queues.

**Fix.** It exports the outbox's records too. Some may have arrived, and a recovery prefers a repeat to a loss.

**Test.** `RowExporterTest.pendingOutputsAreExportedForTheirOwnQueues`.
