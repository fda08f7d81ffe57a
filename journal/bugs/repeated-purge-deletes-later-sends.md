# A stalled HTTP purge deleted messages saved after its repetition

**Found by** a model tester. A purge with `id` and `ticket` started on a broker that then stalled for 3 to 5 s. It was repeated on another broker and completed,
and 1,000 messages were saved. The first copy resumed and deleted about 740 of them.

**Cause.** The caller's ticket guarded only the first step. When the shard refused a later step, the gateway took the fresh ticket itself, although it
could not know whether its caller still waited.

**Fix.** A repetition that completes has overtaken the first copy, and has thereby invalidated its ticket. So a proxied purge follows one chain of tickets, and ends with
`complete: false` when that breaks. It must take a fresh ticket to enter the next shard. Before it uses that one, it checks its last ticket of the previous shard: a purge that had
not written there yet will write to the next shard later, and invalidate the new ticket.

**Rejected.** Fixing all shards' cutoffs before the caller's ticket is checked. A delayed message that becomes due during the first pass would escape.

**Cost.** One more round trip and audit line for each shard and pass. A failover or split ends such a request, and its caller repeats it. If a step's response is
lost, the answer is `OUTCOME_UNKNOWN` with the count before that step.

**Test.** `PurgeScenarioTest.proxiedPurgeKeepsMessagesSavedAfterItsRepetition`
