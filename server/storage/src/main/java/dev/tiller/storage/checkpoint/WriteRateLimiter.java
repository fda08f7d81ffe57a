package dev.tiller.storage.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksMemEnv;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the flushes and compactions of one RocksDB instance, whatever the wall clock does.
 * Thread-safe.
 *
 * <p>RocksDB's limiter refills by the monotonic clock, but waits for the refill until a time of the
 * wall clock. A backward step extends that wait by its size, unless another request arrives, which
 * refills and wakes the waiting threads. This class makes such a request after each step. See
 * {@code journal/bugs/clock-step-hangs-checkpoint.md}.
 */
final class WriteRateLimiter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteRateLimiter.class);
  private static final ThreadFactory THREAD_FACTORY =
      new ThreadFactoryBuilder().setNameFormat("tiller-store-clock-%d").setDaemon(true).build();
  private static final long REFILL_PERIOD_US = 3000;
  private static final long CLOCK_CHECK_INTERVAL_MS = 500;

  /** A smaller step only delays a write by its size. */
  private static final long MIN_STEP_MS = 250;

  /** One refill at this rate grants every waiting request. */
  private static final long WAKE_UP_BYTES_PER_S = 1L << 36;

  private final RateLimiter limiter;
  private final long maxBytesPerS;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(THREAD_FACTORY);
  private long bytesPerS;
  private int runningWakeUpCount;
  private long clockStepCount;

  /** A lower bound of the wall clock minus the monotonic clock, at the previous check. */
  private long clockOffsetMs = Long.MIN_VALUE;

  @SuppressWarnings("FutureReturnValueIgnored")
  WriteRateLimiter(long maxBytesPerS) {
    this.maxBytesPerS = maxBytesPerS;
    bytesPerS = maxBytesPerS;
    limiter = new RateLimiter(maxBytesPerS, REFILL_PERIOD_US);
    checkClock();
    scheduler.scheduleWithFixedDelay(
        this::checkClock, CLOCK_CHECK_INTERVAL_MS, CLOCK_CHECK_INTERVAL_MS, MILLISECONDS);
  }

  RateLimiter getNativeLimiter() {
    return limiter;
  }

  /** Sets the rate to {@code newBytesPerS}, or to the maximum if that is lower. */
  synchronized void setRate(long newBytesPerS) {
    bytesPerS = Math.min(newBytesPerS, maxBytesPerS);
    applyRate();
  }

  long getGrantedBytes() {
    return limiter.getTotalBytesThrough();
  }

  /** Returns the number of backward steps of the wall clock that have been detected. */
  synchronized long getClockStepCount() {
    return clockStepCount;
  }

  private void applyRate() {
    if (!scheduler.isShutdown()) {
      limiter.setBytesPerSecond(runningWakeUpCount > 0 ? WAKE_UP_BYTES_PER_S : bytesPerS);
    }
  }

  private synchronized void checkClock() {
    long startMs = NANOSECONDS.toMillis(System.nanoTime());
    long wallClockMs = System.currentTimeMillis();
    boolean hasSteppedBack = wallClockMs - startMs + MIN_STEP_MS < clockOffsetMs;
    clockOffsetMs = wallClockMs - NANOSECONDS.toMillis(System.nanoTime());
    clockStepCount += hasSteppedBack ? 1 : 0;
    // A request that arrives before a refill is due waits too, and needs a successor.
    if ((hasSteppedBack || runningWakeUpCount > 0) && !scheduler.isShutdown()) {
      runningWakeUpCount++;
      applyRate();
      // These options share the ownership of the native limiter, so they can outlive close().
      Options options = new Options().setRateLimiter(limiter);
      THREAD_FACTORY.newThread(() -> wakeWaitingThreads(options)).start();
    }
  }

  /**
   * Has a database in memory write a table on this thread, as it does when it recovers its log.
   * {@link RateLimiter#request} is no alternative: it passes a priority that has no queue.
   */
  private void wakeWaitingThreads(Options options) {
    String path = "/wake-up";
    try (Env memory = new RocksMemEnv(Env.getDefault());
        options) {
      options.setEnv(memory).setCreateIfMissing(true);
      try (RocksDB database = RocksDB.open(options, path)) {
        database.put(new byte[1], new byte[1]);
      }
      RocksDB.open(options, path).close();
    } catch (RocksDBException e) {
      LOG.error("Cannot wake the checkpoint store's writes after a step of the wall clock", e);
    } finally {
      synchronized (this) {
        runningWakeUpCount--;
        applyRate();
      }
    }
  }

  @Override
  public synchronized void close() {
    scheduler.shutdown();
    limiter.close();
  }
}
