package dev.tiller.replication;

import dev.tiller.raft.Membership;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The drain rates that peers with a full disk have recently reported to one loop, which owns this
 * object. A rate of 0 means no limit.
 */
final class DrainLimits {
  private record Report(long bytesPerMs, long expiryTick) {}

  private final int timeoutTicks;
  private final Int2ObjectMap<Report> reportsByPeer = new Int2ObjectOpenHashMap<>(0);
  private long tickCount;

  DrainLimits(int timeoutTicks) {
    this.timeoutTicks = timeoutTicks;
  }

  static long selectLowerLimit(long firstBytesPerMs, long secondBytesPerMs) {
    long lowerBytesPerMs = Math.min(firstBytesPerMs, secondBytesPerMs);
    return lowerBytesPerMs > 0 ? lowerBytesPerMs : Math.max(firstBytesPerMs, secondBytesPerMs);
  }

  void onTick() {
    tickCount++;
    reportsByPeer.values().removeIf(report -> report.expiryTick() <= tickCount);
  }

  void onReport(int peerId, long bytesPerMs) {
    if (bytesPerMs > 0) {
      reportsByPeer.put(peerId, new Report(bytesPerMs, tickCount + timeoutTicks));
    }
  }

  /** Returns the lowest limit of the voters of {@code membership}. */
  long getLowestLimit(Membership membership) {
    long bytesPerMs = 0;
    for (int index = 0; index < membership.getVotersCount(); index++) {
      Report report = reportsByPeer.get(membership.getVoters(index));
      if (report != null) {
        bytesPerMs = selectLowerLimit(bytesPerMs, report.bytesPerMs());
      }
    }
    return bytesPerMs;
  }
}
