package dev.tiller.controller.agent;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Answers a {@code GetRouting} that asks for less than the whole table. */
final class PartialRouting {
  private PartialRouting() {}

  /** Returns the routes that {@code request} selects, and their brokers. */
  static Routing selectShards(Routing routing, GetRouting request) {
    if (request.getShardIdsCount() == 0 && request.getRangesCount() == 0) {
      return request.getBrokerDigest() == 0
              || request.getBrokerDigest() != routing.getBrokerDigest()
          ? routing
          : createEmptyView(routing).build();
    }
    Routing.Builder selection = createEmptyView(routing);
    int[] selectedIds = request.getShardIdsList().stream().mapToInt(id -> id).sorted().toArray();
    RangeSet<Long> selectedKeys = TreeRangeSet.create();
    request.getRangesList().stream()
        .filter(range -> range.getStartKey() < range.getEndKey())
        .forEach(
            range -> selectedKeys.add(Range.closedOpen(range.getStartKey(), range.getEndKey())));
    // Every caller of a shard asks at once, so the test of most routes allocates nothing.
    long minKey = selectedKeys.isEmpty() ? Long.MAX_VALUE : selectedKeys.span().lowerEndpoint();
    long maxKey = selectedKeys.isEmpty() ? Long.MIN_VALUE : selectedKeys.span().upperEndpoint();
    Set<Integer> brokerIds = new HashSet<>();
    for (ShardRoute route : routing.getShardsList()) {
      if (Arrays.binarySearch(selectedIds, route.getShardId()) >= 0
          || (route.getEndKey() > minKey
              && route.getStartKey() < maxKey
              && selectedKeys.intersects(
                  Range.closedOpen(route.getStartKey(), route.getEndKey())))) {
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

  private static Routing.Builder createEmptyView(Routing routing) {
    return Routing.newBuilder().setPartial(true).setFeatureLevel(routing.getFeatureLevel());
  }
}
