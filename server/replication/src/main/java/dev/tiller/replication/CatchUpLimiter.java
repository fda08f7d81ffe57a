package dev.tiller.replication;

import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftNode;
import dev.tiller.replication.store.DiskMonitor;

/**
 * Keeps a follower that has missed more log than fits from filling its disk, after which it could
 * not apply the deletions that follow. It instead ignores its leader for longer than the log of a
 * silent follower is retained. It then gets a snapshot, which holds only the rows that still exist.
 * New entries that do not fit are taken slowly, so that a checkpoint can free the WAL between them.
 * Owned by the shard's loop.
 */
final class CatchUpLimiter {
  /** A deferred follower of a draining shard lags by less than this, and is never limited. */
  private static final long MIN_LIMITED_BYTES = 128 << 10;

  /**
   * Applies after a tick's first request, which is taken at any size so that a drain never stops.
   */
  private static final long MAX_EXCESS_BYTES_PER_TICK = 16 << 10;

  private final RaftNode node;
  private final DiskMonitor disk;
  private final long silenceTicks;

  /** The size of the requests since the log last reached the leader's commit index. */
  private long receivedBytes;

  private long excessBytes;
  private int lastRequestBytes;
  private long remainingSilenceTicks;

  CatchUpLimiter(RaftNode node, DiskMonitor disk, ReplicationSettings settings) {
    this.node = node;
    this.disk = disk;
    silenceTicks =
        settings.disk().walRetentionMs() / settings.tickMs() + 2L * settings.raft().electionTicks();
  }

  /** Returns whether the node may handle {@code request}, and counts it if so. */
  boolean admitRequest(AppendRequest request) {
    if (request.commitIndex() <= node.getLastIndex()) {
      receivedBytes = 0;
      remainingSilenceTicks = 0;
    } else if (!request.entries().isEmpty() && remainingSilenceTicks == 0) {
      lastRequestBytes = request.getSizeBytes();
      receivedBytes += lastRequestBytes;
      if (receivedBytes >= MIN_LIMITED_BYTES && !disk.canStoreMissedEntries(lastRequestBytes)) {
        remainingSilenceTicks = silenceTicks;
      } else if (request.previousIndex() + request.entries().size() >= request.commitIndex()) {
        receivedBytes = 0;
      }
    }
    return remainingSilenceTicks == 0 && admitSize(request);
  }

  /** A leader learns of this disk only after it has sent a window, which can exceed the reserve. */
  private boolean admitSize(AppendRequest request) {
    if (request.entries().isEmpty() || disk.canStoreMissedEntries(request.getSizeBytes())) {
      return true;
    }
    boolean isFirst = excessBytes == 0;
    excessBytes += request.getSizeBytes();
    return isFirst || excessBytes <= MAX_EXCESS_BYTES_PER_TICK;
  }

  void onTick() {
    excessBytes = 0;
    if (remainingSilenceTicks > 0) {
      remainingSilenceTicks =
          disk.canStoreMissedEntries(lastRequestBytes) ? 0 : remainingSilenceTicks - 1;
    }
  }
}
