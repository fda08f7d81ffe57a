package dev.tiller.queue.flow;

/**
 * Finds the rate at which a shard can admit work so that its writes wait for about a target delay,
 * by proportional and integral control of the rate's logarithm. The gains are low because most of a
 * send's writes follow it by several delays. See journal/admission-by-delay.md. Owned by the
 * shard's loop.
 */
final class AdmissionRate {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** Short enough that a message is committed before its third copy is due. */
  private static final double TARGET_DELAY_MS = 40;

  /**
   * The target rises by this much when the rate has fallen to 1/e of its recent mean. A shard whose
   * delay has other causes is thus slowed and not stopped.
   */
  private static final double TARGET_SLOPE_MS = 50;

  private static final double MEAN_RATE_WINDOW_MS = 20_000;

  /**
   * The target rises by this much for each factor e by which the rate is below {@link
   * #FULL_RATE_FACTOR} times its minimum, so the shards of one disk converge to equal rates.
   */
  private static final double FAIRNESS_SLOPE_MS = 4;

  private static final int FULL_RATE_FACTOR = 150;

  /** The delay must exceed its target for this long before it limits anything. */
  private static final double MIN_CONGESTION_MS = 100;

  /** An excess delay of this size divides the rate by e at once. */
  private static final double PROPORTIONAL_DELAY_MS = 200;

  /** The excess has the same effect again in each interval of this length. */
  private static final double INTEGRAL_TIME_MS = 600;

  /** Bounds what a stall of the disk costs after its end. */
  private static final double MAX_INTEGRATED_EXCESS_MS = 100;

  /** Below a quarter of the target, the rate is multiplied by e in this time. */
  private static final double IDLE_GROWTH_MS = 600;

  /**
   * The shard keeps this part of its share of the log, because outputs and other leaders can fill a
   * log whatever it admits. The main job's sends are charged 0.45 times the log's rate.
   */
  private static final double MIN_LOG_SHARE_FRACTION = 0.25;

  private static final double USAGE_WINDOW_MS = 500;

  /** A limit starts at the recent usage, or at this many times the minimum rate. */
  private static final int MIN_START_FACTOR = 8;

  /** A rate of this many times the usage ends the limit. */
  private static final int MAX_UNUSED_FACTOR = 2;

  private final double minBytesPerS;
  private double baseBytesPerS = UNLIMITED;
  private double bytesPerS = UNLIMITED;
  private double meanBytesPerS;
  private double usedBytesPerS;
  private long admittedBytes;
  private double congestionMs;
  private long updatedAtMs;

  AdmissionRate(FlowSettings settings) {
    minBytesPerS = (double) settings.minBytesPerS();
  }

  void recordAdmission(long costBytes) {
    admittedBytes += costBytes;
  }

  /** Returns the rate, or {@link #UNLIMITED}. {@code isBinding} says whether work waits for it. */
  double updateRate(long nowMs, double delayMs, double logShareBytesPerS, boolean isBinding) {
    double elapsedMs = (double) (nowMs - updatedAtMs);
    if (elapsedMs == 0) {
      return bytesPerS;
    }
    updatedAtMs = nowMs;
    usedBytesPerS =
        (usedBytesPerS * USAGE_WINDOW_MS + 1000.0 * admittedBytes) / (USAGE_WINDOW_MS + elapsedMs);
    admittedBytes = 0;
    double sampleMs = Math.min(elapsedMs, MIN_CONGESTION_MS / 2);
    double startBytesPerS = Math.max(usedBytesPerS, MIN_START_FACTOR * minBytesPerS);
    if (baseBytesPerS == UNLIMITED) {
      congestionMs = delayMs > TARGET_DELAY_MS ? congestionMs + sampleMs : 0;
      if (congestionMs < MIN_CONGESTION_MS) {
        return bytesPerS;
      }
      baseBytesPerS = startBytesPerS;
      meanBytesPerS = startBytesPerS;
    }
    meanBytesPerS += (baseBytesPerS - meanBytesPerS) * sampleMs / MEAN_RATE_WINDOW_MS;
    meanBytesPerS = Math.max(meanBytesPerS, baseBytesPerS);
    double excessMs = delayMs - computeTargetDelayMs();
    double exponent =
        delayMs < TARGET_DELAY_MS / 4
            ? elapsedMs / IDLE_GROWTH_MS
            : -sampleMs
                * Math.min(excessMs, MAX_INTEGRATED_EXCESS_MS)
                / (PROPORTIONAL_DELAY_MS * INTEGRAL_TIME_MS);
    double floorBytesPerS = Math.max(minBytesPerS, MIN_LOG_SHARE_FRACTION * logShareBytesPerS);
    baseBytesPerS = Math.max(floorBytesPerS, baseBytesPerS * StrictMath.exp(exponent));
    if (!isBinding && baseBytesPerS > MAX_UNUSED_FACTOR * startBytesPerS) {
      baseBytesPerS = UNLIMITED;
      congestionMs = 0;
    }
    bytesPerS =
        Math.max(floorBytesPerS, baseBytesPerS * StrictMath.exp(-excessMs / PROPORTIONAL_DELAY_MS));
    return bytesPerS;
  }

  private double computeTargetDelayMs() {
    double fullBytesPerS = FULL_RATE_FACTOR * minBytesPerS;
    return TARGET_DELAY_MS
        + TARGET_SLOPE_MS * StrictMath.log(meanBytesPerS / baseBytesPerS)
        + FAIRNESS_SLOPE_MS * Math.max(0, StrictMath.log(fullBytesPerS / baseBytesPerS));
  }
}
