package dev.tiller.controller.service;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.LoopTimes;
import java.util.ArrayDeque;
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

  /**
   * Batching keeps a loop busy long before it is saturated. A broker below the highest utilization
   * therefore has at least this fraction of the spare capacity that its delay suggests.
   */
  private static final double MIN_DELAY_SPARE_FRACTION = 0.15;

  /** A capacity falls to the median of this many samples, which ignores bursts. */
  private static final int SAMPLE_COUNT = 20;

  /** Fewer samples suffice if each has at most {@link #SEVERE_SPARE_CAPACITY}. */
  private static final int RECENT_SAMPLE_COUNT = 4;

  private static final double SEVERE_SPARE_CAPACITY = -1.0 / 3;

  /** A capacity rises by this fraction of the difference per sample, so load returns slowly. */
  private static final double RECOVERY_WEIGHT = 0.02;

  private record Usage(double utilization, double delayMs) {}

  private record Sample(double load, double spareCapacity) {
    double getCapacity() {
      return load + spareCapacity;
    }
  }

  private static final class BrokerEstimate {
    final Deque<Sample> newestFirstSamples = new ArrayDeque<>();
    LoopTimes times = LoopTimes.getDefaultInstance();
    Usage usage = new Usage(0, 0);
    boolean hasNewUsage;
    int steadySampleCount;
    double capacity = Double.POSITIVE_INFINITY;
  }

  private final Map<Integer, BrokerEstimate> estimates = new HashMap<>();

  /** Records the running totals of a broker's loops. */
  void recordLoopTimes(int brokerId, LoopTimes times) {
    BrokerEstimate estimate = estimates.computeIfAbsent(brokerId, id -> new BrokerEstimate());
    long elapsedMs = times.getElapsedMs() - estimate.times.getElapsedMs();
    long busyMs = times.getBusyMs() - estimate.times.getBusyMs();
    long lagMs = times.getLagMs() - estimate.times.getLagMs();
    if (elapsedMs < 0 || busyMs < 0 || lagMs < 0) {
      // The broker restarted.
      forgetBroker(brokerId);
      return;
    }
    if (elapsedMs > 0 && estimate.times.getElapsedMs() > 0) {
      double timerCount =
          Math.max(1, (double) (elapsedMs - lagMs) / WaitSampler.SAMPLE_INTERVAL_MS);
      estimate.usage = new Usage(Math.min(1, (double) busyMs / elapsedMs), lagMs / timerCount);
      estimate.hasNewUsage = true;
    }
    estimate.times = times;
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
    List<Usage> usages =
        relativeLoads.keySet().stream()
            .map(estimates::get)
            .filter(Objects::nonNull)
            .map(estimate -> estimate.usage)
            .toList();
    double medianUtilization = computeMedian(usages.stream().mapToDouble(Usage::utilization));
    double medianDelayMs = computeMedian(usages.stream().mapToDouble(Usage::delayMs));
    Usage maxUsage =
        new Usage(
            (1 + medianUtilization) / 2,
            Math.max(MIN_SATURATED_DELAY_MS, MEDIAN_DELAY_MULTIPLE * medianDelayMs));
    relativeLoads.forEach(
        (brokerId, load) -> {
          BrokerEstimate estimate = estimates.get(brokerId);
          if (estimate != null && estimate.hasNewUsage) {
            addSample(estimate, new Sample(load, computeSpareCapacity(estimate.usage, maxUsage)));
          }
        });
  }

  double getCapacity(int brokerId) {
    BrokerEstimate estimate = estimates.get(brokerId);
    return estimate == null ? Double.POSITIVE_INFINITY : estimate.capacity;
  }

  private static double computeSpareCapacity(Usage usage, Usage maxUsage) {
    if (usage.delayMs() >= STALLED_DELAY_MULTIPLE * maxUsage.delayMs()) {
      return Double.NEGATIVE_INFINITY;
    }
    double byDelay = maxUsage.delayMs() / usage.delayMs() - 1;
    double byUtilization = maxUsage.utilization() / usage.utilization() - 1;
    double spare =
        byUtilization < 0
            ? byUtilization
            : Math.max(byUtilization, MIN_DELAY_SPARE_FRACTION * byDelay);
    spare = Math.max(Math.min(spare, byDelay), MIN_SATURATED_DELAY_MS / usage.delayMs() - 1);
    return Math.max(MIN_SPARE_CAPACITY, Math.min(spare, MAX_SPARE_CAPACITY));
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
