package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.GetIncarnation;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.ListReplicas;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Determines once whether each shard of this broker is verified here and keeps a quorum without it.
 * It asks the other replicas, because the controller can still report a broker as healthy seconds
 * after its restart. Owned by the agent's loop.
 */
final class StopCheck {
  /**
   * The outcome of a check.
   *
   * @param fault the reason that a shard would be unavailable
   * @param keepsQuorums whether the fault, if any, concerns only this broker's own replicas
   * @param unelectableIdsByShard the followers that reach no quorum without this broker
   */
  record Result(
      Optional<String> fault,
      boolean keepsQuorums,
      Map<Integer, Set<Integer>> unelectableIdsByShard) {}

  private record Link(int sourceId, int targetId) {}

  /** The Helm chart's stop hook ends at this text, so it is reported only without other faults. */
  private static final String UNREPLICATED = "the cluster has one replica per shard";

  private final AgentContext context;
  private final int brokerId;
  private final Consumer<Result> callback;
  private final Set<Integer> pendingPeerIds = new TreeSet<>();
  private final Set<Link> pendingLinks = new LinkedHashSet<>();
  private final Set<Link> missingLinks = new HashSet<>();

  /** By broker ID, then by shard ID. */
  private final Map<Integer, Map<Integer, ReplicaReport>> reports = new HashMap<>();

  private final Map<Integer, Set<Integer>> unelectableIdsByShard = new HashMap<>();
  private List<ShardRoute> routes = List.of();

  /** The shards that this broker is joining, with the voters that its promotion gives them. */
  private List<ShardRoute> joinedRoutes = List.of();

  StopCheck(AgentContext context, Consumer<Result> callback) {
    this.context = context;
    this.callback = callback;
    brokerId = context.membership().getBrokerId();
  }

  void start(List<ReplicaReport> localReports) {
    // The cache has the shards of an emptied broker, and the replicas have the latest members.
    routes =
        Stream.concat(
                localReports.stream().map(ReplicaReport::getRoute),
                context.metadata().getShards().stream().map(ShardRecord::getRoute))
            .filter(route -> route.getReplicaIdsList().contains(brokerId))
            .toList();
    // A leader can promote a learner that has just stopped.
    joinedRoutes =
        context.metadata().getShards().stream()
            .filter(shard -> ClusterMetadata.listMembers(shard).contains(brokerId))
            .map(ShardRecord::getRoute)
            .filter(route -> !route.getReplicaIdsList().contains(brokerId))
            .map(route -> route.toBuilder().addReplicaIds(brokerId).build())
            .toList();
    streamAllRoutes().forEach(route -> pendingPeerIds.addAll(route.getReplicaIdsList()));
    pendingPeerIds.add(brokerId);
    localReports.stream()
        .filter(ReplicaReport::getLeading)
        .forEach(report -> addFollowerLinks(report.getRoute()));
    onReports(brokerId, localReports);
    List.copyOf(pendingLinks).forEach(this::checkLink);
    List.copyOf(pendingPeerIds).forEach(this::requestReports);
  }

  private Stream<ShardRoute> streamAllRoutes() {
    return Stream.concat(routes.stream(), joinedRoutes.stream());
  }

  /** A follower's report shows only its link to the leader, but an election needs the others. */
  private void addFollowerLinks(ShardRoute route) {
    for (int sourceId : route.getReplicaIdsList()) {
      for (int targetId : route.getReplicaIdsList()) {
        if (sourceId != targetId && sourceId != brokerId && targetId != brokerId) {
          pendingLinks.add(new Link(sourceId, targetId));
        }
      }
    }
  }

  private void checkLink(Link link) {
    BrokerRecord target = context.metadata().findBroker(link.targetId());
    if (target == null) {
      onLinkChecked(link, false);
      return;
    }
    GetIncarnation.Builder request =
        GetIncarnation.newBuilder()
            .setAddress(target.getAddress())
            .setForward(true)
            .setRequireDirectLink(true);
    sendRequest(
        link.sourceId(),
        InternalRequest.newBuilder().setGetIncarnation(request),
        response -> onLinkChecked(link, true),
        () -> onLinkChecked(link, false));
  }

  private void onLinkChecked(Link link, boolean isConnected) {
    if (pendingLinks.remove(link)) {
      if (!isConnected) {
        missingLinks.add(link);
      }
      finishIfComplete();
    }
  }

  private void requestReports(int peerId) {
    sendRequest(
        peerId,
        InternalRequest.newBuilder().setListReplicas(ListReplicas.getDefaultInstance()),
        response -> onReports(peerId, response.getReplicaList().getReplicasList()),
        () -> onReports(peerId, List.of()));
  }

  /** {@code onNoAnswer} also runs at the timeout of a request that has already ended. */
  private void sendRequest(
      int peerId,
      InternalRequest.Builder request,
      Consumer<InternalResponse> onAnswer,
      Runnable onNoAnswer) {
    BrokerRecord peer = context.metadata().findBroker(peerId);
    if (peer == null) {
      onNoAnswer.run();
      return;
    }
    context.getLoop().schedule(context.getSettings().brokerTimeoutMs(), onNoAnswer);
    context
        .client()
        .getAgent(peer.getAddress())
        .sendRequest(request, onAnswer, failure -> onNoAnswer.run());
  }

  private void onReports(int peerId, List<ReplicaReport> peerReports) {
    if (!pendingPeerIds.remove(peerId)) {
      return;
    }
    Map<Integer, ReplicaReport> reportsByShard = new HashMap<>();
    peerReports.forEach(report -> reportsByShard.put(report.getRoute().getShardId(), report));
    reports.put(peerId, reportsByShard);
    finishIfComplete();
  }

  private void finishIfComplete() {
    if (pendingPeerIds.isEmpty() && pendingLinks.isEmpty()) {
      List<String> quorumFaults =
          streamAllRoutes().map(this::checkQuorum).flatMap(Optional::stream).toList();
      Optional<String> fault =
          Stream.concat(
                  quorumFaults.stream(),
                  routes.stream().map(this::checkOwnReplica).flatMap(Optional::stream))
              .sorted(Comparator.comparing(reason -> reason.endsWith(UNREPLICATED)))
              .findFirst();
      callback.accept(new Result(fault, quorumFaults.isEmpty(), unelectableIdsByShard));
    }
  }

  /** Operators take a passing probe as the end of this broker's restart or disk replacement. */
  private Optional<String> checkOwnReplica(ShardRoute route) {
    ReplicaReport report = getReport(brokerId, route.getShardId());
    return report.getVerified() && report.getRoute().getStartKey() != report.getRoute().getEndKey()
        ? Optional.empty()
        : Optional.of(
            "this broker's replica of shard %d is not yet copied and verified"
                .formatted(route.getShardId()));
  }

  private Optional<String> checkQuorum(ShardRoute route) {
    List<String> faults = new ArrayList<>();
    Set<Integer> remainingIds = new TreeSet<>();
    for (int peerId : route.getReplicaIdsList()) {
      if (peerId != brokerId) {
        describeFault(peerId, route.getShardId())
            .ifPresentOrElse(
                fault -> faults.add("broker " + peerId + " " + fault),
                () -> remainingIds.add(peerId));
      }
    }
    int quorumSize = route.getReplicaIdsCount() / 2 + 1;
    if (getReport(brokerId, route.getShardId()).getLeading()) {
      Set<Integer> unelectableIds = new HashSet<>(remainingIds);
      removeUnelectableVoters(remainingIds, quorumSize, faults);
      unelectableIds.removeAll(remainingIds);
      unelectableIdsByShard.putIfAbsent(route.getShardId(), unelectableIds);
    }
    if (remainingIds.size() >= quorumSize) {
      return Optional.empty();
    }
    if (route.getReplicaIdsCount() == 1 && context.metadata().getCluster().getReplicaCount() == 1) {
      faults.add("it has too few replicas, because " + UNREPLICATED);
    }
    return Optional.of(
        "shard %d would have no quorum: %s"
            .formatted(
                route.getShardId(),
                faults.isEmpty() ? "it has too few replicas" : String.join("; ", faults)));
  }

  /**
   * Removes voters until each of the rest reaches a quorum of them: any may have the longest log.
   */
  private void removeUnelectableVoters(Set<Integer> voterIds, int quorumSize, List<String> faults) {
    for (int voterId : List.copyOf(voterIds)) {
      List<Integer> unreachableIds =
          voterIds.stream().filter(peerId -> isLinkMissing(voterId, peerId)).toList();
      if (!unreachableIds.isEmpty() && voterIds.size() - unreachableIds.size() < quorumSize) {
        faults.add("broker %d has no link to brokers %s".formatted(voterId, unreachableIds));
        voterIds.remove(voterId);
        removeUnelectableVoters(voterIds, quorumSize, faults);
        return;
      }
    }
  }

  private boolean isLinkMissing(int firstId, int secondId) {
    return missingLinks.contains(new Link(firstId, secondId))
        || missingLinks.contains(new Link(secondId, firstId));
  }

  private Optional<String> describeFault(int peerId, int shardId) {
    ReplicaReport report = getReport(peerId, shardId);
    if (!report.hasRoute()) {
      return Optional.of("is unreachable, is stopping, has a hung disk or has no replica");
    }
    if (!report.getVerified()) {
      return Optional.of("restarted and its disk is unverified");
    }
    if (report.getDamaged()) {
      return Optional.of("has damaged rows");
    }
    ReplicaReport leaderReport = getReport(report.getRoute().getLeaderId(), shardId);
    if (!leaderReport.getLeading()) {
      return Optional.of("has no leader");
    }
    return leaderReport.getLaggingFollowerIdsList().contains(peerId)
        ? Optional.of("lags behind the leader")
        : Optional.empty();
  }

  private ReplicaReport getReport(int peerId, int shardId) {
    return reports
        .getOrDefault(peerId, Map.of())
        .getOrDefault(shardId, ReplicaReport.getDefaultInstance());
  }
}
