# A busy key was refused far below `max_depth`

**Found by** a model tester.

**Symptom.** With a `max_depth` of 1,000,000, a split by load gave one busy key a shard with 0.09% of the key range. Its sends got `OVERLOADED` while the
queue had 20,100 messages. Nothing is lost.

**Cause.** `SendAdmission` divided the limit by key range, but splits divide by load.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Equal shares | The busy key still gets only one part in the number of shards. |
| The whole limit for each shard | A queue could exceed its limit by that factor. |
| Shares that the controller assigns | Sends would depend on the controller, and a share lags behind a burst. |
| **Each shard compares the sum of all depths with the limit** | Chosen. It needs no stored state. |

**Fix.** `RemoteDepths` polls the queue's other shards at each tick. It polls earlier once the local depth has changed by an eighth of the free capacity divided by
the number of shards. A shard that does not answer counts with its last depth.

**Cost.** One new request between shards. A shard sends at most 100 per second for a divided queue with a limit, and 500 near that limit; other queues cause none.
The limit is less tight than before: a queue can exceed it by about an eighth, and by the sends that arrive during a poll. A new leader counts another shard as empty
until that one has answered. After another shard drains, a send can be refused once more, which starts a poll. Speed was not measured.

**Tests.** `SplitDepthTest`, first of all `keyInANarrowShardAcceptsSendsFarBelowMaxDepth`.
