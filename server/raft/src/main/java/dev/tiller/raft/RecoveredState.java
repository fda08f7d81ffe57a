package dev.tiller.raft;

/**
 * Collects what one replica wrote to disk, keeping no payloads. A new instance describes a replica
 * that has written nothing. Everything replayed must be durable, and an instance may be passed to
 * one {@link RaftNode} only.
 */
public final class RecoveredState {
  private final LogMetadata logMetadata = new LogMetadata();
  private long term;
  private Tombstone tombstone = Tombstone.getDefaultInstance();

  /** Replays a {@link RaftHost#persistTerm} write, in any order. */
  public void replayTerm(long persistedTerm) {
    term = Math.max(term, persistedTerm);
  }

  /**
   * Replays a {@link RaftHost#persistEntry} write, in write order; the payload may be omitted.
   * Entries at or before the checkpoint are optional, and spare lagging followers a snapshot.
   */
  public void replayEntry(Entry entry) {
    long previousIndex = entry.index() - 1;
    if (logMetadata.containsEntry(previousIndex, entry.previousTerm())) {
      logMetadata.truncateAfter(previousIndex);
    } else {
      logMetadata.reset(previousIndex, entry.previousTerm());
    }
    logMetadata.appendEntry(entry);
    replayTerm(entry.term());
  }

  /** Returns whether the replayed log holds, or directly follows, the given entry. */
  public boolean containsEntry(long index, long entryTerm) {
    return logMetadata.containsEntry(index, entryTerm);
  }

  /** Replays the tombstone of the last deleted replica of the same group on this broker. */
  public void replayTombstone(Tombstone persistedTombstone) {
    tombstone = persistedTombstone;
    replayTerm(persistedTombstone.getTerm());
  }

  /**
   * Describes the state after the entry at {@code maxIndex}, or after the last one if that is
   * earlier. The instance must not be passed to a node afterwards.
   *
   * @param maxIndex at least the index of {@code checkpoint}
   */
  public SnapshotMetadata describeState(SnapshotMetadata checkpoint, long maxIndex) {
    logMetadata.alignWith(checkpoint);
    return logMetadata.describeSnapshot(Math.min(maxIndex, logMetadata.getLastIndex()));
  }

  LogMetadata getLogMetadata() {
    return logMetadata;
  }

  long getTerm() {
    return term;
  }

  Tombstone getTombstone() {
    return tombstone;
  }
}
