# An emptied broker joined the first of two clusters that listed it

**Found by** a model, in a review of the argument that [this limit](emptied-broker-joins-other-cluster.md) has no fix. That argument assumes that the broker's own seeds are down.

**Symptom.** On real brokers, a cluster was formed again at the same three addresses, as after a restore. One broker then started from its directory of the earlier cluster.
A third, without `cluster-id`, had its disk replaced. It joined the earlier cluster, although a seed of its own was running. With the outdated broker stopped, it joined its own.

**Cause.** `ClusterDiscovery` adopted the first cluster that listed the address, and asked no other seed.

**Fix.** It asks all seeds. If two clusters list the address, it logs both and tries again, until one is left or `cluster-id` is set.

| Option | Assessment |
|---|---|
| Ask only the seeds that are no members of the first cluster | Here both clusters have the same members. |
| Wait until every query has ended | A connect to a silent host takes many seconds to fail, so the wait ends after the silence timeout. |
| Let a majority of the seeds decide | Two outdated seeds would outvote the right one. |

**Cost.** A disk replacement fetches the metadata from each seed instead of one, and takes 1.2 s longer while a seed is silent. Beside an outdated broker it now always waits, where it had joined either cluster.

**What remains.** The broker still joins the other cluster if none of its own seeds answers.

**Tests.** In `OutdatedSeedTest`: `emptiedBrokerWaitsWhileTwoClustersListItsAddress` and `emptiedBrokerJoinsAlthoughASeedNeverAnswers`.
