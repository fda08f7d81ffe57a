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
| Lease one last attempt per queue and shard at a time | Chosen for receives, whose process the broker cannot identify. It does not cover other shards. |
| The client runs last attempts one at a time, and confirms each start with a renewal | Chosen for Java workers. It covers all shards and queues. Without the confirmation, those that wait in the client would expire with the one that crashes. |

Concurrent receives across shards stay exposed. One process that dies with two isolated leases gives the brokers the same history as two
processes that each die of their own message. Only a process ID from the caller, or one turn for the whole cluster, would separate them.

## Result

A worker process with concurrency 8 against three brokers; 60 messages, of which 3 halt the JVM; `max_attempts` 3. In one run the
worker crashed 8 times, and the dead-letter queue held exactly those 3. Both simulator scenarios pass on 60 seeds.
