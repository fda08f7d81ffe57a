package dev.tiller.replication.recovery;

import dev.tiller.raft.Barriers;
import dev.tiller.raft.Entry;
import dev.tiller.raft.RecoveredState;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.replication.log.EntryRecords;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.rows.BufferStack;
import dev.tiller.replication.rows.CommittedEntryBuffer;
import dev.tiller.replication.rows.PayloadLocation;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.storage.CorruptionException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one shard from its checkpoint and its WAL records.
 *
 * <p>Entries that had been applied before the restart are applied again as they stream past, so the
 * WAL is read once and the write buffers grow no larger than they were. The replica reads the
 * remaining entries back once a leader has committed them.
 *
 * <p>If a record is damaged, the log ends before it, as on a disk that was rolled back. Later
 * entries count only once they continue that log. Used by the recovering thread, and then by the
 * shard's loop.
 */
public final class RecoveredShard {
  /** An entry waits for the deletion of its rows within this much WAL, and this much memory. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  private final int shardId;
  private final BufferStack buffers;
  private final CommittedEntryBuffer committedEntries;
  private final RecoveredState raftState = new RecoveredState();
  private final EntryPositions positions = new EntryPositions();
  private final ArrayDeque<Entry> unappliedEntries = new ArrayDeque<>();
  private HardState hardState = HardState.getDefaultInstance();
  private @Nullable ShardCheckpoint checkpoint;
  private SnapshotMetadata.Builder applied = SnapshotMetadata.newBuilder();
  private long unappliedBytes;
  private long lastRecordedAppliedIndex;
  private boolean isApplying = true;
  private @Nullable KeyRange skippedRange;
  private boolean hasEmptyMarker;
  private boolean mayHaveGap;

  /** A record was lost, and no later entry has shown that the log is complete without it. */
  private boolean hasLostRecord;

  /** The last entry that lacked its predecessor. Relocated copies may yet restore both. */
  private @Nullable Entry skippedEntry;

  /** The damaged records that name this shard, but did not fit its log at their positions. */
  private final List<DamagedRecord> unclaimedRecords = new ArrayList<>();

  /** The unclaimed records of all shards since this shard's last append. */
  private final List<DamagedRecord> possibleLosses = new ArrayList<>();

  RecoveredShard(int shardId, BufferMemory memory) {
    this.shardId = shardId;
    this.buffers = new BufferStack(memory);
    committedEntries = new CommittedEntryBuffer(buffers, memory);
  }

  public int getShardId() {
    return shardId;
  }

  public HardState getHardState() {
    return hardState;
  }

  /** Returns the stored checkpoint, or null if this broker holds no rows of the shard. */
  public @Nullable ShardCheckpoint getCheckpoint() {
    return checkpoint;
  }

  /** Describes the state that the checkpoint and {@link #getBuffers} hold together. */
  public SnapshotMetadata getApplied() {
    return applied.build();
  }

  public BufferStack getBuffers() {
    return buffers;
  }

  public RecoveredState getRaftState() {
    return raftState;
  }

  public EntryPositions getPositions() {
    return positions;
  }

  /** Returns the value of the shard's {@code SKIPPED_SPLIT} record, or null if it has none. */
  public @Nullable KeyRange getSkippedRange() {
    return skippedRange;
  }

  /** Returns whether the replica got its rows while it was empty, and is still unverified. */
  public boolean isMarkedEmpty() {
    // A snapshot offer can overtake the news that the split was skipped, which then prevails.
    return hasEmptyMarker && skippedRange == null;
  }

  /** Returns the highest applied index that a replayed record names. */
  long getLastRecordedAppliedIndex() {
    return lastRecordedAppliedIndex;
  }

  void setHardState(HardState hardState) {
    this.hardState = hardState;
    // The damaged record may have been released before the entries that followed it.
    mayHaveGap = hardState.getLostRecords();
  }

  void setCheckpoint(ShardCheckpoint checkpoint) {
    this.checkpoint = checkpoint;
    applied = checkpoint.getApplied().toBuilder();
  }

  void markSkippedSplit(RouteRange range) {
    skippedRange = Records.toKeyRange(range);
  }

  void markEmpty() {
    hasEmptyMarker = true;
  }

  long getUnappliedBytes() {
    return unappliedBytes;
  }

  /** {@code payloadOffset} is that of an entry's payload in the record. */
  void replayRecord(long position, int payloadOffset, WalRecord record) {
    switch (record.getBodyCase()) {
      case TERM -> {
        long term = Math.max(hardState.getTerm(), record.getTerm());
        hardState = hardState.toBuilder().setTerm(term).build();
      }
      case ENTRY, RELOCATED_ENTRY -> {
        if (record.getGeneration() >= hardState.getGeneration()) {
          replayEntry(position, payloadOffset, record);
        }
      }
      case BODY_NOT_SET ->
          throw new CorruptionException("unknown WAL record type at position " + position);
    }
  }

  /** Leaves all further entries to be read back from the WAL. */
  void stopApplying() {
    isApplying = false;
    committedEntries.applyEntries();
    committedEntries.discardEntries();
    unappliedEntries.clear();
    unappliedBytes = 0;
  }

  /** Records that the WAL is damaged at the current position, whichever shard that affects. */
  void onWalDamaged() {
    mayHaveGap = true;
  }

  /** Records that a record of this shard may be missing at the current position. */
  void onRecordLost() {
    hasLostRecord |= checkpoint != null;
  }

  /**
   * Returns whether a record that fails its checksum fits this shard, and if so records its loss.
   */
  boolean claimDamagedRecord(WalRecord record) {
    Entry entry = EntryRecords.getEntry(record);
    if (entry.index() > 0 && (checkpoint == null || entry.index() <= applied.getIndex())) {
      return true;
    }
    boolean isClaimed =
        record.hasTerm() || (entry.index() > 0 && (isLogIncomplete() || continuesLog(entry)));
    if (isClaimed) {
      onRecordLost();
    }
    return isClaimed;
  }

  /** Records the loss of an unclaimed record that names this shard, and may fit it later. */
  DamagedRecord deferClaim(WalRecord record) {
    onRecordLost();
    DamagedRecord damaged = new DamagedRecord(EntryRecords.getEntry(record));
    unclaimedRecords.add(damaged);
    return damaged;
  }

  /** Like {@link #onRecordLost}, unless {@code record} is attributed by the end of the replay. */
  void addPossibleLoss(DamagedRecord record) {
    possibleLosses.add(record);
  }

  void finishReplay() {
    stopApplying();
    if (!possibleLosses.stream().allMatch(DamagedRecord::isAttributed)) {
      onRecordLost();
    }
    boolean hasGap = positions.hasGapAfter(applied.getIndex());
    if (isLogIncomplete() || (hasGap && mayHaveGap)) {
      hardState = hardState.toBuilder().setLostRecords(true).build();
    } else if (hasGap) {
      throw new CorruptionException(
          "the WAL lacks the entries of shard " + shardId + " after index " + applied.getIndex());
    }
  }

  private boolean isLogIncomplete() {
    return hasLostRecord
        || (skippedEntry != null
            && !raftState.containsEntry(skippedEntry.index(), skippedEntry.term()));
  }

  private void replayEntry(long position, int payloadOffset, WalRecord record) {
    if (checkpoint == null || record.getGeneration() > hardState.getGeneration()) {
      throw new CorruptionException(
          "the checkpoint of shard " + shardId + " is older than WAL position " + position);
    }
    Entry entry = EntryRecords.getEntry(record);
    long index = entry.index();
    if (record.hasRelocatedEntry()
        && (index <= applied.getIndex()
            || (positions.containsEntry(index) && raftState.containsEntry(index, entry.term())))) {
      // Replaying the copy would truncate later entries, which an interrupted relocation lacks.
      return;
    }
    if (mayHaveGap && !continuesLog(entry)) {
      raftState.replayTerm(entry.term());
      if (index > applied.getIndex()
          && (record.hasEntry() || skippedEntry == null || index > skippedEntry.index())) {
        skippedEntry = new Entry(index, entry.term(), entry.previousTerm());
      }
      return;
    }
    if (record.hasEntry()) {
      // An append replaces all later entries, so the log is now exactly what it was then.
      hasLostRecord = false;
      skippedEntry = null;
      possibleLosses.clear();
      unclaimedRecords.clear();
    } else {
      unclaimedRecords.forEach(damaged -> damaged.onEntryRestored(entry));
    }
    raftState.replayEntry(entry);
    lastRecordedAppliedIndex = Math.max(lastRecordedAppliedIndex, record.getAppliedIndex());
    positions.addEntry(index, new PayloadLocation(position, payloadOffset), entry.getSizeBytes());
    while (!unappliedEntries.isEmpty() && unappliedEntries.getLast().index() >= index) {
      unappliedBytes -= unappliedEntries.removeLast().getSizeBytes();
    }
    if (isApplying && index > applied.getIndex()) {
      unappliedEntries.add(entry);
      unappliedBytes += entry.getSizeBytes();
      applyEntries(record.getAppliedIndex(), position);
    }
  }

  /** Until the log reaches the applied state, it may start anew anywhere up to that state. */
  private boolean continuesLog(Entry entry) {
    long previousIndex = entry.index() - 1;
    return raftState.containsEntry(previousIndex, entry.previousTerm())
        || (previousIndex == applied.getIndex() && entry.previousTerm() == applied.getTerm())
        || (previousIndex < applied.getIndex()
            && !raftState.containsEntry(applied.getIndex(), applied.getTerm()));
  }

  private void applyEntries(long maxIndex, long position) {
    while (applied.getIndex() < maxIndex
        && !unappliedEntries.isEmpty()
        && unappliedEntries.getFirst().index() == applied.getIndex() + 1) {
      Entry entry = unappliedEntries.removeFirst();
      unappliedBytes -= entry.getSizeBytes();
      if (entry.hasPayload()) {
        if (new MutationDecoder().reset(entry.payload()).getRangeChange() != null) {
          stopApplying();
          return;
        }
        committedEntries.addEntry(
            entry.index(), entry.payload(), positions.getLocation(entry.index()), position);
        committedEntries.releaseEntries(position - MAX_HELD_BYTES, MAX_HELD_BYTES, index -> {});
      } else if (entry.hasMembership()) {
        applied.setMembership(entry.membership());
      } else if (entry.hasBarrier()) {
        Barriers.applyBarrier(applied, entry.barrier());
      }
      applied.setIndex(entry.index()).setTerm(entry.term());
    }
  }
}
