package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lease deadlines and backoff ends of the keys in memory, on the shard clock. The keys of one
 * millisecond form a linked list, so most changes do not touch the sorted map.
 */
final class KeyTimers {
  /** The keys that are due at one time, in the order of their insertion. */
  static final class Bucket {
    private final long dueMs;
    private @Nullable KeyEntry first;
    private @Nullable KeyEntry last;

    private Bucket(long dueMs) {
      this.dueMs = dueMs;
    }
  }

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Consumer<KeyEntry> dueHandler;
  private final CoalescingTimer timer;
  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
  private Bucket recentBucket = new Bucket(0);

  /** Below every due time until {@link #startFiring}. */
  private long scheduledMs = Long.MIN_VALUE;

  KeyTimers(ShardRuntime runtime, ShardMetadata metadata, Consumer<KeyEntry> dueHandler) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.dueHandler = dueHandler;
    timer = runtime.createTimer(this::fireDueTimers);
  }

  boolean isEmpty() {
    return buckets.isEmpty();
  }

  /** Schedules the earliest timer. None fires before the first call. */
  void startFiring() {
    scheduledMs = Long.MAX_VALUE;
    if (!buckets.isEmpty()) {
      scheduleTimer(buckets.firstKey());
    }
  }

  /** Replaces the timer of {@code entry}. A {@code dueMs} of 0 cancels it. */
  void setTimer(KeyEntry entry, long dueMs) {
    Bucket bucket = entry.timerBucket;
    if (bucket != null) {
      if (bucket.dueMs == dueMs) {
        return;
      }
      unlinkEntry(entry, bucket);
    }
    if (dueMs != 0) {
      linkEntry(entry, getBucket(dueMs));
      scheduleTimer(dueMs);
    }
  }

  private Bucket getBucket(long dueMs) {
    if (recentBucket.dueMs != dueMs || recentBucket.first == null) {
      recentBucket = buckets.computeIfAbsent(dueMs, Bucket::new);
    }
    return recentBucket;
  }

  private static void linkEntry(KeyEntry entry, Bucket bucket) {
    entry.timerBucket = bucket;
    entry.previousInBucket = bucket.last;
    if (bucket.last == null) {
      bucket.first = entry;
    } else {
      bucket.last.nextInBucket = entry;
    }
    bucket.last = entry;
  }

  private void unlinkEntry(KeyEntry entry, Bucket bucket) {
    KeyEntry previous = entry.previousInBucket;
    KeyEntry next = entry.nextInBucket;
    if (previous == null) {
      bucket.first = next;
    } else {
      previous.nextInBucket = next;
    }
    if (next == null) {
      bucket.last = previous;
    } else {
      next.previousInBucket = previous;
    }
    entry.timerBucket = null;
    entry.previousInBucket = null;
    entry.nextInBucket = null;
    if (bucket.first == null) {
      buckets.remove(bucket.dueMs);
    }
  }

  private void scheduleTimer(long dueMs) {
    if (dueMs < scheduledMs) {
      scheduledMs = dueMs;
      timer.scheduleWithin(metadata.getDelayMs(dueMs));
    }
  }

  /** Handles one page of keys per commit, so that a mass expiry leaves room for other work. */
  private void fireDueTimers() {
    long nowMs = metadata.getClockMs();
    for (int count = 0; !buckets.isEmpty() && buckets.firstKey() <= nowMs; count++) {
      if (count == runtime.sizes.pageRows()) {
        runtime.store.afterCommit(() -> timer.scheduleWithin(0));
        return;
      }
      KeyEntry entry = requireNonNull(buckets.firstEntry().getValue().first);
      setTimer(entry, 0);
      dueHandler.accept(entry);
    }
    startFiring();
  }
}
