# Background work and topic copies exhausted the heap

**Found by** two model testers, with 1 GiB of heap, no fault and only documented sizes. Each of these ended a broker with `OutOfMemoryError`:

| Trigger | What was in memory |
|---|---|
| 1,500 delayed messages of 1 MiB in 1,000 queues came due together. It recurred at every start. | 16 steps per shard, each with at least one message and its copies |
| 256 queues expired 2 GB into one dead-letter queue. | A window of 8 MiB per pair of shards, at the source and at the destination |
| 2,000 queues with 500 parked keys each got a dead-letter queue. | One sweep per queue, each pinning every key that it read |
| A worker subscribed to 1,440 queues whose tails began with large messages. | 32 reads per shard, charged only after their keys were read |
| 3,200 commits each published 10,000 copies. Their retries ended the next leader too. | The copies and pinned keys of every waiting commit |

**Cause.** Each bound was per shard, queue or stream, and was charged to no budget of the broker, or only afterwards.

**Fix.** Work reserves its bytes in a `WorkBudget` first. Background work waits, and requests get `OVERLOADED`. A topic's copies are counted before
they are created. The mover of dead letters takes over a bounded number of keys, and sweeps one queue at a time for the others.

| Option | Assessment |
|---|---|
| Lower the bounds per shard | They still multiply, and a broker with few shards gets slower. |
| Poll a shared counter, as grants do | A busy shard takes the bytes again before a poller sees them. Waiters therefore form a queue, with one entry per shard. |
| One budget for all work | A step holds its page while it waits for its messages, and a source holds a transfer that its own broker must accept. Either can deadlock. |
| Admit only what fits below the limit | A request of 100 MiB would need an empty budget, and starve. A reservation may therefore exceed the limit once. |
| One queue for all sizes | Large transfers to one slow shard would stop the small ones to all others. |
| Make incoming transfers wait | Their frames are already in memory, so only a refusal frees anything. |

**The first version halted leaders,** as a model tester showed. An expansion without a reservation has no results. A commit under a quota listed them before its refusal, and a resend whose
only new message was for a queue was stored without its key. Both are now refused first (`TopicTest`, the tests that end in `WhileTheMemoryForCopiesIsFull`).

**All five triggers together.** Three brokers with 1 GiB of heap and 102 led shards each, one of them killed, on a machine with a load average of 60 to 145. The live heap was sampled every few seconds.

| Queues | Runs | Largest live heap | Result | A quiet queue's send and receive: median; longest |
|---|---|---|---|---|
| 1,860 | 1 | 426 MiB | Exact counts after 100 s | 0.2 s; 5.3 s |
| 17,660, with the same large messages' bytes | 2 | 252 MiB | Exact counts, except that the worker of the tails had 65-72% of 786,000 messages when the runs ended after 240 s | 0.3 s; 27 s |
| The same, on 12 shared cores and with [the budgets within the heap's bound](work-budgets-exceed-heap.md) | 2 | 233 and 264 MiB | Exact counts of all five | 0.1 s; 1.6 s, and 0.4 s; 10.9 s |

No broker exited. Why that worker was slow was not measured. Alone, a restarted broker drained 3,000 backlogs as fast as before, within the noise of three alternating runs.

**Cost.** A transfer needs two atomic additions at each end. A refused transfer delays its stream by one backoff. Sends and commits for topics get `OVERLOADED`
from about 15 MiB of uncommitted copies per shard and GiB of heap, where small ones had no limit. [A later fix](work-budgets-exceed-heap.md) put the budgets within the bound of the heap.

**Tests.** `WorkMemoryTest`, `WorkBudgetTest`.
