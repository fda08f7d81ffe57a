package dev.tiller.client.internal.worker;

import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Limits the {@link dev.tiller.protocol.WorkCost} of one worker's large commits in flight. Credit
 * bounds only the number of commits, so a backlog of small messages with many or large outputs
 * would otherwise reach the brokers all at once. Owned by the loop. See journal/commit-window.md.
 */
final class CommitWindow {
  /** Commits up to the window divided by this are sent at once and are not counted. */
  private static final int SMALL_COMMIT_DIVISOR = 128;

  /** A commit stops counting after this long, so that a failed shard cannot fill the window. */
  private static final long MAX_OCCUPANCY_MS = 500;

  private record WaitingCommit(long sizeBytes, Consumer<Runnable> sender) {}

  private final EventLoop loop;
  private final long windowBytes;
  private final Runnable timeoutListener;
  private final Queue<WaitingCommit> waitingCommits = new ArrayDeque<>(1);
  private long inFlightBytes;
  private boolean lastCommitLarge;

  /** Creates a window that runs {@code timeoutListener} when a commit leaves it unanswered. */
  CommitWindow(EventLoop loop, long windowBytes, Runnable timeoutListener) {
    this.timeoutListener = timeoutListener;
    this.loop = loop;
    this.windowBytes = windowBytes;
  }

  /**
   * Calls {@code sender} now or in its turn, with an action to run when the commit has its result.
   */
  void submitCommit(long sizeBytes, Consumer<Runnable> sender) {
    lastCommitLarge = isLarge(sizeBytes);
    if (!lastCommitLarge) {
      sender.accept(() -> {});
    } else {
      waitingCommits.add(new WaitingCommit(sizeBytes, sender));
      sendWaitingCommits();
    }
  }

  /** Returns how many commits of {@code sizeBytes} may be in flight. */
  long countFittingCommits(long sizeBytes) {
    return isLarge(sizeBytes) ? windowBytes / sizeBytes : Long.MAX_VALUE;
  }

  boolean wasLastCommitLarge() {
    return lastCommitLarge;
  }

  boolean hasWaitingCommits() {
    return !waitingCommits.isEmpty();
  }

  void discardWaitingCommits() {
    waitingCommits.clear();
  }

  private boolean isLarge(long sizeBytes) {
    return sizeBytes > windowBytes / SMALL_COMMIT_DIVISOR;
  }

  private void sendWaitingCommits() {
    while (hasWaitingCommits() && inFlightBytes < windowBytes) {
      WaitingCommit commit = waitingCommits.remove();
      inFlightBytes += commit.sizeBytes();
      commit.sender().accept(new Reservation(commit.sizeBytes()));
    }
  }

  /** One commit's share of the window, which its result or a timer releases. */
  private final class Reservation implements Runnable {
    private final long sizeBytes;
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
        sendWaitingCommits();
      }
    }
  }
}
