package dev.tiller.queue.flow;

import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;

/**
 * The sizes of flow control, in the unit of {@link dev.tiller.protocol.WorkCost}. See
 * docs/internals/flow-control.md.
 */
public record FlowSettings(
    @Setting(
            name = "round-bytes",
            defaultValue = "512 KiB",
            max = "1 GiB",
            isPublic = true,
            description =
                "The smallest [round](internals/flow-control.md#sharing-a-loop) of a "
                    + "saturated loop. More favors throughput over the latency of quiet queues.")
        long roundBytes,
    @Setting(
            name = "min-bytes-per-s",
            defaultValue = "256 KiB",
            description = "The rate of one flow at a pressure of 1.")
        long minBytesPerS) {
  public static final FlowSettings DEFAULT = SettingDefaults.createDefaults(FlowSettings.class);

  private static final int SLICES_PER_ROUND = 64;
  private static final int BURSTS_PER_ROUND = 4;
  private static final int MAX_DEBT_ROUNDS = 64;

  /** The rate halves this many times between the pressures 0 and 1. */
  private static final int HALVING_COUNT = 12;

  /** Returns the balance of an idle flow. */
  long getBurstBytes() {
    return Math.max(1, roundBytes / BURSTS_PER_ROUND);
  }

  /** Returns what one flow gets in one turn. */
  long getSliceBytes() {
    return Math.max(1, roundBytes / SLICES_PER_ROUND);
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
