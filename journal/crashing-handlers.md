# Messages that crash their worker

## Problem

The leases of a crashed worker expire together and are granted together, so they use up their attempts together. In
`CrashingHandlerScenarioTest` on 07bf5f9, one such message took all seven others to the dead-letter queue.

## Options

Only the last four were built.

| Option | Assessment |
|---|---|
| A random backoff after an expiry | The keys are all ready again by the time the worker has restarted. |
| Isolate after every expiry | One ordinary crash of a worker with 10,000 leases would run them one by one. |
| An extra, isolated attempt after a last attempt that expired beside other leases | Built in 59b2747, and removed. It protected the other messages with `max_attempts` 1 and after a nack. But a handler ran twice with `max_attempts` 1, and abandoned leases waited for a worker: of about 12,000 that expired together, 3 were parked. |
| `max_attempts` as a hard bound | Chosen. A user who sets 1 relies on at most one run. The cost is that a crash fails every last attempt that did not follow an expiry. |
| Lease one last attempt per queue and shard at a time | First chosen for receives. It does not cover other shards or queues; see below. |
| The client runs last attempts one at a time, and confirms each start with a renewal | Chosen for Java workers. It covers all shards and queues. Without the confirmation, those that wait in the client would expire with the one that crashes. |

## Concurrent receives

One process that dies with two isolated leases gives the brokers the same history as two processes that each die of their own message, so
the second lease must not be granted. Only the last option was built.

| Option | Assessment |
|---|---|
| The low-level client and the gateway isolate as a worker does | One process may use several gateways, and commit through another one than it received from. |
| One lock for the cluster, or per token | One long handler would delay every last attempt of an open cluster. |
| A lock with a timeout | It would have to follow renewals, and a shard clock that stops during elections. |
| Isolate a last attempt after a nack too | An outage of a dependency would serialize every message. It also protects nothing, since the crashing message's early attempts are not isolated. |
| Pause a caller's other deliveries during a last attempt | Every shard would need to know of the lock, and behind a proxy all workers would pause. So a second crashing message can still fail a last attempt. |
| **A lock per queue and one per caller, taken by the shard before the grant** | Chosen. A lock is a row that names a key, and the next claimant asks that key's shard. There is no release to lose. It costs up to four commits per last attempt, and nothing for other grants. |

The first version let a second claim read a lock's row before the first claim's write was applied. Both succeeded, on 2 seeds of 15.

## Result

A worker process with concurrency 8 against three brokers; 60 messages, of which 3 halt the JVM; `max_attempts` 3. In one run the
worker crashed 8 times, and the dead-letter queue held exactly those 3. All three simulator scenarios pass on 60 seeds.
