# HTTP writes that waited for another shard made the gateway refuse other queues' requests

**Found by** a review of the fix for [retries](retries-fill-http-memory.md), which left it open.

**Symptom.** 70 workers each repeated a batch of 1,000 commits with outputs for a killed broker's shard. With 1 GiB of heap, all 72 sends of 4 and 12 MB
to a healthy queue got `OVERLOADED`. Sends that a healthy shard forwarded to a paused one had the same effect.

**Cause.** The healthy shard answers such an attempt only after 5 s. The request never failed three times, so the bound on retries did not count it.

**Fix.** Before a send or commit leaves the gateway, its request is charged to the set of shards that must store its messages (`DestinationQuotas`). With several
shards it is also charged to the set of queues. Beyond the quota it gets `OVERLOADED` and has no effect. No timeout is involved, so a slow write is not mistaken for a failed one.
In two runs on a loaded machine, 17 of 20 and 54 of 54 such sends succeeded. The reason for the three refusals was not recorded.
All 70,000 outputs were stored after the outage, and every pool returned to 0.

**Not chosen.** Ending a waiting request in the gateway leaves its calls on the shard, where repetitions would fill the pool for frames. A bound on each broker's waits
does not bound a gateway that uses many brokers. A quota per single shard would charge a healthy one for commits that also have outputs for the unavailable one.

**Cost.** Healthy destinations have the same quota: 32 MiB in flight per gateway and size class, where the pool allowed 84 MiB or more. Each proxied write allocates a few small sets.

**Many sets with one unavailable shard.** Each set's quota admitted one request, whatever the others held. A model tester filled the pool on three brokers, with 70 workers whose pairs
of output queues differed: 38 and 39 of 40 sends of 12 MB were refused. Once waiting and retried requests hold 7/16 of the pool, the sets of several shards that contain one shard now share that minimum.
A write for several healthy shards can then be refused too, while one of them is in the set of a waiting request of its size class.

**Limit.** Each shard still admits one request, or 512 KiB, per size class. [Probes](unanswered-requests-fill-http-memory.md) keep the requests for dozens of unavailable shards from filling the pool.

**Tests.** `OutageFloodTest.httpSendsThatWaitForAnotherShardLeaveMemoryForOtherQueues`, `RequestMemoryTest`, `LowLevelClientTest.*Quota*`.
