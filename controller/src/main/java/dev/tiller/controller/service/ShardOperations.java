package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.Action;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the moves, splits and leadership transfers in progress, and derives each broker's commands
 * from them. A move is stored in the shard's record. The other two take milliseconds, so they stay
 * in memory and end with a timeout or with this leadership. Owned by the shard's loop.
 */
final class ShardOperations {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardOperations.class);

  /** After a split timed out, as for a single hot key, the next waits this many load windows. */
  private static final int SPLIT_BACKOFF_WINDOWS = 15;

  private record PendingCommand(ReplicaCommand command, long deadlineMs) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final EventLoop loop;
  private final ControlSettings settings;
  private final MeterRegistry meters;
  private final Map<Integer, PendingCommand> pendingCommands = new HashMap<>();
  private final Map<Integer, Long> splitBackoffEndsMs = new HashMap<>();

  ShardOperations(
      MetadataStore store,
      ClusterObserver observer,
      EventLoop loop,
      ControlSettings settings,
      MeterRegistry meters) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.observer = observer;
    this.loop = loop;
    this.settings = settings;
    this.meters = meters;
  }

  /** Starts an action, and returns the broker that has a new command. */
  int startAction(Action action) {
    LOGGER.info("Starting {}", action);
    ShardRecord shard = requireNonNull(metadata.findShard(action.shardId()));
    if (action instanceof Action.Move move) {
      meters.counter("tiller.controller.moves").increment();
      store.putShard(
          shard.toBuilder()
              .clearTargetVoterIds()
              .addAllTargetVoterIds(move.targetVoterIds().stream().sorted().toList())
              .setTargetLeaderId(move.targetLeaderId()));
    } else if (action instanceof Action.Transfer transfer) {
      startTransfer(action.shardId(), transfer.targetLeaderId());
    } else if (action instanceof Action.Split split) {
      startSplit(shard.getRoute(), split.point());
    }
    return shard.getRoute().getLeaderId();
  }

  /** Returns a shard's split or leadership transfer in progress, or the default instance. */
  ReplicaCommand getPendingCommand(int shardId) {
    PendingCommand pending = pendingCommands.get(shardId);
    return pending == null ? ReplicaCommand.getDefaultInstance() : pending.command();
  }

  boolean isBusy(ShardRecord shard) {
    return shard.getTargetVoterIdsCount() > 0
        || pendingCommands.containsKey(shard.getRoute().getShardId());
  }

  boolean isInSplitBackoff(int shardId) {
    return loop.getMonotonicMs() < splitBackoffEndsMs.getOrDefault(shardId, Long.MIN_VALUE);
  }

  /** Ends those of a shard's operations that have taken effect or timed out. */
  void retireOperations(ShardRecord shard) {
    int shardId = shard.getRoute().getShardId();
    PendingCommand pending = pendingCommands.get(shardId);
    if (pending != null && hasTakenEffect(pending.command(), shard.getRoute())) {
      pendingCommands.remove(shardId);
    } else if (pending != null && loop.getMonotonicMs() >= pending.deadlineMs()) {
      pendingCommands.remove(shardId);
      if (pending.command().hasSplit()) {
        long backoffMs = (long) SPLIT_BACKOFF_WINDOWS * settings.planner().loadWindowMs();
        splitBackoffEndsMs.put(shardId, loop.getMonotonicMs() + backoffMs);
      }
    }
    if (shard.getTargetVoterIdsCount() > 0 && isMoveComplete(shard)) {
      LOGGER.info("Shard {} now has the replicas {}", shardId, shard.getTargetVoterIdsList());
      store.putShard(shard.toBuilder().clearTargetVoterIds().clearTargetLeaderId());
      int targetLeaderId = shard.getTargetLeaderId();
      if (targetLeaderId != 0 && targetLeaderId != shard.getRoute().getLeaderId()) {
        startTransfer(shardId, targetLeaderId);
      }
    }
  }

  /** Returns the commands for the broker that sent {@code heartbeat}. */
  List<ReplicaCommand> createCommands(Heartbeat heartbeat) {
    List<ReplicaCommand> commands = new ArrayList<>();
    for (ReplicaReport report : heartbeat.getReplicasList()) {
      int shardId = report.getRoute().getShardId();
      ShardRecord shard = metadata.findShard(shardId);
      if (shard == null) {
        continue;
      }
      if (!ClusterMetadata.listMembers(shard).contains(heartbeat.getBrokerId())
          && report.getMembershipIndex() <= shard.getMembershipIndex()) {
        commands.add(
            ReplicaCommand.newBuilder()
                .setShardId(shardId)
                .setRemoveAtMembershipIndex(shard.getMembershipIndex())
                .build());
      } else if (report.getLeading() && pendingCommands.containsKey(shardId)) {
        commands.add(getPendingCommand(shardId));
      } else if (report.getLeading()
          && shard.getTargetVoterIdsCount() > 0
          && areTargetsSaved(shard)) {
        ReplicaCommand.ChangeMembership.Builder change =
            ReplicaCommand.ChangeMembership.newBuilder()
                .addAllTargetVoterIds(shard.getTargetVoterIdsList());
        commands.add(
            ReplicaCommand.newBuilder().setShardId(shardId).setChangeMembership(change).build());
      }
    }
    return commands;
  }

  /**
   * Returns whether a majority of the voters, or all that are not down, have every new member in
   * the metadata cache on their disks.
   *
   * <p>Without this: 1. A broker joins and becomes a voter of the controller. 2. Its disk is
   * emptied, and the other voters restart with caches that predate it. 3. The election needs that
   * broker, which needs the controller to get its ID back.
   */
  private boolean areTargetsSaved(ShardRecord shard) {
    List<Integer> voterIds = shard.getRoute().getReplicaIdsList();
    int newestId =
        shard.getTargetVoterIdsList().stream()
            .filter(id -> !voterIds.contains(id))
            .reduce(0, Math::max);
    List<Integer> unsavedIds =
        voterIds.stream()
            .filter(id -> observer.getHeartbeat(id).getLastSavedBrokerId() < newestId)
            .toList();
    return 2 * unsavedIds.size() < voterIds.size()
        || unsavedIds.stream().allMatch(observer::isDown);
  }

  private boolean isMoveComplete(ShardRecord shard) {
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    return leaderReport != null
        && leaderReport.getMembershipIndex() == shard.getMembershipIndex()
        && leaderReport.getLearnerIdsCount() == 0
        && leaderReport.getRoute().getReplicaIdsList().equals(shard.getTargetVoterIdsList());
  }

  private static boolean hasTakenEffect(ReplicaCommand command, ShardRoute route) {
    return command.hasSplit()
        ? route.getEndKey() != command.getSplit().getExpectedEndKey()
        : route.getLeaderId() == command.getTransferLeadershipTo();
  }

  private void startTransfer(int shardId, int targetLeaderId) {
    meters.counter("tiller.controller.leader.transfers").increment();
    addPendingCommand(
        ReplicaCommand.newBuilder().setShardId(shardId).setTransferLeadershipTo(targetLeaderId));
  }

  /** Takes a new child ID each time. No command leaves before the counter is durable. */
  private void startSplit(ShardRoute route, SplitPoint point) {
    meters.counter("tiller.controller.splits").increment();
    int childShardId = metadata.getCluster().getLastShardId() + 1;
    store.putCluster(metadata.getCluster().toBuilder().setLastShardId(childShardId));
    ReplicaCommand.Split.Builder split =
        ReplicaCommand.Split.newBuilder()
            .setExpectedEndKey(route.getEndKey())
            .setChildShardId(childShardId);
    if (point instanceof SplitPoint.AtKey atKey) {
      split.setAtKey(atKey.routeKey());
    } else if (point instanceof SplitPoint.BySize) {
      split.setBySize(true);
    } else {
      split.setByLoad(true);
    }
    addPendingCommand(ReplicaCommand.newBuilder().setShardId(route.getShardId()).setSplit(split));
  }

  private void addPendingCommand(ReplicaCommand.Builder command) {
    pendingCommands.put(
        command.getShardId(),
        new PendingCommand(command.build(), loop.getMonotonicMs() + settings.brokerTimeoutMs()));
  }
}
