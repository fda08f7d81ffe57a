# Behind a TCP load balancer, HTTP clients stayed on a failed broker

**Found by** a tester (a model), who put a balancer with a `/readyz` probe in front of three brokers, as the Helm chart's Service does.

**Symptom.** With one broker cut off, the sends of Python, TypeScript and boto3 failed after all their retries, and a worker got nothing,
while the other two brokers served. With one broker paused, a Python worker lost every lease, and healthy messages were dead-lettered.

**Cause.** Such a balancer routes connections and not requests. The broker kept a connection open after a 503, and the clients' failover
only moved to the next URL, which was the same one. A timeout closed one connection, and the retry took another to the same broker.

**Fix.** Whoever learns that a connection leads to a failing broker ends it.

- `ConnectionRecycler` closes after a 503. It also closes after any response while the broker is not ready, because a batch reports its
  failures with status 200. This covers the AWS SDKs and older clients.
- The clients replace all connections of a URL when they fail over, including those in use. This covers a broker that cannot answer.
  Failures on connections that were already replaced are ignored, so a burst of them causes one replacement.

**Rejected.** Replacing connections after `OVERLOADED` would add TLS handshakes to an overload. Closing on every response of a broker that is
not ready would cost a direct client one connection per request while only that broker's disk hangs, so a connection lasts at least 1 s.

**Cost.** A reconnection after each 503, also when a shard and not the broker is at fault. One readiness check per second while requests arrive.

**Tests.** `ConnectionRecyclerTest`, the first two of `OutageConformanceTest`, `test_failover.py`, `failover.test.js`.
