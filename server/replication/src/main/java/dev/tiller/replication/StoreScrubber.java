package dev.tiller.replication;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.shard.replica.LocalRecords;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.transport.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the whole checkpoint store slowly and repeatedly. Followers read nothing, so their damage
 * would otherwise be found only when another replica has failed too. A failed read marks the store
 * as damaged, which starts the {@link StoreRepairer}. It stores its position, so that restarts
 * cannot keep a pass of many hours from its end. Owned by one loop.
 */
final class StoreScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(StoreScrubber.class);
  private static final ByteString END_KEY = ByteString.fromHex("ff");
  private static final int PAGE_BYTES = 256 << 10;
  private static final String POSITION_RECORD_NAME = "scrub-position";

  /** Storing the position flushes the store. */
  private static final int SAVE_INTERVAL_MS = 60_000;

  private final ReplicationSettings.Scrub settings;
  private final OpenStorage storage;
  private final ReplicationMetrics metrics;
  private final EventLoop eventLoop;
  private final LocalRecords records;
  private long nextSaveMs;

  /** The pass began at a stored position, so this process has not read the keys before that. */
  private boolean isResumed;

  StoreScrubber(
      ReplicationSettings.Scrub settings,
      OpenStorage storage,
      LocalRecords records,
      ReplicationMetrics metrics,
      EventLoop eventLoop) {
    this.settings = settings;
    this.storage = storage;
    this.records = records;
    this.metrics = metrics;
    this.eventLoop = eventLoop;
  }

  /** Continues the last process's pass, and starts all later ones. Call it once, on any thread. */
  void resumePass() {
    ByteString position =
        requireNonNullElse(records.getRecord(POSITION_RECORD_NAME), ByteString.EMPTY);
    isResumed = !position.isEmpty();
    nextSaveMs = eventLoop.getMonotonicMs() + SAVE_INTERVAL_MS;
    readPage(position);
  }

  private void startPass() {
    isResumed = false;
    nextSaveMs = eventLoop.getMonotonicMs() + SAVE_INTERVAL_MS;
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
      if (eventLoop.getMonotonicMs() >= nextSaveMs) {
        nextSaveMs = eventLoop.getMonotonicMs() + SAVE_INTERVAL_MS;
        savePosition(nextKey);
      }
      eventLoop.schedule(sizeBytes * 1000 / settings.bytesPerSecond(), () -> readPage(nextKey));
      return;
    }
    savePosition(ByteString.EMPTY);
    if (isResumed) {
      startPass();
    } else {
      metrics.scrubPasses.increment();
      eventLoop.schedule(settings.intervalMs(), this::startPass);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An older position only repeats some reads.
  private void savePosition(ByteString position) {
    if (!position.equals(
        requireNonNullElse(records.getRecord(POSITION_RECORD_NAME), ByteString.EMPTY))) {
      records.putRecord(POSITION_RECORD_NAME, position);
    }
  }

  private void onDamage(CorruptionException damage) {
    LOG.error("The scrub found damage in the checkpoint store", damage);
    eventLoop.schedule(settings.intervalMs(), this::startPass);
  }
}
