# Abandoned HTTP batches filled the heap while a shard was down

**Found by** `OutageFloodTest`: a class histogram showed 27,000 waiting operations in the gateway.

**Symptom.** With a lease's shard down, 4,700 abandoned requests of 1,000 renewals each ended a broker with 1 GiB of heap in 10 s.

**Cause.** A request was charged for its body and one operation. Each element of a batch is an operation of over 1 KB that waits for up to 8 s.

**Fix.** `OperationMemory` charges each renewal, commit, retried key, counted queue and lookup of a queue's name before any of them starts.

**Cost.** A batch of commits whose outputs name more than about 40,000 different queues gets `TOO_LARGE`.

**Test.** `BatchMemoryTest`.
