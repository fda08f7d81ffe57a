package dev.tiller.controller.service;

import dev.tiller.controller.planner.BrokerCapacity;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.protocol.wire.LoopTimes;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.DoubleStream;

/**
 * Estimates the load that each broker can lead, as a multiple of the mean load, from the
 * utilization and the queueing delay that its event loops measure.
 *
 * <p>A broker is <em>saturated</em> when its loops have less than half the idle time of the median
 * broker's, or over three times their delay. Its capacity is then less than its load, however few
 * operations it completes. Both bounds are relative, because no placement helps a cluster that is
 * overloaded throughout. Owned by the shard's loop.
 */
final class CapacityEstimator {
  /** The capacity of an idle broker beyond its load. */
  private static final double MAX_SPARE_CAPACITY = 4;

  private static final double MIN_CAPACITY = 0.001;
  private static final double MEDIAN_DELAY_MULTIPLE = 3;

  /**
   * Twice the resolution of timers. A loop with a shorter delay is not saturated, however busy it
   * is, because its batches are small and more load would enlarge them.
   */
  private static final double MIN_SATURATED_DELAY_MS = 2;

  /** At this multiple of the saturated delay, a broker is stalled and has no capacity. */
  private static final double STALLED_DELAY_MULTIPLE = 16;

  /** Otherwise, one estimate removes at most half of the mean load. */
  private static final double MIN_SPARE_CAPACITY = -0.5;

  /** A broker with one saturated loop has this spare capacity, so that it loses about one shard. */
  private static final double SATURATED_LOOP_SPARE_CAPACITY = -0.15;

  /** A capacity falls to the median of this many samples, which ignores bursts. */
  private static final int SAMPLE_COUNT = 20;

  /** Fewer samples suffice if each has at most {@link #SEVERE_SPARE_CAPACITY}. */
  private static final int RECENT_SAMPLE_COUNT = 4;

  private static final double SEVERE_SPARE_CAPACITY = -1.0 / 3;

  /** A capacity rises by this fraction of the difference per sample, so load returns slowly. */
  private static final double RECOVERY_WEIGHT = 0.02;

  /** The measurements at which a broker, or one loop, is saturated. */
  private record Bounds(double utilization, double delayMs, double loopDelayMs) {}

  private record Sample(double load, double spareCapacity) {
    double getCapacity() {
      return load + spareCapacity;
    }
  }

  private static final class BrokerEstimate {
    final Deque<Sample> newestFirstSamples = new ArrayDeque<>();
    final LoopUsage usage;
    boolean hasNewUsage;
    int steadySampleCount;
    double capacity = Double.POSITIVE_INFINITY;

    BrokerEstimate(List<LoopTimes> totals) {
      usage = new LoopUsage(totals);
    }
  }

  private final Map<Integer, BrokerEstimate> estimates = new HashMap<>();

  /** Records the running totals of a broker's loops. */
  void recordLoopTimes(int brokerId, List<LoopTimes> totals) {
    BrokerEstimate estimate = estimates.get(brokerId);
    if (estimate == null || !estimate.usage.isContinuedBy(totals)) {
      estimates.put(brokerId, new BrokerEstimate(totals));
    } else {
      estimate.hasNewUsage |= estimate.usage.addTotals(totals);
    }
  }

  /** Records that a broker took over a shard. Working off its backlog is no reason to lose load. */
  void recordWarmup(int brokerId) {
    BrokerEstimate estimate = estimates.get(brokerId);
    if (estimate != null) {
      estimate.steadySampleCount = 0;
    }
  }

  void forgetBroker(int brokerId) {
    estimates.remove(brokerId);
  }

  /**
   * Takes one sample of each broker. Call it once per planning round.
   *
   * @param relativeLoads by broker ID, each eligible broker's load as a multiple of the mean
   */
  void updateCapacities(Map<Integer, Double> relativeLoads) {
    List<LoopUsage> usages =
        relativeLoads.keySet().stream()
            .map(estimates::get)
            .filter(Objects::nonNull)
            .map(estimate -> estimate.usage)
            .toList();
    Bounds bounds =
        new Bounds(
            (1 + computeMedian(usages.stream().mapToDouble(LoopUsage::getMeanUtilization))) / 2,
            computeDelayBoundMs(usages.stream().mapToDouble(LoopUsage::getCommonDelayMs)),
            computeDelayBoundMs(usages.stream().mapToDouble(LoopUsage::getMaxDelayMs)));
    relativeLoads.forEach(
        (brokerId, load) -> {
          BrokerEstimate estimate = estimates.get(brokerId);
          if (estimate != null && estimate.hasNewUsage) {
            addSample(estimate, new Sample(load, computeSpareCapacity(estimate.usage, bounds)));
          }
        });
  }

  /** Returns the capacity of the broker that sent {@code heartbeat}. */
  BrokerCapacity getCapacity(Heartbeat heartbeat) {
    BrokerEstimate estimate = estimates.get(heartbeat.getBrokerId());
    List<Double> utilizations = estimate == null ? List.of() : estimate.usage.listUtilizations();
    if (estimate == null || utilizations.isEmpty()) {
      return BrokerCapacity.UNKNOWN;
    }
    Map<Integer, Double> utilizationsByShard = new HashMap<>();
    for (ReplicaReport report : heartbeat.getReplicasList()) {
      utilizationsByShard.put(
          report.getRoute().getShardId(),
          utilizations.get(Math.floorMod(report.getLoopIndex(), utilizations.size())));
    }
    return new BrokerCapacity(
        estimate.capacity, utilizationsByShard, Collections.min(utilizations));
  }

  /** Returns whether a broker has a full loop, and leads enough load to be the cause. */
  boolean isBusyWithLoad(int brokerId) {
    BrokerEstimate estimate = estimates.get(brokerId);
    return estimate != null
        && !estimate.newestFirstSamples.isEmpty()
        && estimate.newestFirstSamples.getFirst().load() > -MIN_SPARE_CAPACITY
        && estimate.usage.listUtilizations().stream()
            .anyMatch(utilization -> utilization > BrokerCapacity.FULL_UTILIZATION);
  }

  private static double computeDelayBoundMs(DoubleStream delaysMs) {
    return Math.max(MIN_SATURATED_DELAY_MS, MEDIAN_DELAY_MULTIPLE * computeMedian(delaysMs));
  }

  private static double computeSpareCapacity(LoopUsage usage, Bounds bounds) {
    double delayMs = usage.getCommonDelayMs();
    if (delayMs >= STALLED_DELAY_MULTIPLE * bounds.delayMs()) {
      return Double.NEGATIVE_INFINITY;
    }
    double saturation =
        Math.min(
            delayMs / MIN_SATURATED_DELAY_MS,
            Math.max(
                usage.getMeanUtilization() / bounds.utilization(), delayMs / bounds.delayMs()));
    double maxSpareCapacity =
        usage.getMaxDelayMs() > bounds.loopDelayMs()
            ? SATURATED_LOOP_SPARE_CAPACITY
            : MAX_SPARE_CAPACITY;
    return Math.max(MIN_SPARE_CAPACITY, Math.min(1 / saturation - 1, maxSpareCapacity));
  }

  private static void addSample(BrokerEstimate estimate, Sample sample) {
    double load = sample.load();
    estimate.hasNewUsage = false;
    Deque<Sample> samples = estimate.newestFirstSamples;
    samples.addFirst(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeLast();
    }
    estimate.steadySampleCount = Math.min(SAMPLE_COUNT, estimate.steadySampleCount + 1);
    List<Sample> recentSamples = samples.stream().limit(RECENT_SAMPLE_COUNT).toList();
    DoubleSummaryStatistics recentCapacities =
        recentSamples.stream().mapToDouble(Sample::getCapacity).summaryStatistics();
    double capacity =
        estimate.capacity + RECOVERY_WEIGHT * Math.max(0, sample.getCapacity() - estimate.capacity);
    // The recent samples suffice to move the capacity towards the load, which causes no action.
    capacity = Math.max(capacity, Math.min(recentCapacities.getMin(), load));
    boolean severe =
        estimate.steadySampleCount >= RECENT_SAMPLE_COUNT
            && recentSamples.stream()
                .allMatch(recent -> recent.spareCapacity() <= SEVERE_SPARE_CAPACITY);
    capacity = Math.min(capacity, Math.max(recentCapacities.getMax(), severe ? 0 : load));
    if (estimate.steadySampleCount >= SAMPLE_COUNT / 2) {
      DoubleStream capacities =
          samples.stream().limit(estimate.steadySampleCount).mapToDouble(Sample::getCapacity);
      capacity = Math.min(capacity, computeMedian(capacities));
    }
    estimate.capacity = Math.max(MIN_CAPACITY, capacity);
  }

  private static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
