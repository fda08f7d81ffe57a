package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.Action;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the moves, splits and leadership transfers in progress, and derives each broker's commands
 * from them. A move is stored in the shard's record. The other two are brief, so they stay in
 * memory and end with this leadership at the latest. Owned by the shard's loop.
 */
final class ShardOperations {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardOperations.class);

  private record PendingTransfer(ReplicaCommand command, long deadlineMs) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final EventLoop loop;
  private final ControlSettings settings;
  private final MeterRegistry meters;
  private final Map<Integer, PendingTransfer> pendingTransfers = new HashMap<>();
  private final SplitTracker splits;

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
    splits = new SplitTracker(store, observer, loop, settings.planner());
  }

  /** Returns a shard's members, and the brokers that a cancelled move may still add to them. */
  static Set<Integer> listPossibleMembers(ShardRecord shard) {
    Set<Integer> memberIds = ClusterMetadata.listMembers(shard);
    memberIds.addAll(shard.getCancelledTargetIdsList());
    return memberIds;
  }

  SplitTracker getSplits() {
    return splits;
  }

  /** Starts an action, and returns the broker that has a new command. */
  int startAction(Action action) {
    LOGGER.info("Starting {}", action);
    ShardRecord shard = requireNonNull(metadata.findShard(action.shardId()));
    splits.onActionStarted(action.shardId());
    if (action instanceof Action.Move move) {
      meters.counter("tiller.controller.moves").increment();
      startMove(shard, move);
    } else if (action instanceof Action.Transfer transfer) {
      startTransfer(action.shardId(), transfer.targetLeaderId());
    } else if (action instanceof Action.Split split) {
      meters.counter("tiller.controller.splits").increment();
      splits.startSplit(shard, split.point());
    }
    return shard.getRoute().getLeaderId();
  }

  /** Returns a shard's split or leadership transfer in progress, or the default instance. */
  ReplicaCommand getPendingCommand(int shardId) {
    PendingTransfer pending = pendingTransfers.get(shardId);
    return pending == null
        ? requireNonNullElse(splits.findCommand(shardId), ReplicaCommand.getDefaultInstance())
        : pending.command();
  }

  void forgetShard(int shardId) {
    pendingTransfers.remove(shardId);
    splits.forgetShard(shardId);
    observer.forgetShard(shardId);
  }

  boolean isBusy(ShardRecord shard) {
    return shard.hasRetirement()
        || shard.getTargetVoterIdsCount() > 0
        || hasPendingCommand(shard.getRoute().getShardId());
  }

  /** Ends those of a shard's operations that have taken effect or timed out. */
  void retireOperations(ShardRecord shard) {
    int shardId = shard.getRoute().getShardId();
    PendingTransfer pending = pendingTransfers.get(shardId);
    if (pending != null
        && (shard.getRoute().getLeaderId() == pending.command().getTransferLeadershipTo()
            || loop.getMonotonicMs() >= pending.deadlineMs())) {
      pendingTransfers.remove(shardId);
    }
    splits.retireSplit(shard);
    retireMove(retireCancelledMoves(shard));
  }

  private ShardRecord retireCancelledMoves(ShardRecord shard) {
    ReplicaReport report = observer.findLeaderReport(shard);
    if (shard.getRetargetVersion() == 0
        || report == null
        || report.getRetargetVersion() != shard.getRetargetVersion()
        || report.getTerm() < shard.getCommandedTerm()
        || report.getMembershipIndex() != shard.getMembershipIndex()) {
      return shard;
    }
    ShardRecord.Builder updated =
        shard.toBuilder().clearRetargetVersion().clearCancelledTargetIds();
    store.putShard(updated);
    return updated.build();
  }

  private void retireMove(ShardRecord shard) {
    int shardId = shard.getRoute().getShardId();
    if (shard.getTargetVoterIdsCount() > 0 && isMoveComplete(shard)) {
      LOGGER.info("Shard {} now has the replicas {}", shardId, shard.getTargetVoterIdsList());
      store.putShard(
          shard.toBuilder().clearTargetVoterIds().clearTargetLeaderId().clearCommandedTerm());
      int targetLeaderId = shard.getTargetLeaderId();
      if (targetLeaderId != 0 && targetLeaderId != shard.getRoute().getLeaderId()) {
        startTransfer(shardId, targetLeaderId);
      }
    }
  }

  /**
   * Returns the commands for the broker that sent {@code heartbeat}. Send them only once the store
   * is durable.
   */
  List<ReplicaCommand> createCommands(Heartbeat heartbeat) {
    List<ReplicaCommand> commands = new ArrayList<>();
    for (ReplicaReport report : heartbeat.getReplicasList()) {
      int shardId = report.getRoute().getShardId();
      ShardRecord shard = metadata.findShard(shardId);
      if (metadata.isRetired(report.getRoute())) {
        commands.add(
            ReplicaCommand.newBuilder()
                .setShardId(shardId)
                .setRemoveAtMembershipIndex(ReplicaManager.RETIRED_INDEX)
                .build());
      }
      if (shard == null) {
        continue;
      }
      if (!listPossibleMembers(shard).contains(heartbeat.getBrokerId())
          && report.getMembershipIndex() <= shard.getMembershipIndex()) {
        commands.add(
            ReplicaCommand.newBuilder()
                .setShardId(shardId)
                .setRemoveAtMembershipIndex(shard.getMembershipIndex())
                .build());
      } else if (report.getLeading() && hasPendingCommand(shardId)) {
        commands.add(getPendingCommand(shardId));
      } else if (report.getLeading()
          && shard.getTargetVoterIdsCount() > 0
          && areTargetsSaved(shard)) {
        if (report.getTerm() > shard.getCommandedTerm()) {
          store.putShard(shard.toBuilder().setCommandedTerm(report.getTerm()));
        }
        ReplicaCommand.ChangeMembership.Builder change =
            ReplicaCommand.ChangeMembership.newBuilder()
                .addAllTargetVoterIds(shard.getTargetVoterIdsList())
                .setTargetLeaderId(shard.getTargetLeaderId())
                .setUrgent(splits.isMoveUrgent(shardId));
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
        && shard.getRetargetVersion() == 0
        && leaderReport.getMembershipIndex() == shard.getMembershipIndex()
        && leaderReport.getLearnerIdsCount() == 0
        && leaderReport.getRoute().getReplicaIdsList().equals(shard.getTargetVoterIdsList());
  }

  boolean hasPendingCommand(int shardId) {
    return getPendingCommand(shardId).getBodyCase() != ReplicaCommand.BodyCase.BODY_NOT_SET;
  }

  private void startMove(ShardRecord shard, Action.Move move) {
    ShardRecord.Builder updated =
        shard.toBuilder()
            .clearTargetVoterIds()
            .addAllTargetVoterIds(move.targetVoterIds().stream().sorted().toList())
            .setTargetLeaderId(move.targetLeaderId());
    if (shard.getTargetVoterIdsCount() > 0
        && !shard.getTargetVoterIdsList().equals(updated.getTargetVoterIdsList())) {
      updated.setRetargetVersion(metadata.getVersion() + 1);
      shard.getTargetVoterIdsList().stream()
          .filter(id -> !shard.getCancelledTargetIdsList().contains(id))
          .forEach(updated::addCancelledTargetIds);
    }
    store.putShard(updated);
  }

  private void startTransfer(int shardId, int targetLeaderId) {
    meters.counter("tiller.controller.leader.transfers").increment();
    ReplicaCommand command =
        ReplicaCommand.newBuilder()
            .setShardId(shardId)
            .setTransferLeadershipTo(targetLeaderId)
            .build();
    pendingTransfers.put(
        shardId, new PendingTransfer(command, loop.getMonotonicMs() + settings.brokerTimeoutMs()));
  }
}
