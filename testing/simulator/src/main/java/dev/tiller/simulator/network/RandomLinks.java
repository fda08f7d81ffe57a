package dev.tiller.simulator.network;

import dev.tiller.simulator.runtime.Scheduler;

/** Independent random delays, and buffers so small that back-pressure is common. */
final class RandomLinks implements LinkModel {
  private final Scheduler scheduler;
  private final long maxLatencyNanos;

  RandomLinks(Scheduler scheduler) {
    this.scheduler = scheduler;
    maxLatencyNanos = scheduler.drawValue(200_000, 2_000_000, 8_000_000);
  }

  @Override
  public long drawLatencyNanos(String sourceHost, String targetHost) {
    return scheduler.getRandom().nextLong(maxLatencyNanos);
  }

  @Override
  public int drawBufferBytes() {
    return scheduler.drawValue(2000, 1 << 20);
  }

  @Override
  public long getMaxReadBytes() {
    return Long.MAX_VALUE;
  }
}
