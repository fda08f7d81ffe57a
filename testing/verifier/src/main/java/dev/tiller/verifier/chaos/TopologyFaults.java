package dev.tiller.verifier.chaos;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.Waiting;
import dev.tiller.protocol.RouteKeys;
import java.time.Duration;
import java.util.List;

/**
 * The faults that depend on the cluster's layout. A request that the controller refuses or does not
 * answer causes a {@link java.util.concurrent.CompletionException}.
 */
final class TopologyFaults {
  private static final int CONTROLLER_SHARD_ID = 0;
  private static final String MERGED_QUEUE = "chaos-merged";
  private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(5);

  private final BrokerSelector selector;
  private final AdminClient admin;
  private final ClusterStatus status;

  TopologyFaults(BrokerSelector selector, AdminClient admin) {
    this.selector = selector;
    this.admin = admin;
    this.status = admin.getClusterStatus(true).join();
  }

  ActiveFault splitShard() {
    Shard shard =
        selector.drawElement(
            status.shards().stream()
                .filter(candidate -> candidate.shardId() != CONTROLLER_SHARD_ID)
                .toList());
    int partCount = selector.drawElement(List.of(2, 3, 5));
    admin.splitShardIntoParts(shard.shardId(), partCount).join();
    return ActiveFault.withoutUndo("shard " + shard.shardId() + " into " + partCount + " parts");
  }

  /** Leaves empty shards behind, which merge during the following faults. */
  ActiveFault startMerge() {
    int queueId = admin.putQueue(MERGED_QUEUE, QueueOptions.DEFAULT).join().id();
    for (int hash : List.of(1 << 30, 1 << 31)) {
      long splitKey = RouteKeys.ofHash(queueId, hash);
      Waiting.waitUntil(() -> trySplitAt(splitKey), SPLIT_TIMEOUT);
    }
    admin.deleteQueue(MERGED_QUEUE, queueId).join();
    return ActiveFault.withoutUndo("the shards of queue ID " + queueId);
  }

  /**
   * Returns whether a shard starts at the key, and otherwise asks for a split, which may be
   * refused.
   */
  private boolean trySplitAt(long splitKey) {
    Shard shard = findShard(splitKey);
    if (shard.startKey() != splitKey) {
      admin.splitShard(shard.shardId(), splitKey).exceptionally(failure -> null).join();
    }
    return shard.startKey() == splitKey;
  }

  private Shard findShard(long routeKey) {
    return admin.getClusterStatus(true).join().shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findFirst()
        .orElseThrow();
  }

  /** Moves a replica, or only the leadership if every broker has a replica of the shard. */
  ActiveFault moveShard() {
    Shard shard = selector.drawElement(status.shards());
    int replicaId = selector.drawElement(shard.replicaIds());
    List<Integer> otherIds =
        status.brokers().stream()
            .map(ClusterStatus.Broker::brokerId)
            .filter(brokerId -> !shard.replicaIds().contains(brokerId))
            .toList();
    if (otherIds.isEmpty()) {
      admin.transferLeader(shard.shardId(), replicaId).join();
      return ActiveFault.withoutUndo(
          "leadership of shard %d to broker ID %d".formatted(shard.shardId(), replicaId));
    }
    int targetId = selector.drawElement(otherIds);
    admin.moveReplica(shard.shardId(), replicaId, targetId).join();
    return ActiveFault.withoutUndo(
        "shard %d from broker ID %d to %d".formatted(shard.shardId(), replicaId, targetId));
  }

  ActiveFault killControllerLeader() {
    List<String> leaderAddresses =
        status.brokers().stream()
            .filter(broker -> broker.brokerId() == status.controllerLeaderId())
            .map(ClusterStatus.Broker::address)
            .toList();
    List<ChaosBroker> targets =
        selector.brokers().stream()
            .filter(broker -> leaderAddresses.contains(broker.getLocalBroker().getAddress()))
            .toList();
    targets.forEach(ChaosBroker::kill);
    return ActiveFault.withoutUndo(targets.toString());
  }
}
