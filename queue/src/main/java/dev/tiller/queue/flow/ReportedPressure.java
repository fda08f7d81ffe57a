package dev.tiller.queue.flow;

import dev.tiller.transport.EventLoop;

/**
 * The highest pressure that other shards report for one queue. It decays, because a source that it
 * has slowed gets few new reports. Owned by the shard's loop.
 */
final class ReportedPressure {
  private static final double DECAY_PER_MS = 0.001;

  private final EventLoop loop;
  private double pressure;
  private long reportedAtMs;
  private int reportingShardId;

  ReportedPressure(EventLoop loop) {
    this.loop = loop;
  }

  double getPressure() {
    if (pressure == 0) {
      return 0;
    }
    double decayedPressure = pressure - DECAY_PER_MS * (loop.getMonotonicMs() - reportedAtMs);
    if (decayedPressure < Flow.MIN_PRESSURE) {
      pressure = 0;
      return 0;
    }
    return decayedPressure;
  }

  void recordPressure(int shardId, double newPressure) {
    if (shardId == reportingShardId || newPressure > getPressure()) {
      pressure = newPressure;
      reportingShardId = shardId;
      if (newPressure > 0) {
        reportedAtMs = loop.getMonotonicMs();
      }
    }
  }
}
