package dev.tiller.controller.agent;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.HashSet;
import java.util.Set;

/** Answers a {@code GetRouting} that names shards or ranges. */
final class PartialRouting {
  private PartialRouting() {}

  /** Returns the routes that {@code request} selects, and their brokers. */
  static Routing selectShards(Routing routing, GetRouting request) {
    if (request.getShardIdsCount() == 0 && request.getRangesCount() == 0) {
      return routing;
    }
    Routing.Builder selection =
        Routing.newBuilder().setPartial(true).setFeatureLevel(routing.getFeatureLevel());
    Set<Integer> selectedIds = new HashSet<>(request.getShardIdsList());
    RangeSet<Long> selectedKeys = TreeRangeSet.create();
    request.getRangesList().stream()
        .filter(range -> range.getStartKey() < range.getEndKey())
        .forEach(
            range -> selectedKeys.add(Range.closedOpen(range.getStartKey(), range.getEndKey())));
    Set<Integer> brokerIds = new HashSet<>();
    for (ShardRoute route : routing.getShardsList()) {
      if (selectedIds.contains(route.getShardId())
          || selectedKeys.intersects(Range.closedOpen(route.getStartKey(), route.getEndKey()))) {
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
