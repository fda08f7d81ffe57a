package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * One load of the eligible brokers, and the rule for when shifting some of it is worthwhile.
 *
 * <p>A broker's <em>limit</em> is its capacity, and at most the fair load plus a tolerance. Load
 * leaves a broker only if that exceeds its limit or another is far below its own, and the receiver
 * must stay within its limit. One action therefore never causes the next.
 */
final class LoadMetric {
  private static final double TOLERANCE = 0.14;

  /** The fair load is at most this multiple of the mean: that of two brokers out of three. */
  private static final double MAX_FAIR_LOAD_FACTOR = 1.5;

  /**
   * A broker must exceed its limit by this fraction of the fair load, so noise causes no action.
   */
  private static final double MARGIN_FRACTION = 0.05;

  /**
   * A broker below this fraction of the fair load may take load from any broker above that load.
   */
  private static final double UNDERLOAD_FRACTION = 0.65;

  /** It also needs room for this fraction, or else it is a slow broker that is already full. */
  private static final double UNDERLOAD_ROOM_FRACTION = 0.5;

  /** A broker above this multiple of its capacity is critical. */
  private static final double CRITICAL_LOAD_FACTOR = 1.5;

  /** To relieve it, others may exceed their limits by this fraction of the fair load. */
  private static final double CRITICAL_EXCESS_FRACTION = 0.45;

  /**
   * Less than this fraction of the fair load is not worth an action, unless most shards are so
   * small.
   */
  private static final double MIN_SHIFT_FRACTION = 0.1;

  /** An imbalance must last as long as copying the shard at this rate would take. */
  private static final long COPY_BYTES_PER_MS = 20_000;

  private final Projection projection;
  private final ToDoubleFunction<ProjectedBroker> loadFunction;
  private final ToDoubleFunction<ProjectedBroker> capacityFunction;
  private final List<ProjectedBroker> brokersByExcess;
  private final double fairLoad;
  private final double toleratedLoad;
  private final double noise;

  private LoadMetric(
      Projection projection,
      ToDoubleFunction<ProjectedBroker> loadFunction,
      ToDoubleFunction<ProjectedBroker> capacityFunction) {
    this.projection = projection;
    this.loadFunction = loadFunction;
    this.capacityFunction = capacityFunction;
    noise = projection.getLoadNoise();
    List<ProjectedBroker> brokers = projection.getEligibleBrokers();
    double[] capacities = brokers.stream().mapToDouble(capacityFunction).sorted().toArray();
    fairLoad = computeFairLoad(brokers.stream().mapToDouble(loadFunction).sum(), capacities);
    toleratedLoad = Math.max(TOLERANCE * fairLoad, noise);
    brokersByExcess = brokers.stream().sorted(Comparator.comparingDouble(this::getExcess)).toList();
  }

  static LoadMetric ofLeaderLoad(Projection projection) {
    return new LoadMetric(projection, broker -> broker.leaderLoad, broker -> broker.capacity);
  }

  static LoadMetric ofReplicaLoad(Projection projection) {
    return new LoadMetric(
        projection, broker -> broker.replicaLoad, broker -> Double.POSITIVE_INFINITY);
  }

  /** Returns the even share of the load, after brokers with less capacity have been filled. */
  double getFairLoad() {
    return fairLoad;
  }

  double getLimit(ProjectedBroker broker) {
    return Math.min(capacityFunction.applyAsDouble(broker), fairLoad + toleratedLoad);
  }

  /** Returns the load above the broker's limit, which is negative while it has room. */
  double getExcess(ProjectedBroker broker) {
    return loadFunction.applyAsDouble(broker) - getLimit(broker);
  }

  /** Returns the capacity beyond the load, which is negative while the broker is saturated. */
  double getSpareCapacity(ProjectedBroker broker) {
    return capacityFunction.applyAsDouble(broker) - loadFunction.applyAsDouble(broker);
  }

  boolean isOverloaded(ProjectedBroker broker) {
    return getExcess(broker) > MARGIN_FRACTION * fairLoad || isCritical(broker);
  }

  boolean isUnderloaded(ProjectedBroker broker) {
    return loadFunction.applyAsDouble(broker) < UNDERLOAD_FRACTION * fairLoad - noise;
  }

  boolean isCritical(ProjectedBroker broker) {
    return loadFunction.applyAsDouble(broker)
        > CRITICAL_LOAD_FACTOR * capacityFunction.applyAsDouble(broker);
  }

  /** Returns whether a broker shows no queueing, and has no more than a critical peer may add. */
  boolean isExcessHarmless(ProjectedBroker broker) {
    return getSpareCapacity(broker) > 0
        && getExcess(broker) < (CRITICAL_EXCESS_FRACTION + MARGIN_FRACTION) * fairLoad;
  }

  /** Returns the eligible brokers in ascending order of excess when this metric was created. */
  List<ProjectedBroker> getBrokersByExcess() {
    return brokersByExcess;
  }

  /** Returns the brokers that should lose load, the highest excess first. */
  List<ProjectedBroker> listSources() {
    List<ProjectedBroker> sources = new ArrayList<>(brokersByExcess);
    sources.removeIf(source -> !isImbalanced(source, brokersByExcess.get(0)));
    Collections.reverse(sources);
    return sources;
  }

  /**
   * Returns whether the source exceeds its limit, or the fair load while the target is underloaded.
   */
  boolean isImbalanced(ProjectedBroker source, ProjectedBroker target) {
    return isOverloaded(source)
        || (loadFunction.applyAsDouble(source) > fairLoad
            && isUnderloaded(target)
            && getExcess(target) < -UNDERLOAD_ROOM_FRACTION * fairLoad);
  }

  /** Returns the excess that every receiver must stay below for a shift from {@code source}. */
  double getCeiling(ProjectedBroker source) {
    return isCritical(source)
        ? CRITICAL_EXCESS_FRACTION * fairLoad
        : Math.min(0, getExcess(source) - MARGIN_FRACTION * fairLoad - noise);
  }

  /** Returns whether {@code target} can take {@code load} for the sake of {@code source}. */
  boolean canTakeLoad(ProjectedBroker source, ProjectedBroker target, double load) {
    BrokerCapacity capacity = target.view.capacity();
    return !capacity.exceeded()
        && !capacity.stalled()
        && load < computeRoom(target, getCeiling(source));
  }

  /** Returns whether {@code shard}'s load should go from {@code source} to {@code target}. */
  boolean isShiftWorthwhile(ProjectedShard shard, ProjectedBroker source, ProjectedBroker target) {
    return isImbalanced(source, target) && canTakeLoad(source, target, shard.weight);
  }

  /** Returns the most load that any broker can take from {@code source}. */
  double computeMaxShift(ProjectedBroker source) {
    double ceiling = getCeiling(source);
    return brokersByExcess.stream()
        .mapToDouble(target -> computeRoom(target, ceiling))
        .max()
        .orElseThrow();
  }

  double getMinShift(ProjectedBroker source) {
    double meanWeight = source.replicaLoad / Math.max(1, source.shards.size());
    return isCritical(source) ? 0 : Math.min(MIN_SHIFT_FRACTION * fairLoad, meanWeight / 2);
  }

  /**
   * Returns whether a part of {@code shard} that is worth an action would fit into {@code room}.
   */
  boolean isSplitWorthwhile(ProjectedShard shard, double room) {
    return Math.min(shard.weight / 2, room) > MIN_SHIFT_FRACTION * fairLoad;
  }

  /** Returns those of a broker's {@code shards} that balancing may act on, the heaviest first. */
  List<ProjectedShard> selectShiftableShards(ProjectedBroker broker, List<ProjectedShard> shards) {
    return shards.stream()
        .filter(shard -> shard.isStable() && shard.weight > getMinShift(broker))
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
    return "broker %d has %d%% of the fair %s and a limit of %d%%"
        .formatted(
            broker.getId(),
            Math.round(100 * loadFunction.applyAsDouble(broker) / fairLoad),
            loadName,
            Math.round(100 * getLimit(broker) / fairLoad));
  }

  /**
   * A broker without measured room must not exceed its limit, or overload spreads from peer to
   * peer.
   */
  private double computeRoom(ProjectedBroker target, double ceiling) {
    boolean hasRoom = getSpareCapacity(target) > MIN_SHIFT_FRACTION * fairLoad;
    return (hasRoom ? ceiling : Math.min(0, ceiling)) - getExcess(target);
  }

  private static double computeFairLoad(double totalLoad, double[] ascendingCapacities) {
    double remainingLoad = totalLoad;
    int remainingCount = ascendingCapacities.length;
    for (double capacity : ascendingCapacities) {
      if (remainingCount > 1 && capacity < remainingLoad / remainingCount) {
        remainingLoad -= capacity;
        remainingCount--;
      }
    }
    return Math.min(
        remainingLoad / remainingCount,
        MAX_FAIR_LOAD_FACTOR * totalLoad / ascendingCapacities.length);
  }
}
