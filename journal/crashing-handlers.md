# Messages that crash their worker

## Problem

The leases of a crashed worker expire together and are granted together, so they use up their attempts together. In
`CrashingHandlerScenarioTest` on 07bf5f9, one such message took all seven others to the dead-letter queue.

## Options

Only the last two were built.

| Option | Assessment |
|---|---|
| A random backoff after an expiry | The keys are all ready again by the time the worker has restarted. |
| Isolate after every expiry | One ordinary crash of a worker with 10,000 leases would run them one by one. |
| An extra, isolated attempt | It also protects `max_attempts` 1, but runs a handler more often than the setting allows. |
| Lease one last attempt per queue and shard at a time | Chosen for receives, whose process the broker cannot identify. It does not cover other shards. |
| The client runs last attempts one at a time, and confirms each start with a renewal | Chosen for Java workers. It covers all shards and queues. Without the confirmation, those that wait in the client would expire with the one that crashes. |

## Result

A worker process with concurrency 8 against three brokers; 60 messages, of which 3 halt the JVM; `max_attempts` 3. In one run the
worker crashed 8 times, and the dead-letter queue held exactly those 3. Both simulator scenarios pass on 60 seeds.
