package dev.tiller.queue.flow;

import dev.tiller.transport.EventLoop;

/**
 * The mean pressure at the destinations of recent messages. It also decays with time, because a
 * source that it has slowed gets few new samples. Owned by the shard's loop.
 */
final class MeanPressure {
  private static final double SAMPLE_WEIGHT = 1.0 / 64;
  private static final double DECAY_PER_MS = 0.00025;

  private final EventLoop loop;
  private double pressure;
  private long sampledAtMs;

  MeanPressure(EventLoop loop) {
    this.loop = loop;
  }

  double getPressure() {
    if (pressure > 0) {
      long nowMs = loop.getMonotonicMs();
      pressure = Math.max(0, pressure - DECAY_PER_MS * (nowMs - sampledAtMs));
      sampledAtMs = nowMs;
    }
    return pressure;
  }

  void recordSample(double sample) {
    if (getPressure() == 0 && sample > 0) {
      sampledAtMs = loop.getMonotonicMs();
    }
    pressure += SAMPLE_WEIGHT * (sample - pressure);
  }
}
