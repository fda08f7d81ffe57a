package dev.tiller.controller.agent;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.wire.BrokerRoute;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The status of the local replicas, and the routing that results from laying it over the metadata
 * cache. Splits and elections thus reach clients without the controller. Owned by the agent's loop,
 * except for {@link #getRouting}.
 */
final class LocalView {
  private final AgentContext context;
  private final DiskOrigin diskOrigin;
  private final List<Consumer<Routing>> routingWaiters = new ArrayList<>();
  private boolean isPollingRouting;
  private List<ReplicaReport> reports = List.of();
  private List<ShardRoute> fresherRoutes = List.of();
  private volatile Routing routing = Routing.getDefaultInstance();

  LocalView(AgentContext context) {
    this.context = context;
    diskOrigin = new DiskOrigin(context, this::publishExclusions);
  }

  DiskOrigin getDiskOrigin() {
    return diskOrigin;
  }

  Routing getRouting() {
    return routing;
  }

  /** Reads the replicas' status, updates the routing, and passes the status to {@code action}. */
  void pollReplicas(Consumer<List<ReplicaReport>> action) {
    if (context.membership().getBrokerId() == 0) {
      action.accept(List.of());
      return;
    }
    AgentEnvironment environment = context.environment();
    environment.runWhenComplete(
        environment.replicas().listReplicas(),
        statuses -> {
          reports = statuses.stream().map(ReplicaReports::createReport).toList();
          if (!selectFresherRoutes().equals(fresherRoutes)) {
            publishRouting();
          }
          action.accept(reports);
        });
  }

  /**
   * Passes {@code action} a routing that has the replicas' status from after this call. The callers
   * that arrive during one poll share the next.
   */
  void pollRouting(Consumer<Routing> action) {
    routingWaiters.add(action);
    if (!isPollingRouting) {
      startRoutingPoll();
    }
  }

  private void startRoutingPoll() {
    List<Consumer<Routing>> actions = List.copyOf(routingWaiters);
    routingWaiters.clear();
    isPollingRouting = true;
    pollReplicas(
        unused -> {
          actions.forEach(action -> action.accept(routing));
          isPollingRouting = false;
          if (!routingWaiters.isEmpty()) {
            startRoutingPoll();
          }
        });
  }

  /** Tells the replicas which shards do not have this broker as a voter. */
  void publishExclusions() {
    int brokerId = context.membership().getBrokerId();
    Map<Integer, Long> membershipIndexes =
        context.metadata().getShards().stream()
            .filter(shard -> !shard.getRoute().getReplicaIdsList().contains(brokerId))
            .collect(
                Collectors.toUnmodifiableMap(
                    shard -> shard.getRoute().getShardId(), ShardRecord::getMembershipIndex));
    context.environment().replicas().setExclusionIndexes(membershipIndexes);
    context.environment().replicas().setRetiredShards(createRetiredShardTest());
    Map<Integer, ShardRoute> voterRoutes =
        context.metadata().getShards().stream()
            .map(ShardRecord::getRoute)
            .filter(route -> !membershipIndexes.containsKey(route.getShardId()))
            .collect(Collectors.toUnmodifiableMap(ShardRoute::getShardId, route -> route));
    context.environment().replicas().setDiskOrigin(diskOrigin.getLastEarlierShardId(), voterRoutes);
  }

  /**
   * The test also accepts a split's part whose ID is below a retired one, until the metadata has
   * it. That only delays its replicas without rows.
   */
  private IntPredicate createRetiredShardTest() {
    int maxRetiredId = context.metadata().getCluster().getMaxRetiredShardId();
    Map<Integer, Boolean> isRetiredById =
        context.metadata().getShards().stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    shard -> shard.getRoute().getShardId(),
                    shard -> shard.getRetirement().hasFinalRow()));
    return shardId -> isRetiredById.getOrDefault(shardId, shardId > 0 && shardId <= maxRetiredId);
  }

  void publishRouting() {
    context.environment().replicas().setFeatureLevel(context.metadata().getFeatureLevel());
    Routing.Builder builder =
        Routing.newBuilder().setFeatureLevel(context.metadata().getFeatureLevel());
    Hasher digest = Hashing.farmHashFingerprint64().newHasher();
    for (BrokerRecord broker : context.metadata().getBrokers()) {
      digest.putInt(broker.getBrokerId()).putUnencodedChars(broker.getAddress());
      builder.addBrokers(
          BrokerRoute.newBuilder()
              .setBrokerId(broker.getBrokerId())
              .setAddress(broker.getAddress()));
    }
    builder.setBrokerDigest(digest.hash().asLong());
    context.metadata().getShards().forEach(shard -> builder.addShards(shard.getRoute()));
    fresherRoutes = selectFresherRoutes();
    routing = builder.addAllShards(fresherRoutes).build();

    context.environment().listener().onRoutingChanged(routing);
  }

  private List<ShardRoute> selectFresherRoutes() {
    return reports.stream().filter(this::isFresherThanCache).map(ReplicaReport::getRoute).toList();
  }

  private boolean isFresherThanCache(ReplicaReport report) {
    ShardRoute route = report.getRoute();
    if (route.getStartKey() == route.getEndKey() || context.metadata().isRetired(route)) {
      return false;
    }
    ShardRecord cached = context.metadata().findShard(route.getShardId());
    if (cached == null
        || route.getRangeVersion() > cached.getRoute().getRangeVersion()
        || report.getMembershipIndex() > cached.getMembershipIndex()) {
      return true;
    }
    boolean otherLeader =
        route.getLeaderId() != 0 && route.getLeaderId() != cached.getRoute().getLeaderId();
    return report.getMembershipIndex() == cached.getMembershipIndex()
        && (otherLeader || route.getEndKey() < cached.getRoute().getEndKey());
  }
}
