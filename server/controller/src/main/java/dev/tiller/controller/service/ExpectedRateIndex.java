package dev.tiller.controller.service;

import dev.tiller.controller.planner.ExpectedRates;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.transport.EventLoop;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the expected rates that were declared within the last hour. It publishes changes only
 * once their sum is steady, so that creating many queues causes one placement, not one for each
 * part of the catalog. Owned by the shard's loop.
 */
final class ExpectedRateIndex {
  private static final long VALIDITY_MS = 60 * 60 * 1000;

  /** The sum is steady if it changed by less than this fraction in a load window. */
  private static final double STEADY_FRACTION = 0.01;

  /** Changes are published after this long even if the sum is not steady. */
  private static final long MAX_PUBLICATION_DELAY_MS = 60_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final int loadWindowMs;
  private final SortedMap<Integer, QueueRecord> queuesById = new TreeMap<>();
  private ExpectedRates publishedRates = ExpectedRates.NONE;
  private long totalRate;
  private long steadyRate;
  private long steadySinceMs;
  private long unpublishedSinceMs = NEVER;
  private long nextExpiryMs = NEVER;

  ExpectedRateIndex(EventLoop loop, int loadWindowMs) {
    this.loop = loop;
    this.loadWindowMs = loadWindowMs;
  }

  void addQueue(QueueRecord queue) {
    if (queue.getExpectedSendsPerS() > 0 && getExpiryMs(queue) > loop.getWallClockMs()) {
      queuesById.put(queue.getQueue().getQueueId(), queue);
      recordChange(queue.getExpectedSendsPerS());
    }
  }

  void removeQueue(QueueRecord queue) {
    if (queuesById.remove(queue.getQueue().getQueueId()) != null) {
      recordChange(-queue.getExpectedSendsPerS());
    }
  }

  /** Returns the published rates, after publishing changes that are due. */
  ExpectedRates pollRates() {
    long wallClockMs = loop.getWallClockMs();
    if (wallClockMs >= nextExpiryMs) {
      nextExpiryMs = NEVER;
      recordChange(0);
      queuesById.values().stream()
          .filter(queue -> getExpiryMs(queue) <= wallClockMs + MAX_PUBLICATION_DELAY_MS)
          .toList()
          .forEach(this::removeQueue);
    }
    long nowMs = loop.getMonotonicMs();
    if (Math.max(unpublishedSinceMs, steadySinceMs) <= nowMs - loadWindowMs
        || unpublishedSinceMs <= nowMs - MAX_PUBLICATION_DELAY_MS) {
      publishRates();
    }
    return publishedRates;
  }

  private void recordChange(int rateDelta) {
    long nowMs = loop.getMonotonicMs();
    unpublishedSinceMs = Math.min(unpublishedSinceMs, nowMs);
    totalRate += rateDelta;
    if (Math.abs(totalRate - steadyRate) > STEADY_FRACTION * totalRate) {
      steadyRate = totalRate;
      steadySinceMs = nowMs;
    }
  }

  private void publishRates() {
    SortedMap<Integer, Integer> rates = new TreeMap<>();
    nextExpiryMs = NEVER;
    for (QueueRecord queue : queuesById.values()) {
      rates.put(queue.getQueue().getQueueId(), queue.getExpectedSendsPerS());
      nextExpiryMs = Math.min(nextExpiryMs, getExpiryMs(queue));
    }
    publishedRates = new ExpectedRates(rates);
    unpublishedSinceMs = NEVER;
  }

  private static long getExpiryMs(QueueRecord queue) {
    return queue.getExpectedRateSetAtMs() + VALIDITY_MS;
  }
}
