package dev.tiller.replication.log;

import dev.tiller.raft.Entry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
  private final LongArrayList newPositions = new LongArrayList();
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
    if (getNextIndex() <= lastIndex || newPositions.topLong() >= durablePosition) {
      return false;
    }
    for (int offset = 0; offset < newPositions.size(); offset++) {
      log.getPositions().movePosition(firstIndex + offset, newPositions.getLong(offset));
    }
    return true;
  }

  private void onEntriesRead(List<Entry> entries) {
    if (isCancelled) {
      return;
    }
    for (Entry entry : entries) {
      newPositions.add(log.appendRelocatedEntry(entry));
    }
    if (entries.isEmpty()) {
      log.cancelRelocation();
    } else if (getNextIndex() <= lastIndex) {
      copyNextChunk();
    }
  }

  private long getNextIndex() {
    return firstIndex + newPositions.size();
  }
}
