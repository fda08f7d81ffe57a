package dev.tiller.replication;

import com.google.common.collect.Comparators;
import dev.tiller.raft.Membership;
import dev.tiller.shard.DiskReserve;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The drain rates and reserves that peers with a full disk have recently reported to one loop,
 * which owns this object. A rate of 0 means no limit.
 */
final class DrainLimits {
  private record Report(long bytesPerMs, DiskReserve reserve, long expiryTick) {}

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

  /** Returns whether the peer has reached a lower level of free space than was known. */
  boolean recordReport(int peerId, long bytesPerMs, DiskReserve reserve) {
    if (bytesPerMs <= 0) {
      return false;
    }
    Report previous =
        reportsByPeer.put(peerId, new Report(bytesPerMs, reserve, tickCount + timeoutTicks));
    return previous == null || reserve.compareTo(previous.reserve()) > 0;
  }

  /** Returns the reserve of the voter of {@code membership} that has the least. */
  DiskReserve getLeastReserve(Membership membership) {
    DiskReserve reserve = DiskReserve.SUFFICIENT;
    for (int voterId : membership.getVotersList()) {
      Report report = reportsByPeer.get(voterId);
      if (report != null) {
        reserve = Comparators.max(reserve, report.reserve());
      }
    }
    return reserve;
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
