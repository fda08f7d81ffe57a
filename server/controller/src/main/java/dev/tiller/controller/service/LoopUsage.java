package dev.tiller.controller.service;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.LoopTimes;
import java.util.Arrays;
import java.util.List;

/** Derives the utilization and queueing delay of one broker's loops from their running totals. */
final class LoopUsage {
  private static final double SMOOTHING_WEIGHT = 0.25;
  private static final int MIN_BACKLOG_MS = 250;

  private final double[] utilizations;
  private final double[] smoothedUtilizations;
  private final double[] delaysMs;
  private List<LoopTimes> totals;

  LoopUsage(List<LoopTimes> totals) {
    this.totals = totals;
    utilizations = new double[totals.size()];
    smoothedUtilizations = new double[totals.size()];
    delaysMs = new double[totals.size()];
  }

  /** Returns false if {@code newTotals} are those of a restarted broker. */
  boolean isContinuedBy(List<LoopTimes> newTotals) {
    return newTotals.size() == totals.size() && sumElapsedMs(newTotals) >= sumElapsedMs(totals);
  }

  /** Returns whether any loop has a new measurement. */
  boolean addTotals(List<LoopTimes> newTotals) {
    boolean measured = false;
    for (int index = 0; index < totals.size(); index++) {
      LoopTimes before = totals.get(index);
      LoopTimes after = newTotals.get(index);
      double elapsedMs = (double) (after.getElapsedMs() - before.getElapsedMs());
      if (elapsedMs > 0) {
        double busyMs = (double) Math.max(0, after.getBusyMs() - before.getBusyMs());
        double lagMs = (double) Math.max(0, after.getLagMs() - before.getLagMs());
        delaysMs[index] = lagMs / Math.max(1, (elapsedMs - lagMs) / WaitSampler.SAMPLE_INTERVAL_MS);
        utilizations[index] = Math.min(1, busyMs / elapsedMs);
        smoothedUtilizations[index] +=
            SMOOTHING_WEIGHT * (utilizations[index] - smoothedUtilizations[index]);
        measured = true;
      }
    }
    totals = newTotals;
    return measured;
  }

  double getMeanUtilization() {
    return Arrays.stream(utilizations).average().orElse(0);
  }

  double getSmoothedMeanUtilization() {
    return Arrays.stream(smoothedUtilizations).average().orElse(0);
  }

  /** Returns the delay that at least half of the loops have. */
  double getCommonDelayMs() {
    return Arrays.stream(delaysMs).sorted().skip(delaysMs.length / 2).findFirst().orElse(0);
  }

  /** Returns whether flow control has held a send or a grant for long. */
  boolean hasBacklog() {
    return totals.stream().anyMatch(times -> times.getHeldMs() >= MIN_BACKLOG_MS);
  }

  /** Returns the longest recent wait for a flush or for a majority. */
  double getWriteWaitMs() {
    return totals.stream().mapToDouble(LoopTimes::getWriteWaitMs).max().orElse(0);
  }

  double getMaxDelayMs() {
    return Arrays.stream(delaysMs).max().orElse(0);
  }

  /** Returns each loop's utilization over the last few measurements. */
  List<Double> listUtilizations() {
    return Arrays.stream(smoothedUtilizations).boxed().toList();
  }

  private static long sumElapsedMs(List<LoopTimes> times) {
    return times.stream().mapToLong(LoopTimes::getElapsedMs).sum();
  }
}
