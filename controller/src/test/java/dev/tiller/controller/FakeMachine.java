package dev.tiller.controller;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.LoopTimes;
import java.util.random.RandomGenerator;

/** Derives a broker's utilization and queueing delay from its load, with measurement noise. */
final class FakeMachine {
  private static final double IDLE_DELAY_MS = 0.4;
  private static final double MAX_UTILIZATION = 0.99;

  /** The load that occupies the machine fully. */
  double maxOperationsPerS = Double.POSITIVE_INFINITY;

  /** A queueing delay that does not depend on the load, as that of periodic pauses. */
  double pauseDelayMs;

  double utilization;
  private double busyMs;
  private double lagMs;
  private long elapsedMs;

  LoopTimes advanceLoopTimes(long nowMs, double operationsPerS, RandomGenerator random) {
    utilization = operationsPerS / maxOperationsPerS;
    double sample =
        utilization == 0
            ? 0
            : Math.min(MAX_UTILIZATION, utilization * random.nextDouble(0.85, 1.15));
    double delayMs = pauseDelayMs + IDLE_DELAY_MS / (1 - sample);
    busyMs += sample * (nowMs - elapsedMs);
    lagMs += delayMs / (delayMs + WaitSampler.SAMPLE_INTERVAL_MS) * (nowMs - elapsedMs);
    elapsedMs = nowMs;
    return LoopTimes.newBuilder()
        .setElapsedMs(elapsedMs)
        .setBusyMs((long) busyMs)
        .setLagMs((long) lagMs)
        .build();
  }
}
