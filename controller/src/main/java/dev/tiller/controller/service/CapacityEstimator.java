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
 * <p>A broker's <em>saturation</em> is 1 when its loops have half the idle time of the median
 * broker's, or three times their delay. Above that, its capacity is less than its load, however few
 * operations it completes. Both bounds are relative, because no placement helps a cluster that is
 * saturated throughout. Owned by the shard's loop.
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

  /** With this cap, one estimate removes at most half the mean load. */
  private static final double MAX_SATURATION = 2;

  /** A capacity falls to the median of this many samples, which ignores bursts. */
  private static final int SAMPLE_COUNT = 20;

  /** Fewer samples suffice if each has at least {@link #SEVERE_SATURATION}. */
  private static final int RECENT_SAMPLE_COUNT = 4;

  private static final double SEVERE_SATURATION = 1.5;

  /** A capacity rises by this fraction of the difference per sample, so load returns slowly. */
  private static final double RECOVERY_WEIGHT = 0.02;

  private record Usage(double utilization, double delayMs) {}

  private record Sample(double saturation, double capacity) {}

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
    double maxUtilization =
        (1 + computeMedian(usages.stream().mapToDouble(Usage::utilization))) / 2;
    double maxDelayMs =
        Math.max(
            MIN_SATURATED_DELAY_MS,
            MEDIAN_DELAY_MULTIPLE * computeMedian(usages.stream().mapToDouble(Usage::delayMs)));
    relativeLoads.forEach(
        (brokerId, load) -> {
          BrokerEstimate estimate = estimates.get(brokerId);
          if (estimate != null && estimate.hasNewUsage) {
            Usage usage = estimate.usage;
            double saturation =
                Math.min(
                    usage.delayMs() / MIN_SATURATED_DELAY_MS,
                    Math.max(usage.utilization() / maxUtilization, usage.delayMs() / maxDelayMs));
            double capacity = load + 1 / Math.min(saturation, MAX_SATURATION) - 1;
            addSample(
                estimate,
                new Sample(saturation, Math.min(capacity, load + MAX_SPARE_CAPACITY)),
                load);
          }
        });
  }

  double getCapacity(int brokerId) {
    BrokerEstimate estimate = estimates.get(brokerId);
    return estimate == null ? Double.POSITIVE_INFINITY : estimate.capacity;
  }

  private static void addSample(BrokerEstimate estimate, Sample sample, double load) {
    estimate.hasNewUsage = false;
    Deque<Sample> samples = estimate.newestFirstSamples;
    samples.addFirst(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeLast();
    }
    estimate.steadySampleCount = Math.min(SAMPLE_COUNT, estimate.steadySampleCount + 1);
    List<Sample> recentSamples = samples.stream().limit(RECENT_SAMPLE_COUNT).toList();
    DoubleSummaryStatistics recentCapacities =
        recentSamples.stream().mapToDouble(Sample::capacity).summaryStatistics();
    double capacity =
        estimate.capacity + RECOVERY_WEIGHT * Math.max(0, sample.capacity() - estimate.capacity);
    // The recent samples suffice to move the capacity towards the load, which causes no action.
    capacity = Math.max(capacity, Math.min(recentCapacities.getMin(), load));
    boolean severe =
        estimate.steadySampleCount >= RECENT_SAMPLE_COUNT
            && recentSamples.stream().allMatch(recent -> recent.saturation() >= SEVERE_SATURATION);
    capacity = Math.min(capacity, Math.max(recentCapacities.getMax(), severe ? 0 : load));
    if (estimate.steadySampleCount >= SAMPLE_COUNT / 2) {
      DoubleStream capacities =
          samples.stream().limit(estimate.steadySampleCount).mapToDouble(Sample::capacity);
      capacity = Math.min(capacity, computeMedian(capacities));
    }
    estimate.capacity = Math.max(MIN_CAPACITY, capacity);
  }

  private static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
