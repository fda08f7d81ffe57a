# HTTP requests without an answer made the gateway refuse other queues' large requests

**Found by** reviews of the fixes for [retries](retries-fill-http-memory.md) and [waiting writes](waiting-writes-fill-http-memory.md), which left it open.

**Cause.** Renewals, commits without outputs and lookups had no quota. The quotas of writes admitted one request for each of any number of shards,
because nothing told an unavailable shard from a healthy one.

**Fix.** It applies only while the HTTP pool is over a quarter full.

- A send, commit, renewal or nack waits for a probe of each of its shards (`ShardProber`). The probe renews an empty lease, which any token may try. If it fails three times or
  takes 500 ms, the request needs memory for retries, and otherwise gets `UNAVAILABLE` without being sent. A probe in use repeats, so only the first requests wait, within a quota.
- A lookup has a quota per name, and needs memory for retries after 500 ms (`LookupAdmission`). While an earlier lookup is that old, it needs it as soon as the broker has answered a later request.

Refused sends of 4 and 12 MB to a healthy queue, while the other of two brokers with 1 GiB of heap was paused for 25 s (one run each, load average 80 to 140 on 32 cores):

| Repeated requests | Before | After |
|---|---|---|
| 100 sends of 2 MB for 64 paused shards | 36 of 42 | 0 of 56 |
| 100 such sends for unknown names, with the controller paused | 84 of 86 | 0 of 62 |
| 70 batches of 1,000 renewals | 7 of 36 | 0 of 70 |
| 70 batches of 1,000 commits without outputs | 11 of 32 | 0 of 64 |

**Failed attempts.** With the timeout alone, 100 sends per second for unknown names still filled the pool. A single timer of 500 ms took healthy shards for silent
when 70 workers repeated their batches every 0.2 s and the gateway's thread lagged. It now runs in ten steps (`UnreservedWaitTimer`).

**Not chosen.** Remembering the destinations of failed writes would blame a healthy destination for the shard of its producer.

**Cost.** Under pressure, up to two small requests per second, token and healthy shard, and one round trip for the first operation. Of 30 workers' concurrent batches
of 1,000 renewals on a healthy shard, 15 of 2,432 got `OVERLOADED`, against 0 of 2,073.

**Over 4,096 lookups.** A lookup outlives a request that ends early, and no pool counts it. So at first no request ended early while its client had over 4,096 unanswered lookups, and those requests
filled the pool. Beyond that number, a request without memory for retries now asks only for the broker's cache (`LookupQueue.cache_only`), and gets `UNAVAILABLE` for a name that it lacks. The earlier requests can then always end.
A broker of release 0.5.0 ignores the field and lets the lookup wait. The test is `ProxyPressureTest.commitsFailEarlyWith5000UnansweredLookups`; this was not run on real brokers.

**What remains.** Requests sent before a probe fails keep their memory until their attempt ends.

**Tests.** `ProxyPressureTest`, `BatchMemoryTest`. Its `manyUnavailableDestinationsLeaveRoomForAnother` replaces a test of the quotas alone, which gave them no way to tell the healthy shard.

**Abandoned requests.** On the same two brokers, 28 kinds of HTTP request were each repeated and abandoned for 6 s, once with the other broker paused and once with it killed.
The flooded broker did not exit, and another queue's sends, receives, commits and reads succeeded, the slowest in 3.9 s including any retries. Every pool was at 0 after 12 s, and the
live heap at 24 MiB, against 15 MiB before.
