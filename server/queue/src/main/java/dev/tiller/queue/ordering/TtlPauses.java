package dev.tiller.queue.ordering;

import dev.tiller.shard.RowKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The times in which keys had a worker, but waited for the commit that sent their first message.
 * They do not count towards TTLs. Like the release of a hold, a pause is never written.
 */
final class TtlPauses {
  private static final int MAX_ENDED_PAUSES = 1 << 14;

  /** The sum of a key's ended pauses, and the end of the last one. */
  private record EndedPause(long durationMs, long endTickMs) {}

  private final long minDurationMs;
  private final LongSupplier tickClock;

  /** These keys are suspended, and so stay in memory. */
  private final Map<KeyEntry, Long> startTickMsByEntry = new HashMap<>();

  private final Map<RowKey, EndedPause> endedPauses = new LinkedHashMap<>();

  /** Pauses below {@code minDurationMs}, which every commit to several shards has, are ignored. */
  TtlPauses(long minDurationMs, LongSupplier tickClock) {
    this.minDurationMs = minDurationMs;
    this.tickClock = tickClock;
  }

  void startPause(KeyEntry entry) {
    startTickMsByEntry.put(entry, tickClock.getAsLong());
  }

  void endPause(KeyEntry entry) {
    Long startTickMs = startTickMsByEntry.isEmpty() ? null : startTickMsByEntry.remove(entry);
    if (startTickMs == null || tickClock.getAsLong() - startTickMs < minDurationMs) {
      return;
    }
    long nowMs = tickClock.getAsLong();
    RowKey key = entry.getRowKey();
    EndedPause previous = endedPauses.remove(key);
    long previousMs = previous == null ? 0 : previous.durationMs();
    endedPauses.put(key, new EndedPause(previousMs + nowMs - startTickMs, nowMs));
    if (endedPauses.size() > MAX_ENDED_PAUSES) {
      endedPauses.remove(endedPauses.keySet().iterator().next());
    }
  }

  /** Forgets the pauses of a key whose last message has left. */
  void removePauses(KeyEntry entry) {
    if (!endedPauses.isEmpty()) {
      endedPauses.remove(entry.getRowKey());
    }
  }

  /** Returns a lower bound on the time since {@code startTickMs} in which a key was not paused. */
  long computeAgeMs(KeyEntry entry, long startTickMs) {
    long endTickMs = startTickMsByEntry.getOrDefault(entry, tickClock.getAsLong());
    EndedPause pause = endedPauses.isEmpty() ? null : endedPauses.get(entry.getRowKey());
    long pausedMs =
        pause == null ? 0 : Math.min(pause.durationMs(), pause.endTickMs() - startTickMs);
    return Math.max(0, endTickMs - startTickMs - Math.max(0, pausedMs));
  }
}
