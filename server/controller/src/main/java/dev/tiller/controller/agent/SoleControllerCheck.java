package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.ListReplicas;
import dev.tiller.controller.wire.ReplicaList;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.replica.PeerConfirmation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * Asks every other broker for the shards' memberships while a restarted only voter of the
 * controller or of a queue shard waits here. Owned by the agent's loop.
 */
final class SoleControllerCheck {
  private final AgentContext context;
  private final Set<Integer> requestedBrokerIds = new HashSet<>();
  private final Set<Integer> answeredBrokerIds = new HashSet<>();
  private final Set<Integer> emptyBrokerIds = new HashSet<>();

  /** Brokers whose answer counts only while they are joining, and so had no metadata to lose. */
  private final Set<Integer> provisionalAnswerIds = new HashSet<>();

  private final Map<Integer, Long> membershipIndexes = new HashMap<>();
  private final Set<Long> otherStartKeys = new HashSet<>();

  SoleControllerCheck(AgentContext context) {
    this.context = context;
  }

  /** Returns the index of the controller's latest committed membership that a broker knows. */
  static long findMembershipIndex(ClusterMetadata metadata, List<ReplicaReport> reports) {
    ShardRecord cached = metadata.findShard(RouteKeys.CONTROLLER_SHARD_ID);
    return reports.stream()
        .filter(report -> report.getRoute().getShardId() == RouteKeys.CONTROLLER_SHARD_ID)
        .filter(ReplicaReport::getMembershipCommitted)
        .mapToLong(ReplicaReport::getMembershipIndex)
        .reduce(cached == null ? 0 : cached.getMembershipIndex(), Math::max);
  }

  /**
   * Returns, by shard ID, the index of the latest committed membership that a broker knows and that
   * has a voter other than {@code soleVoterId}.
   */
  static Map<Integer, Long> findOtherMembershipIndexes(
      ClusterMetadata metadata, List<ReplicaReport> reports, int soleVoterId) {
    Map<Integer, Long> indexes = new HashMap<>();
    ObjLongConsumer<ShardRoute> addMembership =
        (route, index) -> {
          if (hasOtherVoter(route, soleVoterId)) {
            indexes.merge(route.getShardId(), index, Math::max);
          }
        };
    metadata
        .getShards()
        .forEach(shard -> addMembership.accept(shard.getRoute(), shard.getMembershipIndex()));
    reports.stream()
        .filter(ReplicaReport::getMembershipCommitted)
        .forEach(report -> addMembership.accept(report.getRoute(), report.getMembershipIndex()));
    return indexes;
  }

  /** Returns the start keys of the known shards with a voter other than {@code soleVoterId}. */
  static List<Long> findOtherStartKeys(
      ClusterMetadata metadata, List<ReplicaReport> reports, int soleVoterId) {
    return Stream.concat(
            metadata.getShards().stream().map(ShardRecord::getRoute),
            reports.stream().map(ReplicaReport::getRoute))
        .filter(route -> route.getStartKey() != route.getEndKey())
        .filter(route -> hasOtherVoter(route, soleVoterId))
        .map(ShardRoute::getStartKey)
        .distinct()
        .toList();
  }

  private static boolean hasOtherVoter(ShardRoute route, int soleVoterId) {
    return route.getReplicaIdsList().stream().anyMatch(voterId -> voterId != soleVoterId);
  }

  /** Passes the answers so far to the replicas. */
  void publishAnswers() {
    publishAnswers(() -> {});
  }

  private void publishAnswers(Runnable onStillWaiting) {
    recordMembership(
        RouteKeys.CONTROLLER_SHARD_ID, findMembershipIndex(context.metadata(), List.of()));
    List<Integer> pendingIds =
        listPendingBrokers().stream().map(BrokerRecord::getBrokerId).toList();
    AgentEnvironment environment = context.environment();
    environment.runWhenComplete(
        environment
            .replicas()
            .setPeerConfirmation(
                new PeerConfirmation(
                    pendingIds,
                    Set.copyOf(emptyBrokerIds),
                    Map.copyOf(membershipIndexes),
                    List.copyOf(otherStartKeys))),
        isWaiting -> {
          if (isWaiting) {
            onStillWaiting.run();
          }
        });
  }

  /** Repeats the unanswered requests until no replica waits. The replicas must have started. */
  void pollBrokers() {
    publishAnswers(
        () -> {
          listPendingBrokers().forEach(this::requestMembership);
          context
              .getLoop()
              .schedule(context.getSettings().heartbeatIntervalMs() / 2, this::pollBrokers);
        });
  }

  private void requestMembership(BrokerRecord broker) {
    int brokerId = broker.getBrokerId();
    if (!requestedBrokerIds.add(brokerId)) {
      return;
    }
    context
        .client()
        .getAgent(broker.getAddress())
        .sendRequest(
            InternalRequest.newBuilder()
                .setListReplicas(
                    ListReplicas.newBuilder().setSoleVoterId(context.membership().getBrokerId())),
            response -> onAnswer(brokerId, response.getReplicaList()),
            failure -> requestedBrokerIds.remove(brokerId));
  }

  private void onAnswer(int brokerId, ReplicaList answer) {
    requestedBrokerIds.remove(brokerId);
    // Brokers that only the peer knows must answer too. Failed heartbeats fetch its cache.
    boolean areAllBrokersKnown =
        answer.getLastBrokerId() <= context.metadata().getCluster().getLastBrokerId();
    if (answer.getMetadataLost()) {
      emptyBrokerIds.add(brokerId);
    }
    if (!answer.getStarting() && areAllBrokersKnown) {
      (answer.getMetadataLost() ? provisionalAnswerIds : answeredBrokerIds).add(brokerId);
      recordMembership(RouteKeys.CONTROLLER_SHARD_ID, answer.getControllerMembershipIndex());
      answer.getMembershipIndexesMap().forEach(this::recordMembership);
      otherStartKeys.addAll(answer.getOtherStartKeysList());
      publishAnswers();
    }
  }

  private void recordMembership(int shardId, long index) {
    membershipIndexes.merge(shardId, index, Math::max);
  }

  private List<BrokerRecord> listPendingBrokers() {
    return context.metadata().getBrokers().stream()
        .filter(broker -> broker.getBrokerId() != context.membership().getBrokerId())
        .filter(broker -> !answeredBrokerIds.contains(broker.getBrokerId()))
        .filter(
            broker -> !broker.getJoining() || !provisionalAnswerIds.contains(broker.getBrokerId()))
        .toList();
  }
}
