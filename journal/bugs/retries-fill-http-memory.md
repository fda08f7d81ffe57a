# Retries for an unavailable shard made the gateway refuse other queues' requests

**Found by** a model tester, on real brokers with 1 GiB of heap.

**Symptom.** While 80 HTTP workers renewed 1,000 leases each on a killed shard, about 9 of 10 renewals of a healthy queue got `OVERLOADED`, and up to
2,000 of its 5,000 leases expired. With 300 producers that repeated 400 KB each, no send of 1.2 MB and no receive of 200 KB succeeded for 40 s.

**Cause.** A request kept its memory for the 8 s of the gateway's retries. Such requests filled the pool up to the limit of their size class, which
excludes that class and all larger ones. Renewals did so since [their operations are charged](abandoned-batches-fill-heap.md).

**Fix.** After three failed attempts, which suffice to find a new leader, a request must also fit into a pool of a quarter of the size. If it does not,
its operations end as at their timeout, with `OUTCOME_UNKNOWN` if an attempt may have been applied. This covers sends to a full queue too.
A commit whose predecessor may have ended that way gets `UNAVAILABLE` instead of `SEQUENCE_GAP`. In three runs of each case, no lease expired, 1 of about 38 renewal batches failed per run,
and every send and the receive succeeded.

**Failed attempts.** Bounding only the retries missed repeated commits, which wait in `RunSequencer` for their first copy. They now need that pool too.
Three attempts are too few for a new client of the gateway, which has no routing yet. A request may now wait 500 ms for it.

**Cost.** Beyond 16 to 32 MiB of such requests, a failover reaches HTTP callers as a 503 that they must repeat. Each proxied call allocates one more object.

**Limit.** An attempt keeps its memory while it has no answer: 1.2 s for a paused broker, 5 s for a first connection to one, and up to 8 s for
a broker that answers pings but not requests. The same holds during the lookup of a queue's name. The attempts of sends, and of commits with outputs,
have [a quota per destination](waiting-writes-fill-http-memory.md). [Probes and a timeout](unanswered-requests-fill-http-memory.md) bound the others.

**Tests.** `BatchMemoryTest`, `RequestMemoryTest`, `LowLevelClientTest.commitsWithoutRetryMemoryEndEarlyWithRetriableCodes`.
