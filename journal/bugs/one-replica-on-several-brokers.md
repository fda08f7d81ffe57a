# One replica on several brokers is refused

**Problem.** An only replica trusts its disk. Once it can move, split or grow, a copy of that disk from an earlier time serves a shard that lives elsewhere,
and the sends that it confirms are lost. Five fixes made a restarted only replica ask its peers first: for [the controller](restored-sole-controller.md),
[queue shards](restored-only-replica.md), [stale peers](stale-peer-confirms-controller.md), [their moved shards](stale-peer-confirms-moved-shard.md) and
[splits](restored-parent-keeps-child-range.md). They caused two outages of their own ([a join](interrupted-join-stops-sole-controller.md),
[a removal](controller-awaits-removed-broker.md)), and three known issues remained. `cluster init` with two brokers also chose one replica silently, and kept it when a third joined.

| Option | Assessment |
|---|---|
| Further checks | A copy from before any other broker joined equals the disk of a cluster that never grew, which must serve. No check tells them apart. |
| Grow to three replicas when a third broker joins | The same copy then starts a second history beside a cluster that promises to survive one restored disk. |
| **One replica means one broker** | Chosen. `cluster recover --replicas 3` migrates offline, and the new cluster ID excludes every old copy. |

**Refusals.** The init refuses two brokers, and one replica on several. Both the controller and the joining broker refuse a join, and a broker refuses
such a bootstrap order, because the other side may run the previous release. A broker whose metadata cache has one replica and several brokers
exits before it changes a file, so the previous release still starts on that directory.

**Kept.** `SoleCopyMarker` protects a single broker's data from quarantine. Raft still handles groups of one and two voters, because data of format 2 can
have a controller with one replica in a cluster with three, which then grows.

**Cost.** A single broker cannot grow without a stop, and there is no unreplicated cluster for disposable data.

**Tests.** `BootstrapTest`, `RefusedDirectoryTest`. `OutageFloodTest` used two brokers with one replica to stop one shard beside another. It now has four
brokers, places the two groups of shards on different majorities, and pauses two brokers at a time.
