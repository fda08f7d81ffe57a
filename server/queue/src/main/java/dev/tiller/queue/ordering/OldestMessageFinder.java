package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.MinMaxPriorityQueue;
import dev.tiller.queue.ordering.SpilledKeyTimes.Bound;
import dev.tiller.queue.ordering.SpilledKeyTimes.Segment;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time of a queue's oldest message without an index by time. Keys in memory and segments
 * of the other keys have lower bounds. A search reads the key or the segment with the lowest bound
 * until no bound is below the oldest message seen.
 *
 * <p>A search that reaches its limits reports the lowest remaining bound. The bounds that it has
 * raised are kept, so the next search continues its work.
 */
public final class OldestMessageFinder {
  /**
   * The result of a search.
   *
   * @param storedAtMs the wall clock time of the oldest message, or Long.MAX_VALUE if there is none
   * @param exact false if {@code storedAtMs} is only a lower bound
   */
  public record OldestTime(long storedAtMs, boolean exact) {}

  private static final int PAGES_PER_SCAN = 8;
  private static final int MAX_SCANS = 1024;

  /** Applies separately to the keys in memory and to the others. */
  private static final int MAX_KEY_READS = 64;

  /** Bounds the work for one queue: each of its shards takes its share of this time. */
  private static final long TIMEOUT_MS = 2000;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final MessageReader reader;
  private final CoalescingTimer timer;

  /** Only the first one runs, with one read at a time. */
  private final ArrayDeque<Search> searches = new ArrayDeque<>();

  /** Creates a finder. */
  public OldestMessageFinder(ShardRuntime runtime, KeyTable keys) {
    this.runtime = runtime;
    this.keys = keys;
    reader = new MessageReader(runtime.store);
    timer = runtime.createTimer(this::runNextStep);
  }

  /** Searches a loaded queue, and passes the result to {@code callback}, which may run inline. */
  public void findOldestTime(QueueState queue, Consumer<OldestTime> callback) {
    Search search = new Search(queue, callback);
    if (search.spilledKeyTimes == null && search.residentBounds.isEmpty()) {
      search.reportResult();
      return;
    }
    searches.add(search);
    if (searches.size() == 1) {
      timer.scheduleWithin(0);
    }
  }

  private void runNextStep() {
    if (!searches.element().startRead()) {
      Search search = searches.remove();
      if (!searches.isEmpty()) {
        timer.scheduleWithin(0);
      }
      search.reportResult();
    }
  }

  /**
   * Passes the time of a key's first message to {@code callback}, and corrects its row's bound. The
   * time is not exact if that message was deleted during the read.
   */
  private void readHeadTime(RowKey key, Consumer<OldestTime> callback) {
    DependentTask operation = new DependentTask();
    KeyEntry entry = keys.acquireKey(key.routeKey(), key.suffix(), operation);
    operation.start(
        () -> {
          long boundMs = entry.headStoredAtMs;
          reader.readMessages(
              entry,
              0,
              entry.headTimeExact || entry.messageCount == 0 ? 0 : 1,
              messages -> {
                if (entry.headStoredAtMs != boundMs) {
                  keys.markDirty(entry);
                }
                keys.releaseKey(entry);
                callback.accept(
                    entry.messageCount == 0
                        ? new OldestTime(QueueState.NEVER, true)
                        : new OldestTime(entry.headStoredAtMs, entry.headTimeExact));
              });
        });
  }

  private Bound getBound(Row row) {
    KeyEntry entry = keys.findLoadedKey(row.key());
    if (entry == null) {
      return new Bound(
          RowCodec.parseRow(KeyRow.parser(), row.value()).getHeadStoredAtMs(), row.key());
    }
    return entry.messageCount == 0
        ? Bound.EMPTY
        : new Bound(entry.headStoredAtMs, entry.getRowKey());
  }

  /** One call of {@link #findOldestTime}. */
  private final class Search {
    private final QueueState queue;
    private final long startedAtMs = runtime.loop.getWallClockMs();
    private final Consumer<OldestTime> callback;
    private final @Nullable SpilledKeyTimes spilledKeyTimes;
    private final long deadlineMs;
    private long tailBoundMs = QueueState.NEVER;

    /**
     * The lowest bounds of the keys in memory whose first message has not been read. It holds one
     * more than a search reads, which bounds the keys that did not fit.
     */
    private final MinMaxPriorityQueue<Bound> residentBounds =
        MinMaxPriorityQueue.orderedBy(Bound.BY_TIME).maximumSize(MAX_KEY_READS + 1).create();

    private long oldestMs = QueueState.NEVER;
    private int scanCount;
    private int keyReadCount;
    private int residentReadCount;

    Search(QueueState queue, Consumer<OldestTime> callback) {
      this.queue = queue;
      this.callback = callback;
      spilledKeyTimes = queue.spilledKeyTimes;
      for (TailPartition partition : queue.getPartitions()) {
        if (partition.getWaitingCount() > 0) {
          tailBoundMs = Math.min(tailBoundMs, partition.headStoredAtMs);
          oldestMs = partition.headKnown ? Math.min(oldestMs, partition.headStoredAtMs) : oldestMs;
        }
      }
      deadlineMs =
          runtime.loop.getMonotonicMs() + (long) Math.ceil(TIMEOUT_MS * queue.getRangeShare());
      for (KeyEntry entry = queue.firstResidentKey; entry != null; entry = entry.nextInQueue) {
        if (entry.headTimeExact) {
          oldestMs = Math.min(oldestMs, entry.headStoredAtMs);
        } else if (entry.messageCount > 0 && entry.headStoredAtMs < oldestMs) {
          residentBounds.add(new Bound(entry.headStoredAtMs, entry.getRowKey()));
        }
      }
    }

    /**
     * Returns false if the search has ended. Otherwise the read's completion runs the next step.
     */
    boolean startRead() {
      boolean timedOut = runtime.loop.getMonotonicMs() >= deadlineMs;
      Bound residentBound = residentBounds.peek();
      if (residentBound != null
          && residentBound.storedAtMs() < oldestMs
          && residentReadCount < MAX_KEY_READS
          && (!timedOut || oldestMs == QueueState.NEVER)) {
        residentReadCount++;
        RowKey key = requireNonNull(residentBounds.remove().key());
        readHeadTime(key, headTime -> onHeadTimeRead(key, headTime));
        return true;
      }
      return spilledKeyTimes != null && startSegmentRead(spilledKeyTimes, timedOut);
    }

    void reportResult() {
      long boundMs = Math.min(oldestMs, getUnreadBoundMs());
      if (boundMs != QueueState.NEVER) {
        raiseBound(Math.min(boundMs, startedAtMs));
      }
      callback.accept(new OldestTime(boundMs, boundMs == oldestMs));
    }

    /** Returns a lower bound on the times of the messages that this search has not read. */
    private long getUnreadBoundMs() {
      long boundMs = requireNonNullElse(residentBounds.peek(), Bound.EMPTY).storedAtMs();
      boundMs = Math.min(boundMs, tailBoundMs);
      if (spilledKeyTimes != null) {
        boundMs = Math.min(boundMs, spilledKeyTimes.getLowestBoundMs());
      }
      return Math.max(boundMs, queue.getMinStoredAtMs());
    }

    /** The bound is stored, so that a later leader need not repeat the search. */
    private void raiseBound(long boundMs) {
      if (boundMs > queue.counts.getMinStoredAtMs() && !runtime.catalog.isDeleted(queue.queueId)) {
        keys.getQueues().editCounts(queue).setMinStoredAtMs(boundMs);
      }
    }

    /** Even a search that timed out while it waited makes the reads that a small queue needs. */
    private boolean startSegmentRead(SpilledKeyTimes times, boolean timedOut) {
      boolean mayScan = scanCount < (timedOut ? 1 : MAX_SCANS);
      Segment segment =
          times
              .findLowestSegment(
                  bound -> bound.storedAtMs() < oldestMs && (mayScan || bound.key() != null))
              .orElse(null);
      if (segment == null || keyReadCount == MAX_KEY_READS) {
        return false;
      }
      RowKey key = segment.bound.key();
      if (key == null) {
        scanSegment(times, segment);
      } else {
        verifyBound(segment, key);
      }
      return true;
    }

    private void verifyBound(Segment segment, RowKey key) {
      keyReadCount++;
      readHeadTime(
          key,
          headTime -> {
            if (key.equals(segment.bound.key())
                && headTime.storedAtMs() > segment.bound.storedAtMs()) {
              segment.bound = new Bound(segment.bound.storedAtMs(), null);
            }
            onHeadTimeRead(key, headTime);
          });
    }

    private void scanSegment(SpilledKeyTimes times, Segment segment) {
      scanCount++;
      if (times.isScanning()) {
        times.runAfterScan(() -> timer.scheduleWithin(0));
        return;
      }
      runtime.store.scan(
          segment.start,
          times.startScan(segment),
          PAGES_PER_SCAN * runtime.sizes.pageRows(),
          runtime.sizes.pageBytes(),
          page -> {
            Bound pageBound =
                page.rows().stream()
                    .map(OldestMessageFinder.this::getBound)
                    .min(Bound.BY_TIME)
                    .orElse(Bound.EMPTY);
            times.finishScan(segment, pageBound, page.nextKey());
            timer.scheduleWithin(0);
          });
    }

    private void onHeadTimeRead(RowKey key, OldestTime headTime) {
      if (headTime.exact()) {
        oldestMs = Math.min(oldestMs, headTime.storedAtMs());
      } else {
        residentBounds.add(new Bound(headTime.storedAtMs(), key));
      }
      timer.scheduleWithin(0);
    }
  }
}
