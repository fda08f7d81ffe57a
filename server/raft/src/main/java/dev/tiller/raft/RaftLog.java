package dev.tiller.raft;

import java.util.List;
import java.util.function.Consumer;

/**
 * A replica's persistent state, the term and the entries: writes it through the host and tracks
 * what is durable, committed and still in memory. Every unflushed entry is in memory.
 */
final class RaftLog {
  /** Election timeouts without a completed flush or read after which the disk counts as stalled. */
  private static final int STALL_TIMEOUT_COUNT = 2;

  private final RaftSettings settings;
  private final RaftHost host;
  private final LogMetadata metadata;
  private final LogPosition tombstonePosition;
  private final EntryCache cache;
  private long currentTerm;
  private long commitIndex;
  private long durableIndex;
  private long lastWriteSequence;
  private long termWriteSequence;
  private long flushedWriteSequence;
  private long flushWaitTicks;
  private long tickCount;
  private long lastReadTicks;
  private long appendedBytes;

  RaftLog(
      RaftSettings settings, RaftHost host, SnapshotMetadata checkpoint, RecoveredState recovered) {
    if (checkpoint.getMembership().getVotersCount() > 0) {
      // Index 0 would match the log of a replica without state, which needs a snapshot instead.
      Invariants.checkOrder("minimum index", 1, "checkpoint index", checkpoint.getIndex());
      Invariants.checkOrder("minimum term", 1, "checkpoint term", checkpoint.getTerm());
    }
    this.settings = settings;
    this.host = host;
    metadata = recovered.getLogMetadata();
    metadata.alignWith(checkpoint);
    tombstonePosition = LogPosition.of(recovered.getTombstone());
    currentTerm = Math.max(recovered.getTerm(), checkpoint.getTerm());
    commitIndex = checkpoint.getIndex();
    durableIndex = metadata.getLastIndex();
    cache = new EntryCache(durableIndex + 1);
  }

  LogMetadata getMetadata() {
    return metadata;
  }

  long getCurrentTerm() {
    return currentTerm;
  }

  long getBaseIndex() {
    return metadata.getBaseIndex();
  }

  long getLastIndex() {
    return metadata.getLastIndex();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  long getCachedBytes() {
    return cache.getSizeBytes();
  }

  Membership getMembership() {
    return metadata.getMembership(getLastIndex());
  }

  LogPosition getLastPosition() {
    return new LogPosition(metadata.getLastTerm(), getLastIndex());
  }

  /** Returns the last entry that this replica, or a deleted predecessor, can have acknowledged. */
  LogPosition getAcknowledgedPosition() {
    return isBehindTombstone() ? tombstonePosition : getLastPosition();
  }

  boolean isBehindTombstone() {
    return getLastPosition().isBefore(tombstonePosition);
  }

  Tombstone createTombstone() {
    LogPosition position = getAcknowledgedPosition();
    return Tombstone.newBuilder()
        .setTerm(currentTerm)
        .setLastIndex(position.index())
        .setLastTerm(position.term())
        .build();
  }

  boolean isTermDurable() {
    return termWriteSequence <= flushedWriteSequence;
  }

  boolean isDiskStalled() {
    return flushWaitTicks >= (long) STALL_TIMEOUT_COUNT * settings.electionTicks();
  }

  long getTickCount() {
    return tickCount;
  }

  /**
   * Returns whether a read from {@code startTick} counts as stalled. It may take twice as long as
   * the previous one, or leaders with equally slow disks would replace each other without end.
   */
  boolean isReadOverdue(long startTick) {
    return tickCount - startTick
        >= Math.max((long) STALL_TIMEOUT_COUNT * settings.electionTicks(), 2 * lastReadTicks);
  }

  void advanceTerm(long term) {
    Invariants.checkOrder("next term", currentTerm + 1, "new term", term);
    currentTerm = term;
    termWriteSequence = ++lastWriteSequence;
    host.persistTerm(term, termWriteSequence);
  }

  /** Returns a no-op of the current term that follows the last entry. */
  Entry createNextEntry() {
    return new Entry(getLastIndex() + 1, currentTerm, metadata.getLastTerm());
  }

  /** Returns a barrier entry for a process, which is a no-op if the last one names it too. */
  Entry createBarrierEntry(int replicaId, ProcessClaim claim, long termStartIndex) {
    Entry entry = createNextEntry();
    Barrier last = metadata.getLastBarrier(replicaId);
    if (last.getIndex() > 0 && last.getProcessId() == claim.processId()) {
      return entry;
    }
    return entry.withBarrier(
        Barrier.newBuilder()
            .setReplicaId(replicaId)
            .setProcessId(claim.processId())
            .setIndex(entry.index())
            .setTerm(entry.term())
            .setPreviousIndex(last.getIndex())
            .setPreviousTerm(last.getTerm())
            .setTermStartIndex(termStartIndex)
            .addAllPredecessors(Barriers.listPredecessorsOfNext(last))
            .build());
  }

  /** Returns whether the sender claims a verification that a barrier entry has superseded. */
  boolean isSuperseded(RaftMessage message) {
    return message.verification() == Verification.VERIFIED
        && message.claim().isSupersededBy(metadata.getLastBarrier(message.senderId()));
  }

  /** Appends {@code entry}, replacing any uncommitted entries at and after its index. */
  void appendEntry(Entry entry) {
    long previousIndex = entry.index() - 1;
    Invariants.checkOrder("commit index", commitIndex, "previous index", previousIndex);
    if (previousIndex < getLastIndex()) {
      metadata.truncateAfter(previousIndex);
      cache.truncateAfter(previousIndex);
      durableIndex = Math.min(durableIndex, previousIndex);
    }
    metadata.appendEntry(entry);
    lastWriteSequence++;
    appendedBytes += entry.getSizeBytes();
    cache.addLast(entry, lastWriteSequence);
    host.persistEntry(entry, lastWriteSequence);
  }

  void advanceCommitIndex(long index) {
    Invariants.checkOrder("commit index", index, "last index", getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  /** A leader appends a membership only once the previous one is committed. */
  void commitPreviousMembership() {
    advanceCommitIndex(metadata.getMembership(getMembership().getIndex() - 1).getIndex());
  }

  void releaseEntries() {
    while (cache.getFirstIndex() <= getLastIndex()) {
      cache.removeFirst();
    }
  }

  void onTick() {
    tickCount++;
    cache.unpinOldEntries();
    if (flushedWriteSequence < lastWriteSequence) {
      flushWaitTicks++;
    }
  }

  void onFlushed(long writeSequence) {
    Invariants.checkOrder("flushed sequence", writeSequence, "last sequence", lastWriteSequence);
    if (writeSequence > flushedWriteSequence) {
      flushedWriteSequence = writeSequence;
      flushWaitTicks = 0;
    }
    while (durableIndex < getLastIndex()
        && cache.getWriteSequence(durableIndex + 1) <= flushedWriteSequence) {
      durableIndex++;
    }
  }

  boolean isCached(long index) {
    return index >= cache.getFirstIndex();
  }

  Entry getCachedEntry(long index) {
    return cache.getEntry(index);
  }

  /** Reads evicted entries from {@code firstIndex}. An empty result asks for a later retry. */
  void readEntries(long firstIndex, long maxIndex, int maxBytes, Consumer<List<Entry>> callback) {
    long startTick = tickCount;
    host.readEntries(
        firstIndex,
        Math.min(maxIndex, cache.getFirstIndex() - 1),
        maxBytes,
        entries -> {
          lastReadTicks = tickCount - startTick;
          callback.accept(containsEntries(firstIndex, entries) ? entries : List.of());
        });
  }

  /** Evicts flushed entries up to {@code unneededIndex}, and more while over the byte limit. */
  void evictEntries(long unneededIndex) {
    while (cache.getFirstIndex() <= durableIndex
        && (cache.getFirstIndex() <= unneededIndex
            || cache.getSizeBytes() > settings.maxCachedBytes())) {
      cache.removeFirst();
    }
  }

  /** Forgets the entries up to {@code index}, which a durable checkpoint covers. */
  void compactTo(long index) {
    if (index > getBaseIndex()) {
      metadata.compactTo(index);
      durableIndex = Math.max(durableIndex, index);
      evictEntries(index);
    }
  }

  /** The log may have been compacted or truncated while {@code entries} were being read. */
  private boolean containsEntries(long firstIndex, List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.index() != firstIndex + i) {
        throw new IllegalStateException(
            "read returned entry " + entry.index() + " instead of " + (firstIndex + i));
      }
      if (!metadata.containsEntry(entry.index(), entry.term())) {
        return false;
      }
    }
    return firstIndex > getBaseIndex();
  }
}
