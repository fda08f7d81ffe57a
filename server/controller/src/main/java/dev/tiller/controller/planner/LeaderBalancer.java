package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the load that each broker leads within its limit, with the cheapest action that helps: a
 * leadership transfer, two chained transfers, a move, or at last a split.
 */
final class LeaderBalancer {
  private record Transfer(ProjectedShard shard, ProjectedBroker source, ProjectedBroker target) {
    double getUtilizationRise() {
      return target.getLoopUtilization(shard) - source.getLoopUtilization(shard);
    }
  }

  /** Transfers, and the highest excess that they leave on a broker that they involve. */
  private record Option(List<Transfer> transfers, double peakExcess) {
    /** A replica keeps its event loop, so load should also go from a busy loop to an idle one. */
    double computeCost(double fairLoad) {
      return peakExcess / fairLoad
          + transfers.stream().mapToDouble(Transfer::getUtilizationRise).sum();
    }
  }

  private final Projection projection;
  private final SplitPlanner splitPlanner;
  private final LoadMetric metric;
  private final TargetSelector selector;

  LeaderBalancer(Projection projection, SplitPlanner splitPlanner) {
    this.projection = projection;
    this.splitPlanner = splitPlanner;
    metric = LoadMetric.ofLeaderLoad(projection);
    selector = new TargetSelector(projection, metric);
  }

  /** Transfers what critical brokers must lose. Splits on such a broker would be slow. */
  void planCriticalTransfers() {
    for (ProjectedBroker source : metric.listSources()) {
      boolean transferred = true;
      while (transferred && metric.isCritical(source)) {
        transferred = planTransfers(source);
      }
    }
  }

  void planBalancing() {
    int windowMs = projection.getSettings().loadWindowMs();
    for (ProjectedBroker source : metric.listSources()) {
      long imbalanceMs = projection.trackImbalance(Imbalance.Kind.LEADER_LOAD, source.getId());
      if (metric.isExcessHarmless(source)) {
        imbalanceMs -= projection.getHarmlessImbalanceDelayMs();
      }
      // A capacity falls only after a lasting saturation.
      boolean due =
          metric.getSpareCapacity(source) < 0
              || (imbalanceMs >= windowMs && !source.isAwaitingTraffic());
      if (due
          && !planTransfers(source)
          && !source.hasDegradedShard()
          && !isHoldingPeerLoad(source)) {
        planMoveOrSplit(source, imbalanceMs);
      }
    }
  }

  /**
   * Returns whether {@code source} should keep its excess until a peer can take it back. Most
   * stalls are brief, and spreading their load would take as many actions again.
   */
  private boolean isHoldingPeerLoad(ProjectedBroker source) {
    return metric.isExcessHarmless(source)
        && source.listLedShards().stream()
            .flatMap(shard -> shard.listVotersExcept(source).stream())
            .anyMatch(ProjectedBroker::hasReducedCapacity);
  }

  /** Returns whether transfers would help, even if they have to wait. */
  private boolean planTransfers(ProjectedBroker source) {
    List<Option> singles = new ArrayList<>();
    List<Option> chains = new ArrayList<>();
    boolean critical = metric.isCritical(source);
    boolean holdingPeerLoad = isHoldingPeerLoad(source);
    for (Transfer first : listTransfers(source, critical)) {
      if (holdingPeerLoad && !metric.isUnderloaded(first.target())) {
        continue;
      }
      double weight = first.shard().weight;
      if (metric.isShiftWorthwhile(first.shard(), source, first.target())) {
        double peakExcess =
            Math.max(metric.getExcess(source) - weight, metric.getExcess(first.target()) + weight);
        singles.add(new Option(List.of(first), peakExcess));
      } else if (!holdingPeerLoad) {
        listTransfers(first.target(), critical)
            .forEach(second -> addChainIfWorthwhile(chains, source, first, second));
      }
    }
    List<Option> options = singles.isEmpty() ? chains : singles;
    if (options.isEmpty()) {
      return false;
    }
    String reason = describeLoad(source);
    List<Transfer> transfers =
        Collections.min(
                options,
                Comparator.comparingDouble(option -> option.computeCost(metric.getFairLoad())))
            .transfers();
    if (metric.isCritical(source)
        || transfers.stream().noneMatch(transfer -> transfer.target().warmingUp)) {
      transfers.forEach(
          transfer -> projection.planTransfer(transfer.shard(), transfer.target(), reason));
    }
    return true;
  }

  /** The first target passes one of its own shards on, possibly back to the source. */
  private void addChainIfWorthwhile(
      List<Option> chains, ProjectedBroker source, Transfer first, Transfer second) {
    boolean swap = second.target() == source;
    double middleGain = first.shard().weight - second.shard().weight;
    boolean worthwhile =
        swap
            ? middleGain > metric.getMinShift(source)
                && metric.isImbalanced(source, first.target())
                && !metric.isCritical(source)
            : metric.isShiftWorthwhile(second.shard(), source, second.target());
    if (worthwhile && metric.canTakeLoad(source, first.target(), middleGain)) {
      double sourceExcess = metric.getExcess(source) - first.shard().weight;
      double middleExcess = metric.getExcess(first.target()) + middleGain;
      double lastExcess =
          (swap ? sourceExcess : metric.getExcess(second.target())) + second.shard().weight;
      double peakExcess = Math.max(sourceExcess, Math.max(middleExcess, lastExcess));
      chains.add(new Option(List.of(first, second), peakExcess));
    }
  }

  private List<Transfer> listTransfers(ProjectedBroker source, boolean critical) {
    List<Transfer> transfers = new ArrayList<>();
    for (ProjectedShard shard : listShiftableShards(source)) {
      // A transfer would delay the split.
      if (!shard.needsSplit || !shard.isFullyReplicated() || metric.isCritical(source)) {
        shard.listTransferTargets().stream()
            .filter(target -> critical || !target.view.capacity().isOnBottleneckLoop(shard.getId()))
            .forEach(target -> transfers.add(new Transfer(shard, source, target)));
      }
    }
    return transfers;
  }

  /** If one loop of a saturated broker is much busier than the others, only its shards matter. */
  private List<ProjectedShard> listShiftableShards(ProjectedBroker source) {
    List<ProjectedShard> shards = metric.selectShiftableShards(source, source.listLedShards());
    if (metric.getSpareCapacity(source) >= 0 || metric.isCritical(source)) {
      return shards;
    }
    double minUtilization =
        shards.stream().mapToDouble(source::getLoopUtilization).max().orElse(0)
            - BrokerCapacity.SIMILAR_UTILIZATION_RANGE;
    return shards.stream()
        .filter(shard -> source.getLoopUtilization(shard) >= minUtilization)
        .toList();
  }

  private void planMoveOrSplit(ProjectedBroker source, long imbalanceMs) {
    List<ProjectedShard> shiftableShards = listShiftableShards(source);
    double maxShift = metric.computeMaxShift(source);
    boolean anyShardFits = false;
    for (ProjectedShard shard : shiftableShards) {
      if (shard.weight < maxShift) {
        anyShardFits = true;
        if (!shard.needsSplit && planMove(shard, source, imbalanceMs)) {
          return;
        }
      }
    }
    if (!anyShardFits
        && metric.isOverloaded(source)
        && !source.view.capacity().stalled()
        && source.listLedShards().stream().allMatch(ProjectedShard::isStable)) {
      splitPlanner.planSplitOfBusiest(
          shiftableShards.stream()
              .filter(
                  shard ->
                      metric.isSplitWorthwhile(
                          shard, Math.max(maxShift, computeLoopRoom(source, shard))))
              .toList(),
          describeLoad(source));
    }
  }

  /** Returns how much of a shard's load another loop of a saturated broker could take. */
  private double computeLoopRoom(ProjectedBroker broker, ProjectedShard shard) {
    double utilizationGap =
        broker.getLoopUtilization(shard) - broker.view.capacity().minUtilization();
    return metric.getSpareCapacity(broker) < 0 ? utilizationGap * shard.weight : 0;
  }

  /** Any voter can make room for the new leader. The one with the most replica load should. */
  private boolean planMove(ProjectedShard shard, ProjectedBroker source, long imbalanceMs) {
    for (ProjectedBroker replaced :
        shard.voters.stream()
            .sorted(Comparator.comparingDouble(voter -> -voter.replicaLoad))
            .toList()) {
      ProjectedBroker target =
          selector.chooseReplacement(
              shard, replaced, broker -> metric.isShiftWorthwhile(shard, source, broker));
      if (target != null && !target.warmingUp && metric.isMoveDue(shard, target, imbalanceMs)) {
        List<ProjectedBroker> voters = shard.listVotersExcept(replaced);
        voters.add(target);
        projection.planMove(shard, voters, target, describeLoad(source));
        return true;
      }
    }
    return false;
  }

  private String describeLoad(ProjectedBroker source) {
    return metric.describeLoad("leader load", source);
  }
}
