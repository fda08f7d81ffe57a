package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Evens out the load that brokers lead, with the cheapest action that helps: a leadership transfer,
 * two chained transfers, a move, or at last a split. Costlier actions tolerate more imbalance.
 */
final class LeaderBalancer {
  private static final double TRANSFER_TOLERANCE = 0.05;
  private static final double MOVE_TOLERANCE = 0.12;
  private static final double SPLIT_TOLERANCE = 0.15;

  private record Transfer(ProjectedShard shard, ProjectedBroker target) {}

  /** Transfers, and the highest load that they leave on a broker that they involve. */
  private record Option(List<Transfer> transfers, double peakLoad) {}

  private final Projection projection;
  private final SplitPlanner splitPlanner;
  private final LoadMetric metric;
  private final TargetSelector selector;
  private boolean movePlanned;

  LeaderBalancer(Projection projection, SplitPlanner splitPlanner) {
    this.projection = projection;
    this.splitPlanner = splitPlanner;
    metric = new LoadMetric(projection, broker -> broker.leaderLoad);
    selector = new TargetSelector(projection, metric);
  }

  void planBalancing() {
    int windowMs = projection.getSettings().loadWindowMs();
    for (ProjectedBroker source : metric.listSources(TRANSFER_TOLERANCE)) {
      long imbalanceMs = projection.trackImbalance(Imbalance.Kind.LEADER_LOAD, source.getId());
      if (imbalanceMs < windowMs
          || planTransfers(source)
          || source.hasDegradedShard()
          || planMove(source, imbalanceMs)) {
        continue;
      }
      List<ProjectedShard> ledShards = source.listLedShards();
      if (metric.isOverloaded(source, SPLIT_TOLERANCE)
          && ledShards.stream().allMatch(ProjectedShard::isStable)) {
        splitPlanner.planSplitOfBusiest(ledShards, describeLoad(source));
      }
    }
  }

  /** Returns whether transfers would help, even if they have to wait. */
  private boolean planTransfers(ProjectedBroker source) {
    List<Option> singles = new ArrayList<>();
    List<Option> chains = new ArrayList<>();
    for (Transfer first : listTransfers(source)) {
      double weight = first.shard().weight;
      if (canAbsorbLoad(first.target())
          && metric.isShiftWorthwhile(first.shard(), source, first.target(), TRANSFER_TOLERANCE)) {
        singles.add(
            new Option(
                List.of(first),
                Math.max(source.leaderLoad - weight, first.target().leaderLoad + weight)));
      } else {
        listTransfers(first.target())
            .forEach(second -> addChainIfWorthwhile(chains, source, first, second));
      }
    }
    List<Option> options = singles.isEmpty() ? chains : singles;
    if (options.isEmpty()) {
      return false;
    }
    String reason = describeLoad(source);
    List<Transfer> transfers =
        Collections.min(options, Comparator.comparingDouble(Option::peakLoad)).transfers();
    if (transfers.stream().noneMatch(transfer -> transfer.target().warmingUp)) {
      transfers.forEach(
          transfer -> projection.planTransfer(transfer.shard(), transfer.target(), reason));
    }
    return true;
  }

  /** The first target passes one of its own shards on, possibly back to the source. */
  private void addChainIfWorthwhile(
      List<Option> chains, ProjectedBroker source, Transfer first, Transfer second) {
    boolean swap = second.target() == source;
    double sourceLoad = source.leaderLoad - first.shard().weight;
    double middleLoad = first.target().leaderLoad + first.shard().weight - second.shard().weight;
    double lastLoad = (swap ? sourceLoad : second.target().leaderLoad) + second.shard().weight;
    double peakLoad = Math.max(sourceLoad, Math.max(middleLoad, lastLoad));
    ProjectedBroker receiver = swap ? first.target() : second.target();
    if (peakLoad < metric.getCeiling(source)
        && canAbsorbLoad(receiver)
        && metric.isImbalanced(source, receiver, TRANSFER_TOLERANCE)) {
      chains.add(new Option(List.of(first, second), peakLoad));
    }
  }

  /** An overloaded broker, such as an old one while new ones fill, would soon pass the load on. */
  private boolean canAbsorbLoad(ProjectedBroker broker) {
    return !metric.isOverloaded(broker, TRANSFER_TOLERANCE);
  }

  private List<Transfer> listTransfers(ProjectedBroker source) {
    List<Transfer> transfers = new ArrayList<>();
    for (ProjectedShard shard : metric.selectShiftableShards(source.listLedShards())) {
      shard.listTransferTargets().forEach(target -> transfers.add(new Transfer(shard, target)));
    }
    return transfers;
  }

  /** Returns whether a move would help, even if it has to wait. */
  private boolean planMove(ProjectedBroker source, long imbalanceMs) {
    boolean found = false;
    for (ProjectedShard shard : metric.selectShiftableShards(source.listLedShards())) {
      if (!metric.fitsOnLeastLoaded(shard, source)) {
        continue;
      }
      // Earlier moves of this round may have filled the candidates. The next round has others.
      found |= movePlanned;
      // Any voter can make room for the new leader. The one with the most replica load should.
      for (ProjectedBroker replaced :
          shard.voters.stream()
              .sorted(Comparator.comparingDouble(voter -> -voter.replicaLoad))
              .toList()) {
        ProjectedBroker target =
            selector.chooseReplacement(
                shard,
                replaced,
                broker -> metric.isShiftWorthwhile(shard, source, broker, MOVE_TOLERANCE));
        found |= target != null;
        if (target != null && !target.warmingUp && metric.isMoveDue(shard, target, imbalanceMs)) {
          List<ProjectedBroker> voters = shard.listVotersExcept(replaced);
          voters.add(target);
          projection.planMove(shard, voters, target, describeLoad(source));
          movePlanned = true;
          return true;
        }
      }
    }
    return found;
  }

  private String describeLoad(ProjectedBroker source) {
    return metric.describeLoad("leader load", source);
  }
}
