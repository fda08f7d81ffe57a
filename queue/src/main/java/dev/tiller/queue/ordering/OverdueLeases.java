package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.objects.Reference2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Defers recording the expiry of leases whose queue has enough ready keys without them. Such a key
 * would only leave memory, and its late commit would read it back. No answer changes, because each
 * use of a lease checks its deadline. See journal/mass-expiry.md.
 */
final class OverdueLeases {
  /** One page of expiries is recorded per interval even if no queue needs them. */
  private static final long INTERVAL_MS = 100;

  private final ShardRuntime runtime;
  private final Consumer<KeyEntry> expiryHandler;
  private final CoalescingTimer timer;

  /** In the order of their turns. The lease of an entry may have ended since it was added. */
  private final Reference2ObjectLinkedOpenHashMap<QueueState, ArrayDeque<KeyEntry>> entriesByQueue =
      new Reference2ObjectLinkedOpenHashMap<>(0);

  OverdueLeases(ShardRuntime runtime, Consumer<KeyEntry> expiryHandler) {
    this.runtime = runtime;
    this.expiryHandler = expiryHandler;
    timer = runtime.createTimer(this::expirePage);
  }

  /** Defers the expiry of a key whose timer has fired, at most once per lease, or returns false. */
  boolean tryDeferExpiry(KeyEntry entry) {
    Lease lease = entry.lease;
    if (lease == null || lease.expiryDeferred || needsExpiries(entry.queue)) {
      return false;
    }
    lease.expiryDeferred = true;
    entriesByQueue.computeIfAbsent(entry.queue, unused -> new ArrayDeque<>()).add(entry);
    timer.scheduleWithin(INTERVAL_MS);
    return true;
  }

  void onReadyKeyTaken(QueueState queue) {
    if (!entriesByQueue.isEmpty() && entriesByQueue.containsKey(queue) && needsExpiries(queue)) {
      timer.scheduleWithin(0);
    }
  }

  private boolean needsExpiries(QueueState queue) {
    return queue.readyKeys.size() <= runtime.sizes.pageRows() / 2
        || runtime.pinnedMemory.isExhausted();
  }

  private void expirePage() {
    List<QueueState> queues = List.copyOf(entriesByQueue.keySet());
    if (queues.isEmpty()) {
      return;
    }
    QueueState queue =
        queues.stream().filter(this::needsExpiries).findFirst().orElse(queues.get(0));
    timer.scheduleWithin(needsExpiries(queue) ? 1 : INTERVAL_MS);
    ArrayDeque<KeyEntry> entries = entriesByQueue.getAndMoveToLast(queue);
    int expiredCount = 0;
    while (!entries.isEmpty() && expiredCount < runtime.sizes.pageRows()) {
      KeyEntry entry = entries.remove();
      if (entry.lease != null) {
        expiryHandler.accept(entry);
        expiredCount++;
      }
    }
    if (entries.isEmpty()) {
      entriesByQueue.remove(queue);
    }
  }
}
