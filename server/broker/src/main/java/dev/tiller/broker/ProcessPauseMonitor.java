package dev.tiller.broker;

import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the host starves this process, in pauses too brief for the peers to suspect it. It
 * measures the delay of a timer on the control loop. Time in which that loop ran or waited for a
 * core does not count, since the broker's own load may be its cause. Owned by that loop.
 */
final class ProcessPauseMonitor {
  private static final int TIMER_INTERVAL_MS = 20;
  private static final int MIN_PAUSE_MS = 50;
  private static final int WINDOW_MS = 1000;
  private static final int MIN_TOTAL_PAUSE_MS = 400;

  /** One or two pauses may be garbage collections, after which the process runs normally. */
  private static final int MIN_PAUSE_COUNT = 3;

  /** Limits the transfers if all brokers are starved. */
  private static final int REPORT_INTERVAL_MS = 5000;

  private record Pause(long endMs, long durationMs) {}

  private final EventLoop loop;
  private final Runnable starvationListener;
  private final ArrayDeque<Pause> pauses = new ArrayDeque<>();
  private long nextReportMs = Long.MIN_VALUE;

  ProcessPauseMonitor(EventLoop loop, Runnable starvationListener) {
    this.loop = loop;
    this.starvationListener = starvationListener;
  }

  void scheduleTimer() {
    long dueMs = loop.getMonotonicMs() + TIMER_INTERVAL_MS;
    long startBusyNanos = loop.getBusyNanos();
    loop.schedule(TIMER_INTERVAL_MS, () -> recordDelay(dueMs, startBusyNanos));
  }

  private void recordDelay(long dueMs, long startBusyNanos) {
    scheduleTimer();
    long nowMs = loop.getMonotonicMs();
    long pauseMs =
        nowMs - dueMs - TimeUnit.NANOSECONDS.toMillis(loop.getBusyNanos() - startBusyNanos);
    if (pauseMs < MIN_PAUSE_MS) {
      return;
    }
    pauses.add(new Pause(nowMs, pauseMs));
    pauses.removeIf(pause -> pause.endMs() < nowMs - WINDOW_MS);
    if (nowMs >= nextReportMs
        && pauses.size() >= MIN_PAUSE_COUNT
        && pauses.stream().mapToLong(Pause::durationMs).sum() >= MIN_TOTAL_PAUSE_MS) {
      nextReportMs = nowMs + REPORT_INTERVAL_MS;
      starvationListener.run();
    }
  }
}
