package dev.tiller.transport.netty;

import dev.tiller.transport.MemoryPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reports a transfer that holds memory which others need, and that its peer makes slow. Without
 * contention any speed is allowed. Owned by one loop.
 */
public final class StallDetector {
  /** Describes a stall to the peer. */
  public static final String REASON =
      "the transfer was slower than 1 MiB/s while other clients needed its memory";

  private static final int INTERVAL_MS = 1000;
  private static final int MIN_BYTES_PER_INTERVAL = 1 << 20;

  private final MemoryPool pool;
  private final ScheduledExecutorService loop;
  private final LongSupplier transferredBytes;
  private final Runnable stallHandler;
  private boolean transferring;
  private boolean finishedInInterval;
  private boolean checkScheduled;

  /** Creates a detector. {@code transferredBytes} must not decrease during one transfer. */
  public StallDetector(
      MemoryPool pool,
      ScheduledExecutorService loop,
      LongSupplier transferredBytes,
      Runnable stallHandler) {
    this.pool = pool;
    this.loop = loop;
    this.transferredBytes = transferredBytes;
    this.stallHandler = stallHandler;
  }

  /** Starts or continues to watch a transfer. */
  @SuppressWarnings("FutureReturnValueIgnored") // An obsolete check does nothing.
  public void watchTransfer() {
    transferring = true;
    if (!checkScheduled) {
      checkScheduled = true;
      finishedInInterval = false;
      long startBytes = transferredBytes.getAsLong();
      long startRefusalCount = pool.getRefusalCount();
      loop.schedule(
          () -> checkProgress(startBytes, startRefusalCount), INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Reports that no memory waits for the peer any more. */
  public void finishTransfer() {
    transferring = false;
    finishedInInterval = true;
  }

  private void checkProgress(long startBytes, long startRefusalCount) {
    checkScheduled = false;
    if (!transferring) {
      return;
    }
    boolean slow =
        !finishedInInterval && transferredBytes.getAsLong() - startBytes < MIN_BYTES_PER_INTERVAL;
    if (slow && (pool.isHalfFull() || pool.getRefusalCount() != startRefusalCount)) {
      stallHandler.run();
    } else {
      watchTransfer();
    }
  }
}
