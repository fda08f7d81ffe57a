package dev.tiller.queue.lease;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Catalog;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Separates the last attempts of messages whose leases expired, because one of them may have
 * crashed the worker that held them all. A worker that confirms isolation separates them itself.
 * Other consumers may be threads of one process, so they get one such lease per queue at a time:
 * the turn.
 */
public final class IsolatedAttempts {
  /** The last error of a key whose lease has expired. It is part of the stored format. */
  static final String EXPIRY_ERROR = "lease expired";

  private static final class Turn {
    final ArrayDeque<KeyEntry> waitingKeys = new ArrayDeque<>(1);
    @Nullable KeyEntry holder;
  }

  private final Catalog catalog;
  private final int maxWaitingKeys;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final CoalescingTimer timer;
  private final long retryIntervalMs;
  private final Map<QueueState, Turn> turns = new LinkedHashMap<>();

  IsolatedAttempts(ShardRuntime runtime, KeyTable keys, KeyEditor editor) {
    catalog = runtime.catalog;
    maxWaitingKeys = runtime.sizes.pageRows();
    retryIntervalMs = runtime.timing.tickMs();
    this.keys = keys;
    this.editor = editor;
    timer = runtime.createTimer(this::resumeWaitingKeys);
  }

  /** Returns whether the key's first message has one attempt left after an expiry. */
  public boolean isIsolated(KeyEntry entry) {
    if (entry.getFailedAttempts() == 0 || !entry.getLastError().equals(EXPIRY_ERROR)) {
      return false;
    }
    QueueDescriptor queue = catalog.findQueue(entry.queue.queueId);
    int maxAttempts = queue == null ? 0 : queue.getSettings().getMaxAttempts();
    return maxAttempts > 0 && entry.getFailedAttempts() >= maxAttempts - 1;
  }

  /**
   * Returns true if a suspended key must wait for the turn, and then resumes it later. Call it for
   * a consumer that does not confirm isolation.
   */
  public boolean deferGrant(KeyEntry entry) {
    Turn turn = isIsolated(entry) ? turns.get(entry.queue) : null;
    if (turn == null || turn.holder == null) {
      return false;
    }
    if (turn.waitingKeys.size() < maxWaitingKeys) {
      turn.waitingKeys.add(entry);
    } else {
      // Unlike a suspended key, a key in backoff can leave memory.
      editor.startBackoff(entry, requireNonNull(turn.holder.getLease()).getGrantedDurationMs());
      keys.resumeKey(entry);
    }
    return true;
  }

  /** Leaves the isolation of a new lease to its worker, whose first renewal confirms it. */
  public void awaitConfirmation(KeyEntry entry) {
    editor.setAwaitingStart(entry, true);
    releaseTurn(entry);
  }

  void onLeaseStarted(KeyEntry entry) {
    if (isIsolated(entry)) {
      Turn turn = turns.computeIfAbsent(entry.queue, unused -> new Turn());
      if (turn.holder == null) {
        turn.holder = entry;
      }
    }
  }

  void releaseTurn(KeyEntry entry) {
    Turn turn = turns.isEmpty() ? null : turns.get(entry.queue);
    if (turn != null && turn.holder == entry) {
      turn.holder = null;
      timer.scheduleWithin(0);
    }
  }

  private void resumeWaitingKeys() {
    for (Turn turn : turns.values()) {
      boolean successorFound = turn.holder != null;
      while (!successorFound && !turn.waitingKeys.isEmpty()) {
        KeyEntry entry = turn.waitingKeys.remove();
        successorFound = isIsolated(entry);
        keys.resumeKey(entry);
        // The successor does not take the turn if it is removed or has no consumer.
        timer.scheduleWithin(retryIntervalMs);
      }
    }
    turns.values().removeIf(turn -> turn.holder == null && turn.waitingKeys.isEmpty());
  }
}
