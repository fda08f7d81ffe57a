# A busy key is refused far below `max_depth`

**Found by** a model tester. **Still open.**

**Symptom.** With a `max_depth` of 1,000,000, a split by load gave one busy key a shard with 0.09% of the key range. Its sends got `OVERLOADED` while the
queue had 20,100 messages. Nothing is lost.

**Cause.** `SendAdmission` divides the limit by key range, but splits divide by load.

**Options.** None was built.

| Option | Assessment |
|---|---|
| Equal shares | The busy key still gets only one part in the number of shards. |
| The whole limit for each shard | A queue could exceed its limit by that factor. |
| Shares that follow the depths | Right, but each shard must learn the other shards' depths of every limited queue, through the controller. |

**Test.** `SplitDepthTest.keyInANarrowShardAcceptsSendsFarBelowMaxDepth`, which is expected to fail.
