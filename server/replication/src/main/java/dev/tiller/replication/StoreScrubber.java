package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.transport.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the whole checkpoint store slowly and repeatedly. Followers read nothing, so their damage
 * would otherwise be found only when another replica has failed too. A failed read marks the store
 * as damaged, which starts the {@link StoreRepairer}. Owned by one loop.
 */
final class StoreScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(StoreScrubber.class);
  private static final ByteString END_KEY = ByteString.fromHex("ff");
  private static final int PAGE_BYTES = 256 << 10;

  private final ReplicationSettings.Scrub settings;
  private final OpenStorage storage;
  private final ReplicationMetrics metrics;
  private final EventLoop eventLoop;

  StoreScrubber(
      ReplicationSettings.Scrub settings,
      OpenStorage storage,
      ReplicationMetrics metrics,
      EventLoop eventLoop) {
    this.settings = settings;
    this.storage = storage;
    this.metrics = metrics;
    this.eventLoop = eventLoop;
  }

  /** Starts a pass, and so all later ones. Callable from any thread. */
  void startPass() {
    readPage(ByteString.EMPTY);
  }

  private void readPage(ByteString startKey) {
    storage.submitRead(
        () -> storage.getStore().scanOnce(startKey, END_KEY, PAGE_BYTES),
        eventLoop,
        this::onPageRead,
        this::onDamage);
  }

  private void onPageRead(ScanResult page) {
    long sizeBytes =
        page.rows().stream().mapToLong(row -> row.key().size() + row.value().size()).sum();
    metrics.scrubbedBytes.increment((double) sizeBytes);
    if (page.limitReached()) {
      ByteString nextKey = page.getResumeKey();
      eventLoop.schedule(sizeBytes * 1000 / settings.bytesPerSecond(), () -> readPage(nextKey));
    } else {
      metrics.scrubPasses.increment();
      eventLoop.schedule(settings.intervalMs(), this::startPass);
    }
  }

  private void onDamage(CorruptionException damage) {
    LOG.error("The scrub found damage in the checkpoint store", damage);
    eventLoop.schedule(settings.intervalMs(), this::startPass);
  }
}
