# Records for an unavailable shard stopped other queues and filled the heap

**Found by** the `guards` tester, a model.

**Symptom.** With one shard down, commits of 1,000 small outputs stopped the deliveries of unrelated queues at 750,000 outbox records, and
ended the broker at about 12 million. Forwarded sends stopped deliveries too.

**Cause.** Records were charged to the memory for leases without a limit. Commits were never refused, and sends only at the level at which
all grants stop. A stored record was no longer charged, although its incomplete group kept it.

**Fix.** `OutboxMemory` limits records to a quarter of that memory, and charges each until its group is complete. A share is a source queue
or a session. As the budget fills, the largest share is refused first. A request counts as at least as large as its destination's stream,
or many small sessions would fill the budget together. A queue that has used its share also gets no grants, so that its messages do not
spend attempts on commits that would be refused. Dead-letter moves and redrives obey the same limit.

A new leader still loads all records, which that limit now bounds. An outbox that an earlier version filled beyond the heap needs a larger
heap for one start.

**Cost.** One update of a hash map per record and one per group. Speed was not measured.

**Test.** `OutboxMemoryTest`.
