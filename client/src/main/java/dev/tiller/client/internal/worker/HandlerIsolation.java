package dev.tiller.client.internal.worker;

import dev.tiller.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts the runs of all workers of a client so that a crash during an isolated run is that run's
 * fault. Isolated runs with live leases never overlap. Other runs pause for one, but only for a
 * limited time, so that a slow handler cannot stop the client. Owned by the loop.
 */
public final class HandlerIsolation {
  /** Limits both the wait for running handlers and the time for which an isolated run is alone. */
  private static final int MAX_PAUSE_MS = 5000;

  private enum Phase {
    /** Other runs start at once. */
    OPEN,
    /** The isolated run waits for the running handlers. */
    DRAINING,
    /** The isolated run is alone. */
    EXCLUSIVE
  }

  private final EventLoop loop;
  private final Map<LeasedRun, EventLoop.Timer> waitingIsolatedRuns = new LinkedHashMap<>();
  private final Map<LeasedRun, EventLoop.Timer> pausedRuns = new LinkedHashMap<>();
  private Phase phase = Phase.OPEN;
  private EventLoop.@Nullable Timer phaseTimer;
  private @Nullable LeasedRun isolatedRun;
  private int runningCount;

  /** Creates an instance without runs. */
  public HandlerIsolation(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts a run now or later. One that waits for half its lease is returned to its shard. */
  void addRun(LeasedRun run) {
    if (phase == Phase.OPEN && !run.isIsolated()) {
      startRun(run);
    } else {
      getWaitingRuns(run).put(run, loop.schedule(run.getLeaseMs() / 2, run::stopHandlers));
      selectIsolatedRun();
    }
  }

  void removeWaitingRun(LeasedRun run) {
    EventLoop.Timer timer = getWaitingRuns(run).remove(run);
    if (timer != null) {
      timer.cancel();
    }
  }

  void startRun(LeasedRun run) {
    runningCount++;
    run.startHandlers();
  }

  void onHandlersEnded() {
    if (--runningCount == 0 && phase == Phase.DRAINING) {
      finishDraining();
    }
  }

  /** An isolated run lasts until its commit has a result, since a crash could lose the commit. */
  void onRunEnded(LeasedRun run) {
    if (run == isolatedRun) {
      isolatedRun = null;
      resumePausedRuns();
      selectIsolatedRun();
    }
  }

  private void selectIsolatedRun() {
    // A handler that never returns must not keep the other messages from their last attempts.
    if ((isolatedRun != null && !isolatedRun.hasLeaseEnded()) || waitingIsolatedRuns.isEmpty()) {
      return;
    }
    LeasedRun run = waitingIsolatedRuns.keySet().iterator().next();
    removeWaitingRun(run);
    isolatedRun = run;
    int timeoutMs = runningCount == 0 ? 0 : Math.min(MAX_PAUSE_MS, run.getLeaseMs() / 4);
    enterPhase(Phase.DRAINING, loop.schedule(timeoutMs, this::finishDraining));
  }

  private void finishDraining() {
    enterPhase(Phase.EXCLUSIVE, loop.schedule(MAX_PAUSE_MS, this::resumePausedRuns));
    Objects.requireNonNull(isolatedRun).confirmIsolation();
  }

  private void resumePausedRuns() {
    enterPhase(Phase.OPEN, null);
    for (LeasedRun run : List.copyOf(pausedRuns.keySet())) {
      removeWaitingRun(run);
      startRun(run);
    }
  }

  private void enterPhase(Phase newPhase, EventLoop.@Nullable Timer newTimer) {
    if (phaseTimer != null) {
      phaseTimer.cancel();
    }
    phase = newPhase;
    phaseTimer = newTimer;
  }

  private Map<LeasedRun, EventLoop.Timer> getWaitingRuns(LeasedRun run) {
    return run.isIsolated() ? waitingIsolatedRuns : pausedRuns;
  }
}
