package dev.tiller.verifier.attribution;

import dev.tiller.protocol.wire.LoopTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Accumulates the loop times of one broker or part in one step. Not thread-safe. */
final class UsageTotals {
  private record LoopId(int clientIndex, int loopIndex) {}

  private final Map<LoopId, Totals> totalsByLoop = new HashMap<>();
  private long maxLagMs;

  /** Adds the difference between two reports, unless their process has restarted in between. */
  void addLoopTimes(int clientIndex, List<LoopTimes> previous, List<LoopTimes> current) {
    for (int index = 0; index < Math.min(previous.size(), current.size()); index++) {
      LoopTimes before = previous.get(index);
      LoopTimes after = current.get(index);
      if (after.getElapsedMs() > before.getElapsedMs()) {
        Totals totals =
            totalsByLoop.computeIfAbsent(new LoopId(clientIndex, index), unused -> new Totals());
        totals.elapsedMs += after.getElapsedMs() - before.getElapsedMs();
        totals.busyMs += Math.max(0, after.getBusyMs() - before.getBusyMs());
        totals.lagMs += Math.max(0, after.getLagMs() - before.getLagMs());
      }
    }
  }

  void recordLag(long lagMs) {
    maxLagMs = Math.max(maxLagMs, lagMs);
  }

  Attribution.Usage createUsage(int id, @Nullable Long maxSchedulingDelayMs) {
    long busyPercent = 0;
    long lagPercent = 0;
    for (Totals totals : totalsByLoop.values()) {
      busyPercent = Math.max(busyPercent, 100 * totals.busyMs / totals.elapsedMs);
      lagPercent = Math.max(lagPercent, 100 * totals.lagMs / totals.elapsedMs);
    }
    return new Attribution.Usage(id, busyPercent, lagPercent, maxLagMs, maxSchedulingDelayMs);
  }

  private static final class Totals {
    long elapsedMs;
    long busyMs;
    long lagMs;
  }
}
