package dev.tiller.replication;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Times the silence of each peer across all shards, so that neither an election nor a split delays
 * a demotion. A peer that refuses connections has probably exited, and would return unverified, so
 * it is absent after half of the delay. See {@code journal/voter-demotion.md}. Thread-safe.
 */
final class AbsentPeers {
  private final Map<Integer, Long> deadlinesMsByPeer = new ConcurrentHashMap<>();
  private final LongSupplier monotonicMs;
  private final long delayMs;

  AbsentPeers(ReplicationSettings settings, LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    delayMs = (long) settings.raft().demotionTicks() * settings.tickMs();
  }

  void recordFrame(int brokerId) {
    if (!deadlinesMsByPeer.isEmpty()) {
      deadlinesMsByPeer.remove(brokerId);
    }
  }

  void recordSuspicion(int brokerId) {
    deadlinesMsByPeer.merge(brokerId, monotonicMs.getAsLong() + delayMs, Math::min);
  }

  void recordRefusal(int brokerId) {
    deadlinesMsByPeer.merge(brokerId, monotonicMs.getAsLong() + delayMs / 2, Math::min);
  }

  boolean isAbsent(int brokerId) {
    return monotonicMs.getAsLong() >= deadlinesMsByPeer.getOrDefault(brokerId, Long.MAX_VALUE);
  }
}
