package dev.tiller.controller.agent;

import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers a {@code GetRouting} that names shards. */
final class PartialRouting {
  private PartialRouting() {}

  /** Returns the routes of {@code shardIds} and their brokers, or everything if it is empty. */
  static Routing selectShards(Routing routing, List<Integer> shardIds) {
    if (shardIds.isEmpty()) {
      return routing;
    }
    Routing.Builder selection =
        Routing.newBuilder().setPartial(true).setFeatureLevel(routing.getFeatureLevel());
    Set<Integer> selectedIds = new HashSet<>(shardIds);
    Set<Integer> brokerIds = new HashSet<>();
    for (ShardRoute route : routing.getShardsList()) {
      if (selectedIds.contains(route.getShardId())) {
        selection.addShards(route);
        brokerIds.addAll(route.getReplicaIdsList());
        brokerIds.add(route.getLeaderId());
      }
    }
    routing.getBrokersList().stream()
        .filter(broker -> brokerIds.contains(broker.getBrokerId()))
        .forEach(selection::addBrokers);
    return selection.build();
  }
}
