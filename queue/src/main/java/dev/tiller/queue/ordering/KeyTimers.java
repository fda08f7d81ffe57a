package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The lease deadlines and backoff ends of the keys in memory, on the shard clock. */
final class KeyTimers {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Consumer<KeyEntry> dueHandler;
  private final CoalescingTimer timer;
  private final TreeSet<KeyEntry> entries = new TreeSet<>(KeyTimers::compareEntries);
  private long scheduledMs = Long.MAX_VALUE;

  KeyTimers(ShardRuntime runtime, ShardMetadata metadata, Consumer<KeyEntry> dueHandler) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.dueHandler = dueHandler;
    timer = runtime.createTimer(this::fireDueTimers);
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Replaces the timer of {@code entry}. A {@code dueMs} of 0 cancels it. */
  void setTimer(KeyEntry entry, long dueMs) {
    if (entry.timerMs == dueMs) {
      return;
    }
    if (entry.timerMs != 0) {
      entries.remove(entry);
    }
    entry.timerMs = dueMs;
    if (dueMs != 0) {
      entries.add(entry);
      scheduleTimer(dueMs);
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
    for (int count = 0; !entries.isEmpty() && entries.first().timerMs <= nowMs; count++) {
      if (count == runtime.sizes.pageRows()) {
        runtime.store.afterCommit(() -> timer.scheduleWithin(0));
        return;
      }
      KeyEntry entry = entries.first();
      setTimer(entry, 0);
      dueHandler.accept(entry);
    }
    scheduledMs = Long.MAX_VALUE;
    if (!entries.isEmpty()) {
      scheduleTimer(entries.first().timerMs);
    }
  }

  private static int compareEntries(KeyEntry first, KeyEntry second) {
    return first.timerMs != second.timerMs
        ? Long.compare(first.timerMs, second.timerMs)
        : first.rowKey.compareTo(second.rowKey);
  }
}
