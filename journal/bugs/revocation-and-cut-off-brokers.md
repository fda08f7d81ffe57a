# Two limits of revocations and deletions that break no promise

**Found by** a model, in a review of the documented limits. Both were reproduced in tests. Neither is changed.

## A cut-off broker answers a revoked token

The promise is that no *shard* serves the token once its revocation has succeeded. That holds. Queue settings and the cluster's status come only from
the controller, and a broker describes itself for at most 10 s after it has lost the controller.

What remains is routing: addresses, shard locations, and the IDs of the token's own queues, all of which the token could read before. A broker that
hears from no other cannot tell a token that has been revoked since from one that has not. It must route the second, because sends are promised to
continue without the controller and with one running broker in the bootstrap list. So it must route both. The alternative is that a revocation
never succeeds while any broker is down.

**Test.** `CutOffBrokerScenarioTest` gives two clients only the cut-off broker. The valid token sends, and the revoked one gets no send, state, setting, status or metric.

## One leaderless shard delays every confirmation

This is the documented answer: `OUTCOME_UNKNOWN` with the shard's ID. The change is recorded, applies on every other shard, and completes later.

To the controller, a shard without a leader looks like one that is cut off and still serves. Such a shard accepts every cached token, and outputs for
every queue, so a success without it would be false. A trial that waited only for the deleted queue's shards lost a committed output in
`StaleMetadataScenarioTest.aShardThatCannotReachTheControllerCommitsNoOutputForARecreatedQueue`.

**Test.** `ControlLimitTest.deletionTakesEffectButIsConfirmedOnlyOnceAShardWithoutItsKeysHasALeader`
