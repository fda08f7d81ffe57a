package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * One load of the eligible brokers, and the rule for when shifting some of it is worthwhile.
 *
 * <p>A shift must leave its receiver below the sender's former load by a margin. The sum of squared
 * loads then falls with every action, so balancing ends while the load is steady, and measurement
 * noise within the margin cannot reverse an action.
 */
final class LoadMetric {
  private static final double MARGIN_FRACTION = 0.03;

  /** A broker below this fraction of the mean may take load from any broker above the mean. */
  private static final double UNDERLOAD_FRACTION = 0.7;

  /** A shard below this fraction of the mean shard weight is not worth an action. */
  private static final double MIN_WEIGHT_FRACTION = 0.25;

  /** An imbalance must last as long as copying the shard at this rate would take. */
  private static final long COPY_BYTES_PER_MS = 20_000;

  private final Projection projection;
  private final ToDoubleFunction<ProjectedBroker> loadFunction;
  private final List<ProjectedBroker> brokersByLoad;
  private final double mean;
  private final double minLoad;
  private final double noise;

  LoadMetric(Projection projection, ToDoubleFunction<ProjectedBroker> loadFunction) {
    this.projection = projection;
    this.loadFunction = loadFunction;
    brokersByLoad =
        projection.getEligibleBrokers().stream()
            .sorted(Comparator.comparingDouble(loadFunction))
            .toList();
    mean = brokersByLoad.stream().mapToDouble(loadFunction).average().orElseThrow();
    minLoad = loadFunction.applyAsDouble(brokersByLoad.get(0));
    noise = projection.getLoadNoise();
  }

  double getLoad(ProjectedBroker broker) {
    return loadFunction.applyAsDouble(broker);
  }

  double getMean() {
    return mean;
  }

  /** Returns the eligible brokers in ascending order of their load when this metric was created. */
  List<ProjectedBroker> getBrokersByLoad() {
    return brokersByLoad;
  }

  /** Returns the brokers that should lose load, the busiest first. */
  List<ProjectedBroker> listSources(double tolerance) {
    List<ProjectedBroker> sources = new ArrayList<>(brokersByLoad);
    sources.removeIf(source -> !isImbalanced(source, brokersByLoad.get(0), tolerance));
    Collections.reverse(sources);
    return sources;
  }

  /** Returns whether a broker exceeds the mean by more than the fraction {@code tolerance}. */
  boolean isOverloaded(ProjectedBroker broker, double tolerance) {
    return getLoad(broker) > mean + Math.max(noise, mean * tolerance);
  }

  /** Returns whether the source is overloaded, or is above the mean with an underloaded target. */
  boolean isImbalanced(ProjectedBroker source, ProjectedBroker target, double tolerance) {
    return isOverloaded(source, tolerance)
        || (getLoad(source) > mean && getLoad(target) < mean * UNDERLOAD_FRACTION - noise);
  }

  /** Returns the load that every receiver must stay below for a shift from {@code source}. */
  double getCeiling(ProjectedBroker source) {
    return getLoad(source) - MARGIN_FRACTION * mean - noise;
  }

  /** Returns whether {@code shard}'s load should go from {@code source} to {@code target}. */
  boolean isShiftWorthwhile(
      ProjectedShard shard, ProjectedBroker source, ProjectedBroker target, double tolerance) {
    return isImbalanced(source, target, tolerance)
        && getLoad(target) + shard.weight < getCeiling(source);
  }

  /** Returns false if no broker could take {@code shard}, which saves the search for a target. */
  boolean fitsOnLeastLoaded(ProjectedShard shard, ProjectedBroker source) {
    return minLoad + shard.weight < getCeiling(source);
  }

  /** Returns those of {@code shards} that balancing may act on, the heaviest first. */
  List<ProjectedShard> selectShiftableShards(List<ProjectedShard> shards) {
    double minWeight = MIN_WEIGHT_FRACTION * projection.getMeanShardWeight();
    return shards.stream()
        .filter(shard -> shard.isStable() && shard.weight > minWeight)
        .sorted(Comparator.comparingDouble(shard -> -shard.weight))
        .toList();
  }

  /** Returns whether the move limits allow a move and the imbalance has outlasted its cost. */
  boolean isMoveDue(ProjectedShard shard, ProjectedBroker target, long imbalanceMs) {
    long copyMs = shard.view.storedBytes() / COPY_BYTES_PER_MS;
    return imbalanceMs >= projection.getSettings().loadWindowMs() + copyMs
        && projection.canSendReplica(shard)
        && projection.hasMoveCapacity(target);
  }

  String describeLoad(String loadName, ProjectedBroker broker) {
    return "broker %d has %d%% of the mean %s"
        .formatted(broker.getId(), Math.round(100 * getLoad(broker) / mean), loadName);
  }
}
