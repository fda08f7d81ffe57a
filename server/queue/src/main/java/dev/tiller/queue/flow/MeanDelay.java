package dev.tiller.queue.flow;

/** The mean of the delays in the last complete window, or 0 without samples. Not thread-safe. */
final class MeanDelay {
  private static final int WINDOW_MS = 100;

  private long sumMs;
  private long sampleCount;
  private long windowStartMs;
  private double meanMs;

  void recordSample(long delayMs) {
    sumMs += delayMs;
    sampleCount++;
  }

  /** Ends the window if it is due. Samples that nobody asked for in time are dropped. */
  double getMeanMs(long nowMs) {
    long elapsedMs = nowMs - windowStartMs;
    if (elapsedMs >= WINDOW_MS) {
      meanMs = sampleCount == 0 || elapsedMs > 10 * WINDOW_MS ? 0 : (double) sumMs / sampleCount;
      sumMs = 0;
      sampleCount = 0;
      windowStartMs = nowMs;
    }
    return meanMs;
  }
}
