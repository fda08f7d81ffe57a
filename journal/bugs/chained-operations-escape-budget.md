# Operations that an HTTP request started asynchronously had no budget

**Found by** a model tester.

**Symptom.** While a shard was down, 10 abandoned `GET /v1/queues?counts=true&limit=1000` per second held 90 MiB of the pool for HTTP requests.
A healthy queue's sends of 4.8 MB got `OVERLOADED`.

**Cause.** An operation takes its budget from a thread-local variable, which was set only while the route's handler ran. Operations that started in a dependent stage
or after a timer ignored the retry pool and the disconnect, and kept the request's memory until their timeout. That applied to the counts of listings and rankings,
brokers' metrics, the retry of parked keys, and every write of `ApiRequest.startWrite`.

**Fix.** An operation completes its future with its budget in scope, so dependent stages inherit it. `startWrite` sets it after its timers.
The read of a broker's metrics, which does not use the router, also stops retrying once its request has ended.

**Cost.** While the retry pool is full, these operations also end after three failed attempts. Each operation of the gateway sets the variable twice more (not measured).

**Test.** `ChainedOperationTest`
