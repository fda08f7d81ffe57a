package dev.tiller.replication.log;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Entry;
import dev.tiller.raft.Tombstone;
import dev.tiller.replication.format.CommittedEntry;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.Records;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.wal.WalAppender;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the shared WAL, and its hard state. It outlives the shard's replicas on this
 * broker. Owned by the shard's loop.
 */
public final class ShardLog {
  private final int shardId;
  private final OpenStorage storage;
  private final WalAppender appender;
  private final Executor loop;
  private final EntryPositions positions;
  private HardState hardState;
  private HardState checkpointedHardState = HardState.getDefaultInstance();
  private @Nullable TailRelocation relocation;
  private boolean isMarkedEmpty;
  private boolean hasStoredLoss;

  public ShardLog(
      int shardId,
      OpenStorage storage,
      WalAppender appender,
      Executor loop,
      HardState hardState,
      EntryPositions positions) {
    this.shardId = shardId;
    this.storage = storage;
    this.appender = appender;
    this.loop = loop;
    this.hardState = hardState;
    this.positions = positions;
    hasStoredLoss = hardState.getLostRecords();
  }

  public HardState getHardState() {
    return hardState;
  }

  public EntryPositions getPositions() {
    return positions;
  }

  /** Writes the current term and returns the record's position. */
  public long appendTerm(long term) {
    hardState = hardState.toBuilder().setTerm(term).build();
    return appender.append(WalRecord.newBuilder().setShardId(shardId).setTerm(term).build());
  }

  /** Writes an entry and returns the record's position. */
  public long appendEntry(Entry entry, long appliedIndex) {
    cancelRelocation();
    long position = appendRecord(WalRecord.ENTRY_FIELD_NUMBER, entry, appliedIndex);
    positions.addEntry(entry.index(), position, entry.getSizeBytes());
    return position;
  }

  /** Reads durable entries off the loop. {@code callback} gets none if they were released. */
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    long[] selected = positions.listPositions(firstIndex, lastIndex, maxBytes);
    storage.submitRead(() -> readRecords(selected), loop, callback);
  }

  /** Discards every entry. The caller stores the hard state together with the row deletions. */
  public void discardEntries(Tombstone tombstone, CommittedEntry minSnapshot) {
    cancelRelocation();
    positions.truncateAfter(0);
    hardState =
        hardState.toBuilder()
            .setGeneration(hardState.getGeneration() + 1)
            .setTombstone(tombstone)
            .setMinSnapshot(minSnapshot)
            .build();
  }

  public void setRemoved(boolean isRemoved) {
    hardState = hardState.toBuilder().setRemoved(isRemoved).build();
  }

  /** Records whether an {@code EMPTY_REPLICA} record, which the caller writes, is in effect. */
  public void setMarkedEmpty(boolean isMarked) {
    isMarkedEmpty = isMarked;
    hasStoredLoss = hasLoss();
  }

  /**
   * Returns whether the replica counts as empty until it is verified, although it may have rows.
   */
  public boolean hasLoss() {
    return isMarkedEmpty || hardState.getLostRecords();
  }

  /** Returns whether {@link #hasLoss} could be true after a restart. */
  public boolean hasStoredLoss() {
    return hasStoredLoss;
  }

  /** Durably records that the replica holds again whatever it lost. */
  public void clearLoss() {
    if (hasLoss()) {
      isMarkedEmpty = false;
      hardState = hardState.toBuilder().clearLostRecords().build();
      CheckpointBatch batch = new CheckpointBatch();
      addHardState(batch);
      batch.delete(MetadataKind.EMPTY_REPLICA.createKey(shardId));
      storage.getWriter().writeBatch(batch);
      storage.getWriter().flushStore(() -> loop.execute(() -> hasStoredLoss = hasLoss()));
    }
  }

  /** Adds the hard state, if it has changed, to a batch that the caller writes next. */
  public void addHardState(CheckpointBatch batch) {
    if (!hardState.equals(checkpointedHardState)) {
      checkpointedHardState = hardState;
      batch.put(MetadataKind.HARD_STATE.createKey(shardId), hardState.toByteString());
    }
  }

  /** Starts to copy the entries after {@code appliedIndex}, all durable, to the end of the WAL. */
  public void relocateTail(long appliedIndex, int chunkBytes) {
    if (relocation == null) {
      relocation = new TailRelocation(this, appliedIndex + 1, chunkBytes);
      relocation.copyNextChunk();
    }
  }

  /** Switches to the relocated records if all of them are durable, and returns whether it did. */
  public boolean completeRelocation() {
    if (relocation == null
        || !relocation.completeIfDurable(storage.getWal().getDurablePosition())) {
      return false;
    }
    relocation = null;
    return true;
  }

  void cancelRelocation() {
    if (relocation != null) {
      relocation.cancel();
      relocation = null;
    }
  }

  long appendRelocatedEntry(Entry entry) {
    return appendRecord(WalRecord.RELOCATED_ENTRY_FIELD_NUMBER, entry, 0);
  }

  private long appendRecord(int entryField, Entry entry, long appliedIndex) {
    return EntryRecords.appendRecord(
        appender, shardId, hardState.getGeneration(), appliedIndex, entryField, entry);
  }

  private List<Entry> readRecords(long[] recordPositions) {
    List<ByteString> payloads = storage.getWal().readAll(recordPositions);
    List<Entry> entries = new ArrayList<>();
    if (payloads != null) {
      for (ByteString payload : payloads) {
        entries.add(EntryRecords.getEntry(Records.parseRecord(WalRecord.parser(), payload)));
      }
    }
    return entries;
  }
}
