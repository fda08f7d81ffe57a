package dev.tiller.queue.ordering;

import dev.tiller.queue.rows.TtlPauseRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The times in which keys had a worker, but waited for the commit that sent their first message.
 * They do not count towards TTLs. A pause of under a tick, which every commit to several shards
 * has, is ignored. A longer one changes the key's row twice: after that tick, and at its end.
 */
final class TtlPauses {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;

  /** Since when each key has waited, beyond the time in its row. These keys are suspended. */
  private final Map<KeyEntry, Long> startTickMsByEntry = new HashMap<>();

  /** Those whose row does not yet have the pause, oldest first. */
  private final Set<KeyEntry> unstoredEntries = new LinkedHashSet<>();

  private boolean isAwaitingBatch;

  TtlPauses(ShardRuntime runtime, ShardMetadata metadata, KeyTable keys) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
  }

  /** Returns {@code pause} plus the time from {@code startTickMs} to {@code endTickMs}. */
  static TtlPauseRow addPause(TtlPauseRow pause, long startTickMs, long endTickMs, boolean isOpen) {
    return TtlPauseRow.newBuilder()
        .setDurationMs(pause.getDurationMs() + Math.max(0, endTickMs - startTickMs))
        .setEndTickMs(Math.max(startTickMs, endTickMs))
        .setOpen(isOpen)
        .build();
  }

  void startPause(KeyEntry entry) {
    startTickMsByEntry.put(entry, metadata.getPreciseTickClockMs());
    unstoredEntries.add(entry);
  }

  /** Ends the pause of a suspended key, if it has one, and then runs {@code onEnded}. */
  void endPause(KeyEntry entry, Runnable onEnded) {
    if (startTickMsByEntry.isEmpty() || !startTickMsByEntry.containsKey(entry)) {
      onEnded.run();
    } else if (unstoredEntries.remove(entry) && !hasLastedOneTick(entry)) {
      startTickMsByEntry.remove(entry);
      onEnded.run();
    } else {
      new DependentTask(runtime.batchGate)
          .start(
              () -> {
                storePause(entry, /* isOpen= */ false);
                startTickMsByEntry.remove(entry);
                onEnded.run();
              });
    }
  }

  /** Writes the pauses that have lasted for a tick, so that a new leader counts them. */
  void storeLongPauses() {
    while (!isAwaitingBatch && !unstoredEntries.isEmpty()) {
      KeyEntry entry = unstoredEntries.iterator().next();
      if (!hasLastedOneTick(entry)) {
        return;
      }
      if (runtime.store.isBatchFull()) {
        isAwaitingBatch = true;
        runtime.batchGate.awaitRoom(this::onBatchOpened);
      } else {
        unstoredEntries.remove(entry);
        storePause(entry, /* isOpen= */ true);
      }
    }
  }

  /** Returns a lower bound on the time since {@code startTickMs} in which a key was not paused. */
  long computeAgeMs(KeyEntry entry, long startTickMs) {
    long endTickMs = startTickMsByEntry.getOrDefault(entry, metadata.getPreciseTickClockMs());
    TtlPauseRow pause = entry.ttlPause;
    long pausedMs = Math.min(pause.getDurationMs(), pause.getEndTickMs() - startTickMs);
    return Math.max(0, endTickMs - startTickMs - Math.max(0, pausedMs));
  }

  private void onBatchOpened() {
    isAwaitingBatch = false;
    storeLongPauses();
  }

  private boolean hasLastedOneTick(KeyEntry entry) {
    long nowMs = metadata.getPreciseTickClockMs();
    return nowMs - startTickMsByEntry.getOrDefault(entry, nowMs) >= runtime.timing.tickMs();
  }

  private void storePause(KeyEntry entry, boolean isOpen) {
    long nowMs = metadata.getPreciseTickClockMs();
    long startTickMs = startTickMsByEntry.getOrDefault(entry, nowMs);
    startTickMsByEntry.put(entry, nowMs);
    // A purge or a deletion may have emptied the key.
    if (entry.messageCount > 0) {
      entry.ttlPause = addPause(entry.ttlPause, startTickMs, nowMs, isOpen);
      keys.markDirty(entry);
    }
  }
}
