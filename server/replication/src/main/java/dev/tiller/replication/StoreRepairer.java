package dev.tiller.replication;

import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.storage.CorruptionException;
import dev.tiller.transport.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged checkpoint store by a copy, within the rate limit of snapshots. Each pass
 * copies the readable rows and reports the shards of the others. Passes repeat until those replicas
 * have been discarded. One step runs at a time, on the loop or on the checkpoint writer.
 *
 * <p>While the copy lacks space, passes only read the rows, so that replicas report their damage.
 * They start no rebuild, which would write the shard to both stores and free nothing.
 */
final class StoreRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRepairer.class);

  private static final int PAGES_PER_SPACE_CHECK = 16;

  private final ReplicationSettings settings;
  private final OpenStorage storage;
  private final DiskMonitor disk;
  private final SnapshotThrottle throttle;
  private final ReplicationMetrics metrics;
  private final EventLoop eventLoop;
  private final BiConsumer<Integer, CorruptionException> onUnreadableShard;
  private boolean lacksSpace;
  private long pageCount;
  private boolean isFirstVerification = true;
  private long verificationDelayMs;

  StoreRepairer(
      ReplicationSettings settings,
      OpenStorage storage,
      DiskMonitor disk,
      SnapshotThrottle throttle,
      ReplicationMetrics metrics,
      EventLoop eventLoop,
      BiConsumer<Integer, CorruptionException> onUnreadableShard) {
    this.settings = settings;
    this.storage = storage;
    this.disk = disk;
    this.throttle = throttle;
    this.metrics = metrics;
    this.eventLoop = eventLoop;
    this.onUnreadableShard = onUnreadableShard;
  }

  /** Schedules a check for damage, and so all later ones. Callable from any thread. */
  void scheduleCheck() {
    eventLoop.execute(() -> eventLoop.schedule(getCheckIntervalMs(), this::checkStore));
  }

  private long getCheckIntervalMs() {
    return (long) settings.tickMs() * settings.raft().electionTicks();
  }

  private void checkStore() {
    if (storage.getStore().isDamaged()) {
      storage.getWriter().submitTask(this::copyPageIfRemainderFits);
    } else {
      scheduleCheck();
    }
  }

  /** The copy may use most of the reserve: nothing else frees the damaged store's deleted rows. */
  private void copyPageIfRemainderFits() {
    long pendingBytes = storage.getStore().getOrStartCopy().estimatePendingBytes();
    long spareBytes = disk.getRecoveryBytes();
    boolean lackedSpace = lacksSpace;
    lacksSpace = pendingBytes > spareBytes;
    if (!lacksSpace) {
      copyPage();
      return;
    }
    if (!lackedSpace) {
      LOG.error(
          "Copying the damaged checkpoint store needs {} bytes, but {} are spare; purge queues, or enlarge or replace the disk",
          pendingBytes,
          spareBytes);
    }
    if (verificationDelayMs > 0) {
      verificationDelayMs -= getCheckIntervalMs();
      scheduleCheck();
    } else {
      verifyPage();
    }
  }

  private void verifyPage() {
    OptionalLong readBytes =
        storage.getStore().getOrStartCopy().verifyNextPage(settings.snapshots().chunkBytes());
    if (readBytes.isPresent()) {
      eventLoop.execute(() -> scheduleNextPage(readBytes.getAsLong()));
    } else {
      isFirstVerification = false;
      verificationDelayMs = settings.scrub().intervalMs();
      scheduleCheck();
    }
  }

  private void copyPage() {
    OptionalLong copiedBytes =
        storage
            .getStore()
            .getOrStartCopy()
            .copyNextPage(settings.snapshots().chunkBytes(), onUnreadableShard);
    if (copiedBytes.isPresent()) {
      eventLoop.execute(() -> scheduleNextPage(copiedBytes.getAsLong()));
    } else if (storage.getStore().installCopy()) {
      LOG.info("Replaced the damaged checkpoint store");
      metrics.replacedStores.increment();
      isFirstVerification = true;
      verificationDelayMs = 0;
      storage.submitTask(this::deleteReplacedStore);
    } else {
      scheduleCheck();
    }
  }

  private void scheduleNextPage(long pageBytes) {
    long delayNanos = pageBytes == 0 ? 0 : computeDelayNanos(pageBytes);
    Runnable pageStep = lacksSpace ? this::verifyPage : this::copyPage;
    Runnable step =
        ++pageCount % PAGES_PER_SPACE_CHECK == 0 ? this::copyPageIfRemainderFits : pageStep;
    eventLoop.scheduleNanos(delayNanos, () -> storage.getWriter().submitTask(step));
  }

  /** Repeated verifications run at the scrub's rate, so they do not delay snapshots. */
  private long computeDelayNanos(long pageBytes) {
    return lacksSpace && !isFirstVerification
        ? TimeUnit.SECONDS.toNanos(pageBytes) / settings.scrub().bytesPerSecond()
        : throttle.reserveBytes(pageBytes, eventLoop.getMonotonicNanos(), /* isUrgent= */ false);
  }

  private void deleteReplacedStore() {
    storage.getSource().deleteReplacedStore();
    scheduleCheck();
  }
}
