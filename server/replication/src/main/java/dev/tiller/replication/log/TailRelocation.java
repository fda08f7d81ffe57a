package dev.tiller.replication.log;

import dev.tiller.raft.Entry;
import dev.tiller.replication.rows.PayloadLocation;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies a log's unapplied entries to the end of the WAL, so that a shard without a leader does not
 * keep the WAL from being reused. Any append cancels it: recovery relies on a complete copy being
 * in log order. Owned by the shard's loop.
 */
final class TailRelocation {
  private final ShardLog log;
  private final long firstIndex;
  private final long lastIndex;
  private final int chunkBytes;
  private final List<PayloadLocation> newLocations = new ArrayList<>();
  private boolean isCancelled;

  TailRelocation(ShardLog log, long firstIndex, int chunkBytes) {
    this.log = log;
    this.firstIndex = firstIndex;
    this.lastIndex = log.getPositions().getLastIndex();
    this.chunkBytes = chunkBytes;
  }

  void copyNextChunk() {
    log.readEntries(getNextIndex(), lastIndex, chunkBytes, this::onEntriesRead);
  }

  void cancel() {
    isCancelled = true;
  }

  /** Moves the log's positions to the copies if all are durable, and returns whether it did. */
  boolean completeIfDurable(long durablePosition) {
    if (getNextIndex() <= lastIndex
        || newLocations.get(newLocations.size() - 1).recordPosition() >= durablePosition) {
      return false;
    }
    for (int offset = 0; offset < newLocations.size(); offset++) {
      log.getPositions().moveEntry(firstIndex + offset, newLocations.get(offset));
    }
    return true;
  }

  private void onEntriesRead(List<Entry> entries) {
    if (isCancelled) {
      return;
    }
    for (Entry entry : entries) {
      newLocations.add(log.appendRelocatedEntry(entry));
    }
    if (entries.isEmpty()) {
      log.cancelRelocation();
    } else if (getNextIndex() <= lastIndex) {
      copyNextChunk();
    }
  }

  private long getNextIndex() {
    return firstIndex + newLocations.size();
  }
}
