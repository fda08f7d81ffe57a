package dev.tiller.queue.flow;

/**
 * The sizes of flow control, in the unit of {@link dev.tiller.protocol.WorkCost}. See
 * docs/internals/flow-control.md.
 *
 * @param roundBytes the work that one iteration of a loop admits
 * @param minBytesPerS the rate of one flow at a pressure of 1
 */
public record FlowSettings(long roundBytes, long minBytesPerS) {
  public static final FlowSettings DEFAULT = new FlowSettings(512 << 10, 256 << 10);

  private static final int BURSTS_PER_ROUND = 4;
  private static final int MAX_DEBT_ROUNDS = 64;

  /** The rate halves this many times between the pressures 0 and 1. */
  private static final int HALVING_COUNT = 12;

  /** Returns the balance of an idle flow. */
  long getBurstBytes() {
    return Math.max(1, roundBytes / BURSTS_PER_ROUND);
  }

  /** Returns the debt that is a pressure of 1. */
  long getMaxDebtBytes() {
    return MAX_DEBT_ROUNDS * roundBytes;
  }

  /** Returns the rate limit of one flow. */
  double getBytesPerS(double pressure) {
    return minBytesPerS * StrictMath.pow(2, HALVING_COUNT * (1 - Math.min(1, pressure)));
  }
}
