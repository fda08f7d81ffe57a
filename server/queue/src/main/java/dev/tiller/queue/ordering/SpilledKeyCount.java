package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The number of a queue's deliverable keys outside memory. The row of such a key cannot change, so
 * one scan finds the number, and afterwards only loads and evictions change it.
 */
final class SpilledKeyCount {
  /** Replaces the end of the backoff for a key that is empty, leased or parked. */
  private static final long BLOCKED = -1;

  private final LongSupplier shardClockMs;

  /** The counted keys that are in backoff, by the second of the shard clock in which it ends. */
  private final NavigableMap<Long, Long> backoffCounts = new TreeMap<>();

  /** The backoff ends of the keys that were evicted during the scan, whose page may be stale. */
  private @Nullable Map<RowKey, Long> evictedKeys;

  /** The first key that is not counted, or null if all are. */
  private @Nullable RowKey cursor;

  /** Includes the keys in backoff. */
  private long keyCount;

  SpilledKeyCount(LongSupplier shardClockMs, @Nullable RowKey cursor) {
    this.shardClockMs = shardClockMs;
    this.cursor = cursor;
  }

  boolean isComplete() {
    return cursor == null;
  }

  /** Returns a lower bound until {@link #isComplete}. A backoff may end up to a second early. */
  long getDeliverableCount() {
    removeEndedBackoffs();
    return keyCount - backoffCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Reports that {@code entry} has just taken the contents of its row. */
  void onKeyLoaded(KeyEntry entry) {
    if (isCounted(entry)) {
      addKeys(getRetryAtMs(entry), -1);
    }
  }

  void onKeyEvicted(KeyEntry entry) {
    if (isCounted(entry)) {
      addKeys(getRetryAtMs(entry), 1);
    } else if (evictedKeys != null) {
      evictedKeys.put(entry.getRowKey(), getRetryAtMs(entry));
    }
  }

  /** Returns the first key of the next page. The count must be incomplete. */
  RowKey startScan() {
    evictedKeys = new HashMap<>();
    return requireNonNull(cursor);
  }

  void finishScan(ScanResult page, Predicate<RowKey> isLoaded) {
    Map<RowKey, Long> retryTimes = requireNonNull(evictedKeys);
    evictedKeys = null;
    for (Row row : page.rows()) {
      KeyRow key = RowCodec.parseRow(KeyRow.parser(), row.value());
      retryTimes.putIfAbsent(
          row.key(), key.hasLease() || key.getParked() ? BLOCKED : key.getRetryAtMs());
    }
    cursor = page.nextKey();
    retryTimes.forEach(
        (key, retryAtMs) -> {
          if ((cursor == null || key.compareTo(cursor) < 0) && !isLoaded.test(key)) {
            addKeys(retryAtMs, 1);
          }
        });
  }

  private boolean isCounted(KeyEntry entry) {
    return cursor == null || entry.getRowKey().compareTo(cursor) < 0;
  }

  private static long getRetryAtMs(KeyEntry entry) {
    return entry.messageCount == 0 || entry.lease != null || entry.parked
        ? BLOCKED
        : entry.retryAtMs;
  }

  private void addKeys(long retryAtMs, long delta) {
    if (retryAtMs == BLOCKED) {
      return;
    }
    keyCount += delta;
    if (retryAtMs != 0) {
      backoffCounts.merge(
          retryAtMs / 1000, delta, (left, right) -> left + right == 0 ? null : left + right);
      removeEndedBackoffs();
    }
  }

  private void removeEndedBackoffs() {
    backoffCounts.headMap(shardClockMs.getAsLong() / 1000, true).clear();
  }
}
