package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.PageAssembler;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.HeartbeatReply;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.PlannedShard;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.controller.wire.SplitFailure;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.shard.replica.ShardLoad;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one heartbeat pending at the controller, and applies the metadata and commands of each
 * reply. Owned by the agent's loop.
 */
final class HeartbeatSender {
  /** Covers the second for which the next read is pending before it counts as slow. */
  private static final int MAX_SLOW_READ_GAP_MS = 1500;

  /** Bounds how often leaderships move if the reads of all brokers are slow. */
  private static final int SLOW_READ_RETENTION_MS = 600_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatSender.class);

  /** Longer than an election of the controller. */
  private static final int MAX_CACHE_AGE_MS = 10_000;

  private final AgentContext context;
  private final LocalView localView;
  private final MetadataSynchronizer synchronizer;
  private final AddressCheck addressCheck;
  private final OutdatedClients outdatedClients;
  private LongSupplier logDelayMs = () -> 0;

  /** Only the reply to the newest heartbeat triggers the next one. */
  private long newestSequence;

  private final List<SplitFailure> unreportedFailures = new ArrayList<>();

  /** By shard ID: the retarget version of the last move that the replica has received, if any. */
  private final Map<Integer, Long> retargetVersions = new TreeMap<>();

  private List<ShardRoute> reportedRoutes = List.of();
  private boolean controllerReachable = true;
  private boolean receivedReply;
  private boolean stopping;
  private volatile long cacheFreshUntilMs = Long.MIN_VALUE;

  HeartbeatSender(
      AgentContext context,
      LocalView localView,
      MetadataSynchronizer synchronizer,
      AddressCheck addressCheck) {
    this.context = context;
    this.localView = localView;
    this.synchronizer = synchronizer;
    this.addressCheck = addressCheck;
    outdatedClients = new OutdatedClients(context.getLoop()::getMonotonicMs);
  }

  OutdatedClients getOutdatedClients() {
    return outdatedClients;
  }

  void setLogDelaySource(LongSupplier logDelayMs) {
    this.logDelayMs = logDelayMs;
  }

  void start() {
    sendHeartbeat();
    schedulePoll();
  }

  /** Tells the controller to give this broker no more leadership, and ignores its commands. */
  void announceShutdown() {
    stopping = true;
    sendHeartbeat();
  }

  boolean isStopping() {
    return stopping;
  }

  /** Returns whether the cache has the reply to a recently sent heartbeat. Thread-safe. */
  boolean isCacheFresh() {
    return context.getLoop().getMonotonicMs() < cacheFreshUntilMs;
  }

  boolean wasLastHeartbeatAnswered() {
    return receivedReply && controllerReachable;
  }

  /**
   * Sends a heartbeat early if a local replica's range, members or leader changed, or a split
   * failed.
   */
  void reportChanges() {
    pollReplicas(
        reports -> {
          if (controllerReachable
              && (!extractRoutes(reports).equals(reportedRoutes)
                  || !unreportedFailures.isEmpty())) {
            sendReports(reports);
          }
        });
  }

  private void schedulePoll() {
    context
        .getLoop()
        .schedule(
            context.getSettings().heartbeatIntervalMs() / 2,
            () -> {
              reportChanges();
              schedulePoll();
            });
  }

  private void sendHeartbeat() {
    pollReplicas(this::sendReports);
  }

  private void sendReports(List<ReplicaReport> reports) {
    long sequence = ++newestSequence;
    Runnable sendNext =
        () -> {
          if (sequence == newestSequence) {
            sendHeartbeat();
          }
        };
    reportedRoutes = extractRoutes(reports);
    long version = context.metadata().getVersion();
    long sentAtMs = context.getLoop().getMonotonicMs();
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setClusterId(context.getClusterId())
            .setBrokerId(context.membership().getBrokerId())
            .setZone(context.configuration().zone())
            .setMetadataVersion(version)
            .setSampledAtMs(sentAtMs)
            .addAllReplicas(reports)
            .addAllSplitFailures(unreportedFailures)
            .setStopping(stopping)
            .setHasOutdatedClients(outdatedClients.isAnyKnown())
            .setIncarnation(addressCheck.getIncarnation())
            .setAddressUnreachable(!addressCheck.isReachable())
            .setUnreachedMs(addressCheck.getUnreachedMs())
            .setLogDelayMs(logDelayMs.getAsLong())
            .setLastSavedBrokerId(context.membership().getLastSavedBrokerId())
            .setFreeDiskBytes(context.environment().replicas().getFreeDiskBytes())
            .setFlushDelayMs(context.environment().replicas().getFlushDelayMs())
            .setReadSpeed(classifyReadSpeed(sentAtMs))
            .addAllLoopTimes(context.environment().replicas().listLoopTimes())
            .setSavedRequiredVersion(context.membership().getSavedRequiredVersion())
            .setRelease(ReleaseVersion.CURRENT)
            .setMaxProtocolVersion(ProtocolVersion.MAX);
    unreportedFailures.clear();
    context
        .client()
        .getController()
        .sendRequest(
            InternalRequest.newBuilder().setHeartbeat(heartbeat),
            response -> onReply(response.getHeartbeatReply(), version, sentAtMs, sendNext),
            failure -> onFailure(failure, sendNext));
  }

  private Heartbeat.ReadSpeed classifyReadSpeed(long nowMs) {
    long lastSlowReadMs = context.environment().replicas().getLastSlowReadMs();
    if (lastSlowReadMs >= nowMs - MAX_SLOW_READ_GAP_MS) {
      return Heartbeat.ReadSpeed.READ_SPEED_SLOW;
    }
    return lastSlowReadMs >= nowMs - SLOW_READ_RETENTION_MS
        ? Heartbeat.ReadSpeed.READ_SPEED_RECENTLY_SLOW
        : Heartbeat.ReadSpeed.READ_SPEED_NORMAL;
  }

  private void pollReplicas(Consumer<List<ReplicaReport>> action) {
    // A report must not confirm a command that the replica receives during the poll.
    Map<Integer, Long> versions = Map.copyOf(retargetVersions);
    localView.pollReplicas(
        reports ->
            action.accept(
                reports.stream().map(report -> addHeartbeatFields(report, versions)).toList()));
  }

  private ReplicaReport addHeartbeatFields(ReplicaReport report, Map<Integer, Long> versions) {
    int shardId = report.getRoute().getShardId();
    return report.toBuilder()
        .setLoopIndex(context.environment().replicas().getLoopIndex(shardId))
        .setRetargetVersion(versions.getOrDefault(shardId, 0L))
        .build();
  }

  private void onReply(
      HeartbeatReply reply, long reportedVersion, long sentAtMs, Runnable sendNext) {
    receivedReply = true;
    if (!controllerReachable) {
      controllerReachable = true;
      LOGGER.info("The controller is reachable again");
    }
    if (!synchronizer.isVerified()) {
      // Unlike a fetch, this reply may come from a deposed leader.
      synchronizer.requestRefresh();
    }
    if (reply.hasMetadataPage()) {
      MetadataUpdate update = new PageAssembler(reportedVersion).addPage(reply.getMetadataPage());
      if (update == null) {
        synchronizer.refreshFromController(failure -> sendNext.run());
        return;
      }
      context.membership().applyUpdate(update);
    }
    cacheFreshUntilMs = Math.max(cacheFreshUntilMs, sentAtMs + MAX_CACHE_AGE_MS);
    reply.getDownBrokerIdsList().forEach(synchronizer::offerMetadata);
    List<ShardLoad> loads =
        reply.getPlannedShardsList().stream().map(HeartbeatSender::toShardLoad).toList();
    if (!loads.isEmpty()) {
      context.environment().replicas().setShardLoads(loads);
    }
    if (!stopping) {
      for (ReplicaCommand command : reply.getCommandsList()) {
        context.environment().runWhenComplete(executeCommand(command), accepted -> reportChanges());
      }
    }
    sendNext.run();
  }

  private void onFailure(Failure failure, Runnable sendNext) {
    if (controllerReachable) {
      controllerReachable = false;
      LOGGER.warn("Heartbeat failed; serving from cached metadata: {}", failure.getDetail());
    }
    MetadataSynchronizer.Callback retry =
        refreshFailure ->
            context.getLoop().schedule(context.getSettings().heartbeatIntervalMs() / 2, sendNext);
    if (failure.getCode() == FailureCode.NOT_FOUND) {
      // The metadata will show that this broker was removed.
      synchronizer.refreshFromController(retry);
    } else {
      // A silent peer must not delay the next heartbeat.
      synchronizer.refreshFromPeer(refreshFailure -> {});
      retry.onRefreshed(failure);
    }
  }

  private CompletableFuture<Boolean> executeCommand(ReplicaCommand command) {
    ReplicaManager replicas = context.environment().replicas();
    int shardId = command.getShardId();
    return switch (command.getBodyCase()) {
      case CHANGE_MEMBERSHIP -> changeMembership(shardId, command.getChangeMembership());
      case TRANSFER_LEADERSHIP_TO ->
          replicas.transferLeadership(shardId, command.getTransferLeadershipTo());
      case SPLIT -> splitShard(shardId, command.getSplit());
      case REMOVE_AT_MEMBERSHIP_INDEX ->
          replicas.removeReplica(
              shardId, command.getRemoveAtMembershipIndex(), listMemberStartKeys());
      // A controller of a later release repeats the command until this broker is upgraded.
      case BODY_NOT_SET -> CompletableFuture.completedFuture(false);
    };
  }

  /** Ignores a late command of a move that, according to the cache, has ended or was replaced. */
  private CompletableFuture<Boolean> changeMembership(
      int shardId, ReplicaCommand.ChangeMembership change) {
    ShardRecord shard = context.metadata().findShard(shardId);
    if (shard == null || !shard.getTargetVoterIdsList().equals(change.getTargetVoterIdsList())) {
      return CompletableFuture.completedFuture(false);
    }
    AgentEnvironment environment = context.environment();
    MoveTarget target =
        new MoveTarget(
            change.getTargetVoterIdsList(), change.getTargetLeaderId(), change.getUrgent());
    CompletableFuture<Boolean> accepted = environment.replicas().changeMembership(shardId, target);
    if (shard.getRetargetVersion() != 0) {
      // A replica that refuses does not lead, and so has no earlier target either.
      environment.runWhenComplete(
          accepted, unused -> retargetVersions.put(shardId, shard.getRetargetVersion()));
    }
    return accepted;
  }

  /** The cache is at least as new as the commands, because their reply has updated it. */
  private Map<Integer, Long> listMemberStartKeys() {
    int brokerId = context.membership().getBrokerId();
    Map<Integer, Long> startKeys = new TreeMap<>();
    for (ShardRecord shard : context.metadata().getShards()) {
      if (shard.getRoute().getReplicaIdsList().contains(brokerId)) {
        startKeys.put(shard.getRoute().getShardId(), shard.getRoute().getStartKey());
      }
    }
    return startKeys;
  }

  private CompletableFuture<Boolean> splitShard(int shardId, ReplicaCommand.Split split) {
    AgentEnvironment environment = context.environment();
    int firstChildId = split.getFirstChildShardId();
    CompletableFuture<SplitResult> attempt =
        environment
            .replicas()
            .splitShard(shardId, split.getExpectedEndKey(), firstChildId, toSplitPoint(split));
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    environment.runWhenComplete(
        attempt,
        result -> {
          if (result == SplitResult.ABORTED || result == SplitResult.INDIVISIBLE) {
            unreportedFailures.add(
                SplitFailure.newBuilder()
                    .setShardId(shardId)
                    .setFirstChildShardId(firstChildId)
                    .setIndivisible(result == SplitResult.INDIVISIBLE)
                    .build());
          }
          applied.complete(result == SplitResult.APPLIED);
        });
    return applied;
  }

  private static SplitPoint toSplitPoint(ReplicaCommand.Split split) {
    return switch (split.getPointCase()) {
      case AT_KEYS -> new SplitPoint.AtKeys(split.getAtKeys().getRouteKeysList());
      case BY_LOAD_PART_COUNT -> new SplitPoint.ByLoad(split.getByLoadPartCount());
      case BY_SIZE, POINT_NOT_SET -> new SplitPoint.BySize();
    };
  }

  private static ShardLoad toShardLoad(PlannedShard shard) {
    return new ShardLoad(shard.getShardId(), shard.getLeaderId(), shard.getOperationsPerS());
  }

  private static List<ShardRoute> extractRoutes(List<ReplicaReport> reports) {
    return reports.stream().map(ReplicaReport::getRoute).toList();
  }
}
