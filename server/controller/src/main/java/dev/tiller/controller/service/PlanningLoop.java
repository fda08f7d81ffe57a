package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.Action;
import dev.tiller.controller.planner.BrokerView;
import dev.tiller.controller.planner.ClusterView;
import dev.tiller.controller.planner.Plan;
import dev.tiller.controller.planner.Planner;
import dev.tiller.controller.planner.ShardView;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Runs the planner once per heartbeat interval and starts its actions. Planning takes hundreds of
 * milliseconds in a large cluster, so it has a thread of its own, which sees only the immutable
 * view. Everything else is owned by the shard's loop.
 */
final class PlanningLoop {
  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final ShardOperations operations;
  private final HeartbeatResponder heartbeats;
  private final QueueCatalog queues;
  private final EventLoop loop;
  private final Executor planningExecutor;
  private final ControlSettings settings;
  private Plan plan = Plan.EMPTY;
  private int controllerTransferCount;
  private boolean isPlanning;

  PlanningLoop(
      MetadataStore store,
      ClusterObserver observer,
      ShardOperations operations,
      HeartbeatResponder heartbeats,
      QueueCatalog queues,
      EventLoop loop,
      Executor planningExecutor,
      ControlSettings settings) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.planningExecutor = planningExecutor;
    this.observer = observer;
    this.operations = operations;
    this.heartbeats = heartbeats;
    this.queues = queues;
    this.loop = loop;
    this.settings = settings;
  }

  void scheduleRound() {
    loop.schedule(settings.heartbeatIntervalMs(), this::runRound);
  }

  private void runRound() {
    scheduleRound();
    if (isPlanning) {
      return;
    }
    isPlanning = true;
    List.copyOf(metadata.getShards()).forEach(operations::retireOperations);
    observer.getSlowBrokers().updateMedian();
    Downtimes.storeDowntimes(store, observer, settings.planner().repairDelayMs());
    transferControllerIfSuspect();
    observer.getMoveTargets().trackLearners();
    observer.getMoveTargets().retireExemptions();
    Set<Integer> refusedIds = observer.getMoveTargets().listRefusals().keySet();
    Set<Integer> missingDataIds = observer.getMoveTargets().listBrokersMissingData();
    LoadEstimator loads = observer.updateLoadEstimates();
    ClusterView view =
        new ClusterView(
            loop.getMonotonicMs(),
            metadata.getBrokers().stream()
                .map(broker -> createBrokerView(broker, refusedIds, missingDataIds))
                .toList(),
            metadata.getShards().stream().map(shard -> createShardView(shard, loads)).toList(),
            loads.getLoadVariance(),
            queues.getExpectedRates().pollRates(),
            metadata.getCluster().getBalancingEnabled());
    Plan previousPlan = plan;
    List<BrokerRecord> brokers = List.copyOf(metadata.getBrokers());
    planningExecutor.execute(
        () -> {
          Plan nextPlan = Planner.createPlan(view, previousPlan, settings.planner());
          loop.execute(() -> applyPlan(nextPlan, view, brokers));
        });
  }

  private void applyPlan(Plan nextPlan, ClusterView view, List<BrokerRecord> brokers) {
    plan = nextPlan;
    isPlanning = false;
    observer.updateCapacities(
        plan.relativeLoads(),
        view.shards().stream()
            .filter(ShardView::hasBacklog)
            .map(shard -> shard.record().getRoute().getLeaderId())
            .collect(Collectors.toSet()));
    heartbeats.setPlannedShards(plan.plannedShards());
    Set<Integer> commandedBrokerIds = new TreeSet<>();
    for (Action action : listValidActions(view, brokers)) {
      commandedBrokerIds.add(operations.startAction(action));
      if (action instanceof Action.Move move) {
        observer.getMoveTargets().removeExemption(move.shardId());
        // A new replica's loop is chosen by its planned leader, before its first message arrives.
        commandedBrokerIds.addAll(move.targetVoterIds());
      }
    }
    commandedBrokerIds.forEach(heartbeats::answerHeartbeat);
  }

  /** Drops the actions whose inputs an operator or a report has changed since {@code view}. */
  private List<Action> listValidActions(ClusterView view, List<BrokerRecord> brokers) {
    if (plan.actions().isEmpty()
        || view.balancingEnabled() != metadata.getCluster().getBalancingEnabled()
        || !brokers.equals(List.copyOf(metadata.getBrokers()))) {
      return List.of();
    }
    Set<ShardRecord> plannedRecords =
        view.shards().stream().map(ShardView::record).collect(Collectors.toSet());
    return plan.actions().stream()
        .filter(action -> plannedRecords.contains(metadata.findShard(action.shardId())))
        .filter(action -> !operations.hasPendingCommand(action.shardId()))
        .filter(action -> !isControllerTransferForSlowReads(action))
        .toList();
  }

  /** The controller serves from memory, and its successor would read a disk that may be as slow. */
  private boolean isControllerTransferForSlowReads(Action action) {
    int leaderId = metadata.getShardAt(RouteKeys.CONTROLLER_KEY).getRoute().getLeaderId();
    return action instanceof Action.Transfer
        && action.shardId() == RouteKeys.CONTROLLER_SHARD_ID
        && observer.getSlowBrokers().isSlowOnlyInReads(leaderId);
  }

  /** A slow broker cannot measure the others, so another one must lead to identify it. */
  private void transferControllerIfSuspect() {
    ShardRecord shard = metadata.getShardAt(RouteKeys.CONTROLLER_KEY);
    if (operations.isBusy(shard) || !observer.getSlowBrokers().isControllerSuspect()) {
      return;
    }
    List<Integer> targetIds =
        shard.getRoute().getReplicaIdsList().stream()
            .filter(id -> id != shard.getRoute().getLeaderId() && observer.isUp(id))
            .toList();
    if (!targetIds.isEmpty()) {
      int targetId = targetIds.get(controllerTransferCount++ % targetIds.size());
      operations.startAction(
          new Action.Transfer(RouteKeys.CONTROLLER_SHARD_ID, targetId, "most brokers appear slow"));
    }
  }

  private BrokerView createBrokerView(
      BrokerRecord broker, Set<Integer> refusedIds, Set<Integer> missingDataIds) {
    int brokerId = broker.getBrokerId();
    Heartbeat heartbeat = observer.getHeartbeat(brokerId);
    BrokerView.State state = BrokerView.State.TRANSITIONING;
    if (observer.isDown(brokerId)) {
      boolean failed = observer.hasFailed(brokerId);
      state = failed ? BrokerView.State.FAILED : BrokerView.State.DOWN;
    } else if (observer.getSlowBrokers().isSlow(brokerId)) {
      boolean failed = observer.getSlowBrokers().isPersistentlySlow(brokerId);
      state = failed ? BrokerView.State.FAILED : BrokerView.State.SLOW;
    } else if (observer.isUp(brokerId) && !heartbeat.getStopping()) {
      state = BrokerView.State.UP;
    }
    return new BrokerView(
        brokerId,
        broker.getZone(),
        state,
        broker.getDraining(),
        observer.isWarmingUp(brokerId),
        refusedIds.contains(brokerId) ? 0 : heartbeat.getFreeDiskBytes(),
        missingDataIds.contains(brokerId),
        observer.getCapacity(brokerId));
  }

  private ShardView createShardView(ShardRecord shard, LoadEstimator loads) {
    int shardId = shard.getRoute().getShardId();
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    ReplicaCommand pending = operations.getPendingCommand(shardId);
    ShardView.State state = ShardView.State.STABLE;
    if (leaderReport == null
        || shard.hasRetirement()
        || pending.hasSplit()
        || pending.hasTransferLeadershipTo()) {
      state = ShardView.State.BLOCKED;
    } else if (operations.isBusy(shard)
        || operations.getSplits().isAwaitingRetry(shardId)
        || observer.getUnchangedMs(shardId) < settings.planner().loadWindowMs()) {
      state = ShardView.State.CHANGING;
    }
    ReplicaReport report = leaderReport == null ? ReplicaReport.getDefaultInstance() : leaderReport;
    ShardRecord record =
        pending.hasTransferLeadershipTo()
            ? shard.toBuilder().setTargetLeaderId(pending.getTransferLeadershipTo()).build()
            : shard;
    return new ShardView(
        record,
        observer.getReplicaCount(shard),
        state,
        report.getLaggingFollowerIdsList(),
        observer.getMoveTargets().listUnreachableTargetIds(shard),
        observer.getMoveTargets().listAlternativeSenderIds(shard),
        !operations.getSplits().isInBackoff(shardId),
        operations.getSplits().isNewPart(shardId),
        observer.getMoveTargets().hasExemptTarget(shardId),
        loads.getSustainedLoad(shardId),
        observer.getOperationsPerS(shardId),
        observer.getOfferedOperationsPerS(shard),
        report.getStoredBytes());
  }
}
