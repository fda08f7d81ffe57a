package dev.tiller.queue.ordering;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue's ready keys in memory, by the time of their first messages. A key never ranks before the
 * first of the keys that joined in order, so keys with many old messages cannot starve the others.
 */
final class ReadyList {
  private static final Comparator<KeyEntry> BY_RANK =
      Comparator.comparingLong(entry -> entry.readyRankMs);

  /** The keys that joined in order of rank, which costs constant time. */
  private final ArrayDeque<KeyEntry> appendedKeys = new ArrayDeque<>(1);

  /** The keys that were older than the last one when they joined. */
  private final PriorityQueue<KeyEntry> insertedKeys = new PriorityQueue<>(1, BY_RANK);

  private final LongSupplier wallClock;

  ReadyList(LongSupplier wallClock) {
    this.wallClock = wallClock;
  }

  int size() {
    return appendedKeys.size() + insertedKeys.size();
  }

  /**
   * A key whose first message has failed goes last, so retries cannot starve new messages. So does
   * every key while a rank is above the wall clock: after a backward clock jump, new keys would
   * otherwise overtake all older ones.
   */
  void addKey(KeyEntry entry) {
    long lastRankMs = appendedKeys.isEmpty() ? Long.MIN_VALUE : appendedKeys.getLast().readyRankMs;
    if (entry.headStoredAtMs >= lastRankMs
        || entry.isStuck()
        || lastRankMs > wallClock.getAsLong()
        || appendedKeys.getFirst().readyRankMs == lastRankMs) {
      entry.readyRankMs = Math.max(entry.headStoredAtMs, lastRankMs);
      appendedKeys.add(entry);
    } else {
      entry.readyRankMs = Math.max(entry.headStoredAtMs, appendedKeys.getFirst().readyRankMs);
      insertedKeys.add(entry);
    }
  }

  @Nullable KeyEntry peekFirst() {
    return selectNextKeys().peek();
  }

  KeyEntry removeFirst() {
    return selectNextKeys().remove();
  }

  /** Removes a key, but not the one with the lowest rank of those that joined in order. */
  KeyEntry removeLaterKey() {
    return appendedKeys.size() > 1 ? appendedKeys.removeLast() : insertedKeys.remove();
  }

  void removeEmptyKeys() {
    appendedKeys.removeIf(entry -> entry.messageCount == 0);
    insertedKeys.removeIf(entry -> entry.messageCount == 0);
  }

  private Queue<KeyEntry> selectNextKeys() {
    KeyEntry inserted = insertedKeys.peek();
    return inserted != null
            && (appendedKeys.isEmpty()
                || inserted.readyRankMs < appendedKeys.getFirst().readyRankMs)
        ? insertedKeys
        : appendedKeys;
  }
}
