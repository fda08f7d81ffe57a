package dev.tiller.broker.request;

import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.LeaderChanges;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The recent leader changes that this broker has made or learned of, numbered for the callers that
 * watch them. Thread-safe.
 */
public final class LeaderChangeLog {
  /** A caller that needed an older change has reached its own timeout. */
  private static final int RETENTION_MS = 2000;

  private static final int MAX_RESPONSE_CHANGES = 1024;

  private record Item(long sequence, long timeMs, LeaderChange change) {}

  private final LongSupplier clockMs;
  private final List<Consumer<LeaderChange>> listeners = new CopyOnWriteArrayList<>();
  private final Map<Integer, Long> termsByShard = new HashMap<>();
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private long lastSequence;

  public LeaderChangeLog(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Runs {@code listener} on {@code loop} after each new change. */
  public void addListener(EventLoop loop, Consumer<LeaderChange> listener) {
    listeners.add(change -> loop.execute(() -> listener.accept(change)));
  }

  /** Ignores a change unless its term is the shard's highest. */
  public synchronized void addChange(LeaderChange change) {
    if (change.getTerm() > termsByShard.getOrDefault(change.getShardId(), 0L)) {
      termsByShard.put(change.getShardId(), change.getTerm());
      removeExpiredItems();
      items.add(new Item(++lastSequence, clockMs.getAsLong(), change));
      listeners.forEach(listener -> listener.accept(change));
    }
  }

  synchronized LeaderChanges listChanges(long afterSequence) {
    removeExpiredItems();
    LeaderChanges.Builder changes = LeaderChanges.newBuilder().setLastSequence(afterSequence);
    items.stream()
        .dropWhile(item -> item.sequence() <= afterSequence)
        .limit(MAX_RESPONSE_CHANGES)
        .forEach(item -> changes.addChanges(item.change()).setLastSequence(item.sequence()));
    return changes.build();
  }

  private void removeExpiredItems() {
    long minTimeMs = clockMs.getAsLong() - RETENTION_MS;
    while (!items.isEmpty() && items.getFirst().timeMs() < minTimeMs) {
      items.removeFirst();
    }
  }
}
