package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the running brokers that must receive no replica. Owned by the shard's loop. */
final class MoveTargets {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveTargets.class);

  /** How long a learner may be without contact to its leader, in broker timeouts. */
  private static final int CONTACT_TIMEOUT_FACTOR = 4;

  /** How long such a learner's broker then gets no replica from that leader, in broker timeouts. */
  private static final int BACKOFF_FACTOR = 40;

  private record Link(int leaderId, int targetId) {}

  private record Learner(int shardId, Link link) {}

  private record BrokerProcess(int brokerId, long incarnation) {}

  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final EventLoop loop;
  private final long brokerTimeoutMs;
  private final Map<Link, Long> backoffEndsMs = new HashMap<>();
  private final Map<Integer, BrokerProcess> exemptTargetsByShard = new HashMap<>();
  private Map<Learner, Long> contactLossTimesMs = Map.of();

  MoveTargets(
      ClusterMetadata metadata,
      ClusterObserver observer,
      EventLoop loop,
      ControlSettings settings) {
    this.metadata = metadata;
    this.observer = observer;
    this.loop = loop;
    brokerTimeoutMs = settings.brokerTimeoutMs();
  }

  /** Notes the learners that their leader does not reach. Call it once per planning round. */
  void trackLearners() {
    long nowMs = loop.getMonotonicMs();
    backoffEndsMs.values().removeIf(endMs -> endMs <= nowMs);
    Map<Learner, Long> lossTimesMs = new HashMap<>();
    for (ShardRecord shard : metadata.getShards()) {
      for (int brokerId : shard.getLearnerIdsList()) {
        if (isUnreached(shard, brokerId)) {
          Link link = new Link(shard.getRoute().getLeaderId(), brokerId);
          Learner learner = new Learner(shard.getRoute().getShardId(), link);
          lossTimesMs.put(learner, contactLossTimesMs.getOrDefault(learner, nowMs));
        }
      }
    }
    contactLossTimesMs = lossTimesMs;
    lossTimesMs.forEach(
        (learner, lossTimeMs) -> {
          if (nowMs - lossTimeMs >= CONTACT_TIMEOUT_FACTOR * brokerTimeoutMs) {
            startBackoff(learner, nowMs);
          }
        });
  }

  /** Returns by broker ID why it must receive no replica. */
  Map<Integer, String> listRefusals() {
    Map<Integer, String> refusals = listUnconditionalRefusals();
    for (ShardRecord shard : metadata.getShards()) {
      int shardId = shard.getRoute().getShardId();
      for (int brokerId : listAwaitedEmptyVoterIds(shard)) {
        refusals.putIfAbsent(brokerId, "it lacks the data for which shard " + shardId + " waits");
      }
    }
    return refusals;
  }

  /** Returns the running brokers that lack the data for which a shard waits. */
  Set<Integer> listBrokersMissingData() {
    return metadata.getShards().stream()
        .flatMap(shard -> listAwaitedEmptyVoterIds(shard).stream())
        .collect(Collectors.toSet());
  }

  /** Returns the brokers that the leader of {@code shard} has recently failed to reach. */
  List<Integer> listUnreachableTargetIds(ShardRecord shard) {
    return backoffEndsMs.keySet().stream()
        .filter(link -> link.leaderId() == shard.getRoute().getLeaderId())
        .map(Link::targetId)
        .toList();
  }

  /** Returns the leaders that have recently failed to reach broker {@code targetId}. */
  List<Integer> listDisconnectedLeaderIds(int targetId) {
    return backoffEndsMs.keySet().stream()
        .filter(link -> link.targetId() == targetId)
        .map(Link::leaderId)
        .sorted()
        .toList();
  }

  /**
   * Returns the voters that may reach a usable target which the shard's leader failed to reach. The
   * controller has none until the backoff is about to end, since its next leader would not know or
   * report it.
   */
  List<Integer> listAlternativeSenderIds(ShardRecord shard) {
    return listUnreachableTargetIds(shard).stream()
        .filter(targetId -> !listRefusals().containsKey(targetId))
        .filter(
            targetId ->
                shard.getRoute().getShardId() != RouteKeys.CONTROLLER_SHARD_ID
                    || isBackoffEnding(new Link(shard.getRoute().getLeaderId(), targetId)))
        .flatMap(
            targetId ->
                shard.getRoute().getReplicaIdsList().stream()
                    .filter(voterId -> !backoffEndsMs.containsKey(new Link(voterId, targetId))))
        .toList();
  }

  /** Returns by broker ID why it must receive no replica of {@code shard}. */
  Map<Integer, String> listShardRefusals(ShardRecord shard) {
    Map<Integer, String> refusals = listRefusals();
    listUnreachableTargetIds(shard)
        .forEach(id -> refusals.putIfAbsent(id, "the shard's leader could not reach it"));
    return refusals;
  }

  /**
   * Returns whether an operator may move {@code shard} to the refused broker {@code targetId}. That
   * broker may lack a waiting shard because it missed a split, which a snapshot of the parent
   * shows.
   */
  boolean canExemptTarget(ShardRecord shard, int targetId) {
    return !isRefusedUnconditionally(shard, targetId)
        && metadata.getShards().stream()
            .filter(child -> child.getRoute().getReplicaIdsCount() > 1)
            .filter(child -> isPossibleParent(shard, child))
            .anyMatch(child -> listAwaitedEmptyVoterIds(child).contains(targetId));
  }

  /** Lets the running move of {@code shardId} continue until broker {@code targetId} restarts. */
  void exemptTarget(int shardId, int targetId) {
    exemptTargetsByShard.put(shardId, getProcess(targetId));
  }

  /** Removes the exemptions that no longer apply. Call it once per planning round. */
  void retireExemptions() {
    exemptTargetsByShard
        .entrySet()
        .removeIf(entry -> !isExemptionValid(entry.getKey(), entry.getValue()));
  }

  boolean hasExemptTarget(int shardId) {
    return exemptTargetsByShard.containsKey(shardId);
  }

  private boolean isExemptionValid(int shardId, BrokerProcess target) {
    ShardRecord shard = metadata.findShard(shardId);
    return shard != null
        && shard.getTargetVoterIdsList().contains(target.brokerId())
        && target.equals(getProcess(target.brokerId()))
        && !isRefusedUnconditionally(shard, target.brokerId());
  }

  private boolean isRefusedUnconditionally(ShardRecord shard, int targetId) {
    return listUnconditionalRefusals().containsKey(targetId)
        || listUnreachableTargetIds(shard).contains(targetId);
  }

  /** Call it when the planner replaces the move of {@code shardId}. */
  void removeExemption(int shardId) {
    exemptTargetsByShard.remove(shardId);
  }

  private BrokerProcess getProcess(int brokerId) {
    return new BrokerProcess(brokerId, observer.getHeartbeat(brokerId).getIncarnation());
  }

  /** The metadata records no ancestry, but a parent is older and keeps the start of the range. */
  private static boolean isPossibleParent(ShardRecord shard, ShardRecord child) {
    return shard.getRoute().getShardId() != RouteKeys.CONTROLLER_SHARD_ID
        && shard.getRoute().getShardId() < child.getRoute().getShardId()
        && shard.getRoute().getStartKey() < child.getRoute().getStartKey();
  }

  private Map<Integer, String> listUnconditionalRefusals() {
    Map<Integer, String> refusals = new HashMap<>();
    for (Link link : backoffEndsMs.keySet()) {
      // Every other leader would fail too, and occupy its move slots meanwhile.
      if (observer.getHeartbeat(link.targetId()).getAddressUnreachable()) {
        refusals.put(link.targetId(), "a shard's leader could not reach it");
      }
    }
    for (BrokerRecord broker : metadata.getBrokers()) {
      int brokerId = broker.getBrokerId();
      if (observer.isDiskFull(brokerId)) {
        refusals.put(brokerId, "its disk is full");
      }
    }
    return refusals;
  }

  private List<Integer> listAwaitedEmptyVoterIds(ShardRecord shard) {
    if (shard.getAwaitingBootstrap() || observer.findLeaderReport(shard) != null) {
      return List.of();
    }
    return shard.getRoute().getReplicaIdsList().stream()
        .filter(id -> hasLostReplica(id, shard.getRoute().getShardId()))
        .toList();
  }

  /** Such a broker may run without its volume. Mounting that would hide what it has received. */
  private boolean hasLostReplica(int brokerId, int shardId) {
    ReplicaReport report = observer.findReport(brokerId, shardId);
    return observer.isUp(brokerId)
        && (report == null
            || report.getRoute().getStartKey() == report.getRoute().getEndKey()
            || report.getEmptyVoterIdsList().contains(brokerId));
  }

  private boolean isUnreached(ShardRecord shard, int learnerId) {
    ReplicaReport report = observer.findReport(learnerId, shard.getRoute().getShardId());
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    return observer.isUp(learnerId)
        && leaderReport != null
        && (report == null
            || report.getRoute().getLeaderId() == 0
            || leaderReport.getInactiveLearnerIdsList().contains(learnerId));
  }

  private boolean isBackoffEnding(Link link) {
    return backoffEndsMs.getOrDefault(link, 0L) < loop.getMonotonicMs() + brokerTimeoutMs;
  }

  private void startBackoff(Learner learner, long nowMs) {
    long backoffMs = BACKOFF_FACTOR * brokerTimeoutMs;
    if (backoffEndsMs.putIfAbsent(learner.link(), nowMs + backoffMs) == null) {
      LOGGER.warn(
          "The leader of shard {} cannot reach broker {}, which gets no replica from broker {} for {} ms",
          learner.shardId(),
          learner.link().targetId(),
          learner.link().leaderId(),
          backoffMs);
    }
  }
}
