package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker for a new replica. It considers only the least loaded brokers of each zone and
 * the peers of the shard's other replicas, so a choice does not get slower with the cluster's size.
 */
final class TargetSelector {
  private static final int CANDIDATES_PER_ZONE = 16;

  /** A new pair of replication peers costs as much as this fraction of the fair load. */
  private static final double NEW_PEER_COST = 0.05;

  private record Rating(
      ProjectedBroker broker, int sameZoneCount, boolean atMoveLimit, double cost) {}

  private static final Comparator<Rating> BEST_FIRST =
      Comparator.comparingInt(Rating::sameZoneCount)
          .thenComparing(Rating::atMoveLimit)
          .thenComparingDouble(Rating::cost);

  private final Projection projection;
  private final LoadMetric metric;
  private final List<ProjectedBroker> leastLoadedBrokers = new ArrayList<>();
  private final Map<String, Integer> brokerCountsByZone = new HashMap<>();

  TargetSelector(Projection projection, LoadMetric metric) {
    this.projection = projection;
    this.metric = metric;
    for (ProjectedBroker broker : metric.getBrokersByExcess()) {
      if (brokerCountsByZone.merge(broker.view.zone(), 1, Integer::sum) <= CANDIDATES_PER_ZONE) {
        leastLoadedBrokers.add(broker);
      }
    }
  }

  /** Returns the number of zones that have an eligible broker. */
  int getZoneCount() {
    return brokerCountsByZone.size();
  }

  /**
   * Returns the best broker to join {@code retainedVoters}, or null if {@code filter} accepts none.
   * It may be at its move limit: waiting is better than a worse zone.
   */
  @Nullable ProjectedBroker chooseTarget(
      ProjectedShard shard,
      List<ProjectedBroker> retainedVoters,
      Predicate<ProjectedBroker> filter) {
    List<Set<ProjectedBroker>> peerSets =
        retainedVoters.stream().map(ProjectedBroker::listPeersAndSelf).toList();
    List<ProjectedBroker> candidates = new ArrayList<>(leastLoadedBrokers);
    peerSets.forEach(candidates::addAll);
    Rating best = null;
    for (ProjectedBroker broker : candidates) {
      if (!broker.canStore(shard)
          || shard.currentVoters.contains(broker)
          || retainedVoters.contains(broker)) {
        continue;
      }
      double cost = metric.getExcess(broker);
      for (Set<ProjectedBroker> peers : peerSets) {
        cost += peers.contains(broker) ? 0 : NEW_PEER_COST * metric.getFairLoad();
      }
      Rating rating =
          new Rating(
              broker,
              broker.countInSameZone(retainedVoters),
              !projection.hasMoveCapacity(broker),
              cost);
      if ((best == null || BEST_FIRST.compare(rating, best) < 0) && filter.test(broker)) {
        best = rating;
      }
    }
    return best == null ? null : best.broker();
  }

  /**
   * Returns the best broker to take the replica of {@code replaced} for the sake of balance, which
   * must neither concentrate replicas in a zone nor exceed the peer limit.
   */
  @Nullable ProjectedBroker chooseReplacement(
      ProjectedShard shard, ProjectedBroker replaced, Predicate<ProjectedBroker> filter) {
    List<ProjectedBroker> retainedVoters = shard.listVotersExcept(replaced);
    int maxSameZoneCount = replaced.countInSameZone(retainedVoters);
    return chooseTarget(
        shard,
        retainedVoters,
        broker ->
            filter.test(broker)
                && broker.countInSameZone(retainedVoters) <= maxSameZoneCount
                && isWithinPeerLimit(broker, retainedVoters));
  }

  private boolean isWithinPeerLimit(ProjectedBroker broker, List<ProjectedBroker> retainedVoters) {
    Set<ProjectedBroker> peers = broker.listPeersAndSelf();
    return !peers.addAll(retainedVoters)
        || peers.size() - 1 <= projection.getSettings().maxPeerCount();
  }
}
