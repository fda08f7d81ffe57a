package dev.tiller.controller;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.LoopTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Derives a broker's utilization and queueing delay from its load, with measurement noise. */
final class FakeMachine {
  private static final int MAX_LOOP_COUNT = 4;

  private static final double IDLE_DELAY_MS = 0.4;
  private static final double BACKLOG_UTILIZATION = 0.9;
  private static final double MAX_UTILIZATION = 0.99;

  /** By how much a sample of the utilization differs from its mean, at most. */
  double noiseFraction = 0.1;

  /** The load that occupies the machine fully. */
  double maxOperationsPerS = Double.POSITIVE_INFINITY;

  /** A queueing delay that does not depend on the load, as that of periodic pauses. */
  double pauseDelayMs;

  /** A loop that is saturated whatever the load, or -1. */
  int saturatedLoopIndex = -1;

  int loopCount = 3;
  long writeWaitMs = 60;
  double utilization;
  private final double[] busyMs = new double[MAX_LOOP_COUNT];
  private final double[] lagMs = new double[MAX_LOOP_COUNT];
  private long elapsedMs;

  List<LoopTimes> advanceLoopTimes(long nowMs, double operationsPerS, RandomGenerator random) {
    utilization = operationsPerS / maxOperationsPerS;
    double noisyUtilization =
        utilization == 0
            ? 0
            : Math.min(
                MAX_UTILIZATION,
                utilization * random.nextDouble(1 - noiseFraction, 1 + noiseFraction));
    List<LoopTimes> totals = new ArrayList<>();
    for (int index = 0; index < loopCount; index++) {
      double sample = index == saturatedLoopIndex ? MAX_UTILIZATION : noisyUtilization;
      double delayMs = pauseDelayMs + IDLE_DELAY_MS / (1 - sample);
      busyMs[index] += sample * (nowMs - elapsedMs);
      lagMs[index] += delayMs / (delayMs + WaitSampler.SAMPLE_INTERVAL_MS) * (nowMs - elapsedMs);
      totals.add(
          LoopTimes.newBuilder()
              .setElapsedMs(nowMs)
              .setBusyMs((long) busyMs[index])
              .setLagMs((long) lagMs[index])
              .setWriteWaitMs(writeWaitMs)
              .setHeldMs(
                  utilization > BACKLOG_UTILIZATION || index == saturatedLoopIndex ? 1000 : 0)
              .build());
    }
    elapsedMs = nowMs;
    return totals;
  }
}
