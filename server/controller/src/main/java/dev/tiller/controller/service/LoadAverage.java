package dev.tiller.controller.service;

/** An exponentially weighted average of a shard's operation rate, fed with a counter's samples. */
final class LoadAverage {
  /** An estimate counts as a measurement over this fraction of the window. */
  private static final double ESTIMATE_WEIGHT = 0.05;

  private final int windowMs;
  private double weightedOperations;
  private double weightedMs;
  private boolean hasSample;
  private long lastCount;
  private long lastSampledAtMs;

  LoadAverage(int windowMs) {
    this.windowMs = windowMs;
  }

  double getOperationsPerS() {
    return weightedMs == 0 ? 0 : 1000 * weightedOperations / weightedMs;
  }

  void addSample(long count, long sampledAtMs) {
    long elapsedMs = sampledAtMs - lastSampledAtMs;
    if (hasSample && elapsedMs >= 0 && count >= lastCount) {
      double decay = Math.exp(-(double) elapsedMs / windowMs);
      weightedOperations = weightedOperations * decay + (double) (count - lastCount);
      weightedMs = weightedMs * decay + (double) elapsedMs;
    }
    hasSample = true;
    lastCount = count;
    lastSampledAtMs = sampledAtMs;
  }

  /** Keeps the average, and takes the next sample as the origin of another counter and clock. */
  void discardLastSample() {
    hasSample = false;
  }

  /** Replaces the average by an estimate, which the next samples soon outweigh. */
  void resetToEstimate(double operationsPerS) {
    weightedMs = windowMs * ESTIMATE_WEIGHT;
    weightedOperations = operationsPerS * weightedMs / 1000;
    hasSample = false;
  }
}
