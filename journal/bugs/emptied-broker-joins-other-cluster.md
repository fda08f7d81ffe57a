# An emptied broker joined the cluster that had reused a seed's address

**Found by** a model tester. A removed broker's address was reused by a new cluster with the same credential. After a disk replacement, a broker
of the old cluster became a new member of the other one and passed `/safe-to-stop`, so the operator's procedure went on to erase a second disk.

**Cause.** The first seed that answered decided the cluster.

**Fix.** If that seed's metadata does not list the broker's address, `ClusterDiscovery` asks all other seeds before it fills the cache. A cluster
that lists the address wins. Otherwise the seeds that answer must agree, and the broker logs the conflict and retries until they do.

**Open.** If only the other cluster's seed answers, the broker still joins it. An empty directory has no cluster ID, so this equals a new broker
with some dead seeds, which must be able to join. Retrying each seed for 3 s was built and dropped: it covers only shorter outages, and delayed every
join with a dead seed, which failed two existing tests. If both clusters list the address, the first answer wins.

**Cost.** A new broker fetches the metadata from each seed, and waits for one connection attempt to each.

**Test.** `OutdatedSeedTest`. `emptiedBrokerWaitsWhileOnlyTheOtherClusterAnswers` is expected to fail.
