# Reads that waited for another shard kept their memory

**Found by** the `known` and `guards` testers, both models.

**Symptom.** While a shard was down, nine peeks of a held output, or seven `tiller producer show` commands, left 21 MiB in a broker's read pool
after their callers had timed out. The broker then refused `GET /v1/cluster` with "the broker's memory for reads is full".

**Cause.** `MessagePeeker` and `ProducerAdmin` waited for the other shard without a timeout, and each call had reserved 3 MiB for its
response. A purge step and two queries between shards did the same. The waits that had a timeout left their entry in the list of waiters.

**Fix.** Every call waits through `WaitingReplies`, which ends it after 5 s, removes it from its `WaiterList` and runs a cleanup action. A peek
releases its keys before it waits. Only work without a caller still waits without a timeout: a blocked key, and the cleanup of a deleted queue.

A general deadline on every call was not tried: ending a call releases its frame, into which a waiting send or commit still points.

**Cost.** Such a read fails after 5 s, and its client repeats it until its own timeout.

**Test.** `WaitTimeoutTest`
