package dev.tiller.queue.delivery;

import dev.tiller.protocol.wire.WorkerGroup;
import dev.tiller.queue.collection.QueueMaps;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.MemoryPool;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the callers of receives, which have no subscription while they process messages. A
 * caller counts as a worker while it holds a lease, and for 10 s after its last receive or lease.
 */
final class PollingWorkers {
  private static final long RETENTION_MS = 10_000;
  private static final long SWEEP_INTERVAL_MS = 2000;
  private static final int POLLER_BYTES = 640;

  private record Caller(String host, String principal, boolean acceptsTimers) {}

  /** The receives of one caller from one queue. */
  static final class Poller {
    private int openCount;
    private long lastReceiveMs;
    private long lastActiveMs;

    /** The ID of the last receive that ended with leases. */
    private long leasingWorkerId;
  }

  private final EventLoop loop;
  private final LeaseTable leases;
  private final MemoryPool pool;
  private final MemoryPool.Account memory;
  private final CoalescingTimer sweepTimer;
  private final Int2ObjectMap<Map<Caller, Poller>> pollersByQueue = QueueMaps.createMap();

  PollingWorkers(ShardRuntime runtime, LeaseTable leases) {
    this.leases = leases;
    loop = runtime.loop;
    pool = runtime.subscriptionPool;
    memory = pool.openAccount();
    runtime.addStopAction(memory::releaseAll);
    sweepTimer = runtime.createTimer(this::removeIdlePollers);
  }

  /** Records the start of a receive. Returns null if subscriptions may need the memory. */
  @Nullable Poller startReceive(int queueId, String host, String principal, boolean acceptsTimers) {
    Caller caller = new Caller(host, principal, acceptsTimers);
    Poller poller = getPollers(queueId).get(caller);
    if (poller == null) {
      if (pool.isHalfFull() || !memory.tryReserve(POLLER_BYTES)) {
        return null;
      }
      poller = new Poller();
      pollersByQueue.computeIfAbsent(queueId, unused -> new LinkedHashMap<>()).put(caller, poller);
      sweepTimer.scheduleWithin(SWEEP_INTERVAL_MS);
    }
    poller.openCount++;
    return poller;
  }

  void endReceive(Poller poller, long workerId) {
    poller.openCount--;
    poller.lastReceiveMs = loop.getMonotonicMs();
    poller.lastActiveMs = poller.lastReceiveMs;
    if (leases.hasLeases(workerId)) {
      poller.leasingWorkerId = workerId;
    }
  }

  /** Returns whether one of the queue's callers accepts timers. */
  boolean hasTimerWorker(int queueId) {
    return getPollers(queueId).keySet().stream().anyMatch(Caller::acceptsTimers);
  }

  /** Describes the callers that have no open receive. */
  Stream<WorkerGroup> streamAbsentWorkers(int queueId) {
    return getPollers(queueId).entrySet().stream()
        .filter(entry -> entry.getValue().openCount == 0)
        .map(
            entry ->
                WorkerGroup.newBuilder()
                    .setHost(entry.getKey().host())
                    .setPrincipal(entry.getKey().principal())
                    .setPolling(true)
                    .setWorkerCount(1)
                    .setIdleMs(loop.getMonotonicMs() - entry.getValue().lastReceiveMs)
                    .build());
  }

  private Map<Caller, Poller> getPollers(int queueId) {
    return pollersByQueue.getOrDefault(queueId, Map.of());
  }

  private void removeIdlePollers() {
    pollersByQueue.values().forEach(pollers -> pollers.values().removeIf(this::releaseIfIdle));
    pollersByQueue.values().removeIf(Map::isEmpty);
    if (!pollersByQueue.isEmpty()) {
      sweepTimer.scheduleWithin(SWEEP_INTERVAL_MS);
    }
  }

  private boolean releaseIfIdle(Poller poller) {
    if (poller.openCount > 0 || leases.hasLeases(poller.leasingWorkerId)) {
      poller.lastActiveMs = loop.getMonotonicMs();
    }
    boolean idle = loop.getMonotonicMs() - poller.lastActiveMs >= RETENTION_MS;
    if (idle) {
      memory.releaseBytes(POLLER_BYTES);
    }
    return idle;
  }
}
