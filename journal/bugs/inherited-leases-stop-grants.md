# Leases inherited in a failover stopped every queue of the survivors

**Found by** a model tester: three brokers with 1 GiB of heap held a million leases, and one was killed. Queues without any lease delivered nothing for as long as those leases lasted, and forwarded sends got `OVERLOADED`.

**Cause.** A new leader must load its inherited leases, even beyond the budget. A full budget then stopped all grants of a shard, all forwarding and all redrives.

**Fix.** A queue that holds little takes its leases from a reserve, to which no inherited lease is charged. Forwarding and redrives depend only on the outbox's own budget.

| Option | Assessment |
|---|---|
| Exempt small queues from the budget | 60,000 small queues would have no bound. |
| Leave inherited leases out of the total | After all leaders have changed, the budget could be spent twice. |
| A fixed number of leases per queue in the reserve | It is too low for few queues or too high for many. A queue may hold an eighth of what is free, which adapts. |

**Cost.** Another 3% of `queue-memory-bytes`. A queue with many inherited leases still gets no grant until the broker is within its budget.

**Test.** `DeliveryMemoryTest.leasesInheritedBeyondTheBudgetStopOnlyTheirOwnQueue`.
