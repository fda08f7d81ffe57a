package dev.tiller.client.internal.worker;

import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Limits the bytes of one worker's large commits in flight, and adapts that limit to their latency.
 * Credit bounds only the number of commits, so a backlog of small messages with large outputs would
 * otherwise reach the brokers all at once. Owned by the loop. See journal/commit-window.md.
 */
final class CommitWindow {
  /** Commits up to the minimum window divided by this are sent at once and are not counted. */
  private static final int SMALL_COMMIT_DIVISOR = 128;

  private static final int MAX_WINDOW_FACTOR = 16;

  /** The latency above twice its minimum at which the window keeps its size. */
  private static final long TARGET_QUEUEING_DELAY_MS = 200;

  /** The most that one window of results changes the window, as a fraction of its size. */
  private static final double GAIN = 0.5;

  /** A commit stops counting after this long, so that a failed shard cannot fill the window. */
  private static final long MAX_OCCUPANCY_MS = 500;

  private record WaitingCommit(long sizeBytes, Consumer<Runnable> sender) {}

  private final EventLoop loop;
  private final long minWindowBytes;
  private final Runnable timeoutListener;
  private final Queue<WaitingCommit> waitingCommits = new ArrayDeque<>(1);
  private double windowBytes;
  private long inFlightBytes;
  private long minLatencyMs = MAX_OCCUPANCY_MS / 4;

  /** Creates a window that runs {@code timeoutListener} when a commit leaves it unanswered. */
  CommitWindow(EventLoop loop, long minWindowBytes, Runnable timeoutListener) {
    this.timeoutListener = timeoutListener;
    this.loop = loop;
    this.minWindowBytes = minWindowBytes;
    windowBytes = (double) minWindowBytes;
  }

  /**
   * Calls {@code sender} now or in its turn, with an action to run when the commit has its result.
   */
  void submitCommit(long sizeBytes, Consumer<Runnable> sender) {
    if (sizeBytes <= minWindowBytes / SMALL_COMMIT_DIVISOR) {
      sender.accept(() -> {});
    } else {
      waitingCommits.add(new WaitingCommit(sizeBytes, sender));
      sendWaitingCommits();
    }
  }

  boolean hasWaitingCommits() {
    return !waitingCommits.isEmpty();
  }

  void discardWaitingCommits() {
    waitingCommits.clear();
  }

  private void sendWaitingCommits() {
    while (hasWaitingCommits() && inFlightBytes < (long) windowBytes) {
      WaitingCommit commit = waitingCommits.remove();
      inFlightBytes += commit.sizeBytes();
      commit.sender().accept(new Reservation(commit.sizeBytes()));
    }
  }

  private void adaptWindow(long sizeBytes, long latencyMs) {
    minLatencyMs = Math.min(minLatencyMs, latencyMs);
    long targetMs = 2 * minLatencyMs + TARGET_QUEUEING_DELAY_MS;
    double error = (double) (targetMs - latencyMs) / Math.max(targetMs, latencyMs);
    // An unused window must not grow, or it would allow a burst later.
    if (error < 0 || hasWaitingCommits()) {
      double nextBytes = Math.max((double) minWindowBytes, windowBytes + GAIN * error * sizeBytes);
      windowBytes = Math.min((double) MAX_WINDOW_FACTOR * minWindowBytes, nextBytes);
    }
  }

  /** One commit's share of the window, which its result or a timer releases. */
  private final class Reservation implements Runnable {
    private final long sizeBytes;
    private final long startMs = loop.getMonotonicMs();
    private final EventLoop.Timer timer = loop.schedule(MAX_OCCUPANCY_MS, this::onTimeout);
    private boolean released;

    Reservation(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    private void onTimeout() {
      run();
      timeoutListener.run();
    }

    @Override
    public void run() {
      if (!released) {
        released = true;
        timer.cancel();
        inFlightBytes -= sizeBytes;
        adaptWindow(sizeBytes, loop.getMonotonicMs() - startMs);
        sendWaitingCommits();
      }
    }
  }
}
