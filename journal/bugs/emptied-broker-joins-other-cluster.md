# An emptied broker joined the cluster that had reused a seed's address

**Found by** a model tester. A removed broker's address was reused by a new cluster with the same credential. After a disk replacement, a broker
of the old cluster became a new member of the other one and passed `/safe-to-stop`, so the operator's procedure went on to erase a second disk.

**Cause.** The first seed that answered decided the cluster.

**First fix.** `ClusterDiscovery` asked all seeds, preferred a cluster that lists the broker's address, and otherwise required those that answered to agree.
If only the other cluster's seed answered, the broker still joined it. Retrying each seed for 3 s was built and dropped: it covers only shorter outages,
and delayed every join with a dead seed, which failed two existing tests.

| Option | Assessment |
|---|---|
| Require `cluster-id` for every join | It breaks every existing configuration, and the Helm chart, which starts its pods before the ID exists. |
| All seeds must answer and agree | One dead seed would prevent every join. |
| **`cluster-id` if set; else a cluster that lists the address; else a majority of the other seeds** | Chosen. A disk replacement still needs only one seed. |

A broker can still join the wrong cluster without the setting: if [both clusters list its address](emptied-broker-joins-first-of-two-clusters.md) and its own seeds are down, or if most of its seeds are outdated and the others are down.
The harm came from the stop probe, so `SeedCheck` fails that while a seed of another cluster lists the address. Failing for any seed of another cluster was
rejected, because a correct broker with one outdated seed could then not be restarted to remove that seed. Only seeds that are no members are asked,
so a probe normally sends nothing more. The check sees nothing while those seeds are down.

**Cost.** A new broker with two seeds, one of them dead, now waits until that one returns or `cluster-id` is set.

**Tests.** `OutdatedSeedTest`, `RefusedDirectoryTest`.
