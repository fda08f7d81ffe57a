# The budgets for work were outside the bound of the heap

**Found by** a model, by reading. No run has shown a crash.

**Cause.** [The budgets for work](work-exhausts-heap.md) and the reserve for small queues' leases added 53% of `queue-memory-bytes` to [a sum](heap-bound.md) that was already 94% of the heap.
With 1 GiB, everything together could take about 1,200 MiB.

| Option | Assessment |
|---|---|
| Lower `queue-memory-bytes` until the sum fits | 1 GiB would hold about a third fewer leases and cached states, also while there is no such work. |
| Subtract the limits from the clients' heap | That leaves 111 of 355 MiB, less than the metadata of 60,000 queues and one large request need. |
| Subtract all work in progress from the clients' heap | Requests would be refused while the 200 MiB for leases are empty. |
| Charge work to the budget for leases | A sweep waits for that budget and commits are refused by it, so work could wait for itself. |
| Let work use what leases leave, and subtract only the excess | Chosen. |

**Fix.** `WorkMemory` sums all reservations. While they, the leases and the reserve fill the leases' budget, each budget has a quarter of its limit, so all work still proceeds.
The excess counts like a cache in `ClientHeap`, which then admits that much less.

**Limit.** Nothing is taken back. If leases grow after work and clients have filled their parts, the sum exceeds 94% until those reservations and requests end. Each pool can also exceed its limit by one reservation.

**Cost.** One more atomic addition per reservation and release, and three atomic reads per reservation and per charge of a client's pool. Background work is slower while leases fill their budget.

**Test.** `QueueMemoryTest`.
