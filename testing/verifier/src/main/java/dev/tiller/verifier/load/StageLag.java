package dev.tiller.verifier.load;

import dev.tiller.verifier.workload.Workload.Stage;
import java.util.List;

/** Keeps one process's workers of a stage {@code lag_ms} behind their input. Thread-safe. */
public final class StageLag {
  private final ScheduleCursor cursor;

  /** The sum of the lags up to this stage, or 0 if this stage has none. */
  private final long totalLagUs;

  private boolean started;

  /** Also applies to the messages beyond the expected count, which the lag has delayed too. */
  private long lastDueUs;

  /** Creates the lag of the workers that handle {@code trafficShare} of the stage's messages. */
  public StageLag(LoadPlan plan, int stageIndex, Part part, double trafficShare) {
    List<Stage> earlierStages = plan.workload().stages().subList(0, stageIndex);
    long lagMs = plan.workload().stages().get(stageIndex).lagMs();
    long earlierLagMs = earlierStages.stream().mapToLong(Stage::lagMs).sum();
    long fanOut = earlierStages.stream().mapToLong(Stage::outputs).reduce(1, Math::multiplyExact);
    totalLagUs = lagMs == 0 ? 0 : 1000 * (earlierLagMs + lagMs);
    cursor = new ScheduleCursor(plan.schedule(), part, trafficShare * fanOut);
  }

  /** Returns the earliest end of the next handler that commits, or 0 if it may end at any time. */
  public long takeDueUs(long nowUs) {
    return totalLagUs == 0 ? 0 : takeNextDueUs(nowUs);
  }

  private synchronized long takeNextDueUs(long nowUs) {
    // A process that replaces a killed one must not handle its predecessor's share at once.
    while (!started && cursor.hasSend() && cursor.getScheduledUs() + totalLagUs < nowUs) {
      cursor.advanceBy(1);
    }
    started = true;
    if (cursor.hasSend()) {
      lastDueUs = cursor.getScheduledUs() + totalLagUs;
      cursor.advanceBy(1);
    }
    return lastDueUs;
  }
}
