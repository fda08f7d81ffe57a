# Leases ran down while a shard loaded an oversized outbox

**Found by** a model tester.

**Symptom.** The load waited 40 s for a destination. Renewals were refused meanwhile, and the first commit afterwards got `LEASE_EXPIRED`.

**Cause.** The shard clock runs while batches commit, and a recovering shard commits the transfers of other shards.

**Fix.** The clock is stopped until the recovery ends, and the reconnect grace begins then. Leases are extended by the recovery's duration.

**Test.** `OversizedOutboxTest.leaseDoesNotRunDownWhileARecoveringShardCommits`.
