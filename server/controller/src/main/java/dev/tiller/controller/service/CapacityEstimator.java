package dev.tiller.controller.service;

import dev.tiller.controller.planner.BrokerCapacity;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.protocol.wire.LoopTimes;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.DoubleStream;

/**
 * Estimates the load that each broker can lead, as a multiple of the mean load, from what its event
 * loops measure. The capacity is below the load in two cases only:
 *
 * <ul>
 *   <li>A <em>saturated</em> broker has had a backlog for most of the last 15 s, while its loops
 *       were much busier or later than the median broker's. It loses about one shard at a time.
 *   <li>A <em>stalled</em> broker has had, for 2 s, a delay of its loops or a wait for its disk or
 *       network that is many times the median. The longer that is, the more load it loses.
 * </ul>
 *
 * <p>The bounds are relative, because no placement helps a cluster that is overloaded throughout.
 * See {@code journal/placement-by-capacity.md}. Owned by the shard's loop.
 */
final class CapacityEstimator {
  private static final double MIN_CAPACITY = 0.001;
  private static final double MAX_SPARE_CAPACITY = 4;

  /** A capacity rises by this fraction of the difference per sample, so load returns slowly. */
  private static final double RECOVERY_WEIGHT = 0.02;

  private static final double SATURATED_DELAY_MULTIPLE = 2.5;

  /**
   * Twice the resolution of timers. A loop with a shorter delay is not saturated, however busy it
   * is, because its batches are small and more load would enlarge them.
   */
  private static final double MIN_SATURATED_DELAY_MS = 2;

  /** Three in four of these must agree. A compilation or a checkpoint can last for half as many. */
  private static final int SATURATED_SAMPLE_COUNT = 30;

  private static final double SATURATED_SPARE_CAPACITY = -0.15;
  private static final double MIN_SATURATED_CAPACITY = 0.4;

  private static final double STALLED_DELAY_MULTIPLE = 12;
  private static final double MIN_STALLED_DELAY_MS = 4;
  private static final int STALLED_SAMPLE_COUNT = 4;

  /** Two in three of these suffice too, because write waits fluctuate. */
  private static final int INTERMITTENT_STALL_SAMPLE_COUNT = 12;

  /** Writes stall above both bounds. Half as long a wait counts as saturation. */
  private static final double STALLED_WRITE_WAIT_MULTIPLE = 6;

  private static final double MIN_STALLED_WRITE_WAIT_MS = 300;

  /** Write waits end when the load leaves, so the capacity stays low for this many samples. */
  private static final int WRITE_STALL_HOLD_SAMPLE_COUNT = 240;

  /** For this many samples after a saturation, a broker's utilization bounds its capacity. */
  private static final int SATURATION_HOLD_SAMPLE_COUNT = 600;

  /** The spare capacity at the bound of a stall. It is proportional to the delay or wait. */
  private static final double STALLED_SPARE_CAPACITY = -0.4;

  /** The measurements at which a broker, or one loop, is saturated or stalled. */
  private record Bounds(
      double utilization,
      double delayMs,
      double loopDelayMs,
      double stalledDelayMs,
      double stalledWriteWaitMs) {}

  private record Sample(double load, double spareCapacity) {
    double getCapacity() {
      return load + spareCapacity;
    }

    boolean isStalled() {
      return spareCapacity < SATURATED_SPARE_CAPACITY;
    }
  }

  private static final class BrokerEstimate {
    final Deque<Sample> newestFirstSamples = new ArrayDeque<>();
    final LoopUsage usage;
    boolean hasNewUsage;
    boolean exceeded;
    boolean stalled;
    boolean everExceeded;
    int steadySampleCount;
    int burstSampleCount;
    int holdSampleCount;
    int saturationHoldSampleCount;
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
   * @param backloggedIds the brokers for whose shards sends are waiting
   */
  void updateCapacities(Map<Integer, Double> relativeLoads, Set<Integer> backloggedIds) {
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
            computeDelayBoundMs(usages.stream().mapToDouble(LoopUsage::getMaxDelayMs)),
            Math.max(
                MIN_STALLED_DELAY_MS,
                STALLED_DELAY_MULTIPLE
                    * computeMedian(usages.stream().mapToDouble(LoopUsage::getCommonDelayMs))),
            Math.max(
                MIN_STALLED_WRITE_WAIT_MS,
                STALLED_WRITE_WAIT_MULTIPLE
                    * computeMedian(usages.stream().mapToDouble(LoopUsage::getWriteWaitMs))));
    relativeLoads.forEach(
        (brokerId, load) -> {
          BrokerEstimate estimate = estimates.get(brokerId);
          if (estimate != null && estimate.hasNewUsage) {
            boolean backlogged = backloggedIds.contains(brokerId) || estimate.usage.hasBacklog();
            double spareCapacity =
                trackBurst(estimate, backlogged, bounds)
                    ? 0
                    : computeSpareCapacity(estimate.usage, backlogged, bounds);
            addSample(estimate, new Sample(load, spareCapacity));
            limitByUtilization(estimate, load, bounds);
            if (estimate.exceeded && isWriteStalled(estimate.usage, bounds)) {
              estimate.holdSampleCount = WRITE_STALL_HOLD_SAMPLE_COUNT;
            }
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
        estimate.capacity,
        estimate.exceeded,
        estimate.stalled,
        utilizationsByShard,
        Collections.min(utilizations),
        utilizations.size());
  }

  /** Returns whether a broker has a full loop, leads enough to be the cause, and is not stalled. */
  boolean isBusyWithLoad(int brokerId) {
    BrokerEstimate estimate = estimates.get(brokerId);
    Sample sample = estimate == null ? null : estimate.newestFirstSamples.peekFirst();
    return estimate != null
        && sample != null
        && !sample.isStalled()
        && sample.load() > MIN_SATURATED_CAPACITY - SATURATED_SPARE_CAPACITY
        && estimate.usage.listUtilizations().stream()
            .anyMatch(utilization -> utilization > BrokerCapacity.FULL_UTILIZATION);
  }

  private static double computeDelayBoundMs(DoubleStream delaysMs) {
    return Math.max(MIN_SATURATED_DELAY_MS, SATURATED_DELAY_MULTIPLE * computeMedian(delaysMs));
  }

  private static boolean isWriteStalled(LoopUsage usage, Bounds bounds) {
    return usage.getWriteWaitMs() >= bounds.stalledWriteWaitMs()
        && usage.getCommonDelayMs() < bounds.stalledDelayMs();
  }

  private static double computeSpareCapacity(LoopUsage usage, boolean backlogged, Bounds bounds) {
    double delayMs = usage.getCommonDelayMs();
    double stallFactor =
        Math.max(
            delayMs / bounds.stalledDelayMs(),
            usage.getWriteWaitMs() / bounds.stalledWriteWaitMs());
    if (stallFactor >= 1) {
      return STALLED_SPARE_CAPACITY * stallFactor;
    }
    double minSpareCapacity = backlogged ? SATURATED_SPARE_CAPACITY : 0;
    if (usage.getMaxDelayMs() > bounds.loopDelayMs()
        || usage.getWriteWaitMs() > bounds.stalledWriteWaitMs() / 2) {
      return minSpareCapacity;
    }
    double saturation =
        Math.min(
            delayMs / MIN_SATURATED_DELAY_MS,
            Math.max(
                usage.getMeanUtilization() / bounds.utilization(), delayMs / bounds.delayMs()));
    return saturation >= 1 ? minSpareCapacity : Math.min(1 / saturation - 1, MAX_SPARE_CAPACITY);
  }

  /**
   * Returns whether the sample's stall may be a burst of the broker's own work: its loops are full
   * but no work waits. Such a stall must last twice as long.
   */
  private static boolean trackBurst(BrokerEstimate estimate, boolean backlogged, Bounds bounds) {
    LoopUsage usage = estimate.usage;
    boolean burst =
        !backlogged
            && usage.getMeanUtilization() > BrokerCapacity.FULL_UTILIZATION
            && usage.getCommonDelayMs() >= bounds.stalledDelayMs()
            && usage.getWriteWaitMs() < bounds.stalledWriteWaitMs();
    estimate.burstSampleCount = burst ? estimate.burstSampleCount + 1 : 0;
    return burst && estimate.burstSampleCount <= STALLED_SAMPLE_COUNT;
  }

  private static void addSample(BrokerEstimate estimate, Sample sample) {
    estimate.hasNewUsage = false;
    estimate.steadySampleCount = Math.min(SATURATED_SAMPLE_COUNT, estimate.steadySampleCount + 1);
    Deque<Sample> samples = estimate.newestFirstSamples;
    samples.addFirst(sample);
    if (samples.size() > SATURATED_SAMPLE_COUNT) {
      samples.removeLast();
    }
    List<Sample> recentSamples = samples.stream().limit(STALLED_SAMPLE_COUNT).toList();
    double recentCapacity =
        recentSamples.stream().mapToDouble(Sample::getCapacity).max().orElseThrow();
    estimate.holdSampleCount = Math.max(0, estimate.holdSampleCount - 1);
    double recoveryWeight = estimate.holdSampleCount == 0 ? RECOVERY_WEIGHT : 0;
    double recoveredCapacity =
        estimate.capacity + recoveryWeight * Math.max(0, sample.getCapacity() - estimate.capacity);
    double capacity = Math.max(sample.load(), Math.min(recoveredCapacity, recentCapacity));
    if (estimate.steadySampleCount == SATURATED_SAMPLE_COUNT
        && samples.stream()
                .filter(other -> other.spareCapacity() < 0 && other.getCapacity() < sample.load())
                .count()
            > SATURATED_SAMPLE_COUNT * 3 / 4) {
      capacity =
          Math.min(
              capacity,
              Math.max(
                  MIN_SATURATED_CAPACITY,
                  computeMedian(samples.stream().mapToDouble(Sample::getCapacity))));
    }
    if (estimate.steadySampleCount >= STALLED_SAMPLE_COUNT
        && recentSamples.stream().allMatch(Sample::isStalled)) {
      capacity = Math.min(capacity, recentCapacity);
    }
    double[] stalledCapacities =
        samples.stream()
            .limit(Math.min(estimate.steadySampleCount, INTERMITTENT_STALL_SAMPLE_COUNT))
            .filter(Sample::isStalled)
            .mapToDouble(Sample::getCapacity)
            .toArray();
    if (stalledCapacities.length >= INTERMITTENT_STALL_SAMPLE_COUNT * 2 / 3) {
      capacity = Math.min(capacity, computeMedian(DoubleStream.of(stalledCapacities)));
    }
    estimate.exceeded = capacity < sample.load();
    estimate.stalled = recentSamples.stream().anyMatch(Sample::isStalled);
    estimate.everExceeded |= estimate.exceeded;
    // Busy loops alone do not show that a broker cannot lead the mean load.
    estimate.capacity = Math.max(estimate.everExceeded ? MIN_CAPACITY : 1, capacity);
  }

  /**
   * Saturation ends when load leaves, and a short delay then shows more room than there is. The
   * broker would get back the load that saturated it.
   */
  private static void limitByUtilization(BrokerEstimate estimate, double load, Bounds bounds) {
    double utilization = estimate.usage.getSmoothedMeanUtilization();
    if (estimate.exceeded && utilization > bounds.utilization()) {
      estimate.saturationHoldSampleCount = SATURATION_HOLD_SAMPLE_COUNT;
    }
    if (estimate.saturationHoldSampleCount > 0) {
      estimate.saturationHoldSampleCount--;
      double spareCapacity = Math.max(0, bounds.utilization() / utilization - 1);
      estimate.capacity = Math.min(estimate.capacity, Math.max(MIN_CAPACITY, load + spareCapacity));
    }
  }

  private static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
