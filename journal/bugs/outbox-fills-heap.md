# Records for an unavailable shard stopped other queues and filled the heap

**Found by** the `guards` tester, a model.

**Symptom.** With one shard down, commits of 1,000 small outputs stopped the deliveries of unrelated queues at 750,000 outbox records, and
ended the broker at about 12 million. Forwarded sends stopped deliveries too.

**Cause.** Records were charged to the memory for leases without a limit. Commits were never refused, and sends only at the level at which
all grants stop. A stored record was no longer charged, although its incomplete group kept it.

**Fix.** `OutboxMemory` limits records to a quarter of that memory, and charges each until its group is complete. A share is a source queue
or a session. A destination that does not answer may use only half of the budget. In the other half, the largest share is refused first.
Dead-letter moves and redrives obey the same limit.

**The first fix was incomplete.** The `check-broker` tester, a model, found three faults in it:

| Fault | Correction |
|---|---|
| It ranked a request by its stream's length and ignored its own size. Large sends for a second stalled shard filled the budget, and requests between healthy shards were refused. | The request's size counts, and stalled destinations stop at half. |
| A Python worker's refused commits lost their attempts when the leases expired. Pausing the grants of a queue with a large share had not covered a queue without records. | The lease records the refusal, and its expiry counts no attempt, for every client. The pause is gone. |
| Held outputs filled the destination's memory for leases, so its other queues stopped. | Suspended keys count in their queue's share. |

**An outbox that an earlier version had filled** still ended each new leader, which loaded all its records. `OutboxRecovery` now stops at twice
the budget, sends what it has, and continues as that is stored. The shard serves no client meanwhile, because it does not know which keys have
unloaded outputs or prepared commits. For the same reason no lease expires. It does store transfers, or two such shards would wait for each other.

**Cost.** One new field in the lease row. One update of a hash map per record and one per group. Speed was not measured.

**Test.** `OutboxMemoryTest`, `OversizedOutboxTest`.
