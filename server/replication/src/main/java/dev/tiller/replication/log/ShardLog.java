package dev.tiller.replication.log;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Entry;
import dev.tiller.raft.Tombstone;
import dev.tiller.replication.format.CommittedEntry;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.rows.PayloadLocation;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.Records;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.wal.WalAppender;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the shared WAL, and its hard state. It outlives the shard's replicas on this
 * broker. Owned by the shard's loop.
 */
public final class ShardLog {
  /** An entry whose WAL record is unreadable. */
  public record DamagedEntry(long index, long position, CorruptionException cause) {}

  private final int shardId;
  private final OpenStorage storage;

  /** Supplies the appender of the loop that owns the shard. */
  private final Supplier<WalAppender> appender;

  private final Executor loop;
  private final EntryPositions positions;
  private HardState hardState;
  private HardState checkpointedHardState = HardState.getDefaultInstance();
  private @Nullable TailRelocation relocation;
  private Consumer<DamagedEntry> damageHandler = entry -> {};
  private boolean isMarkedEmpty;
  private boolean hasStoredLoss;

  public ShardLog(
      int shardId,
      OpenStorage storage,
      Supplier<WalAppender> appender,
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
    return appender.get().append(WalRecord.newBuilder().setShardId(shardId).setTerm(term).build());
  }

  /** Writes an entry and returns the record's position. */
  public long appendEntry(Entry entry, long appliedIndex) {
    cancelRelocation();
    PayloadLocation location = appendRecord(WalRecord.ENTRY_FIELD_NUMBER, entry, appliedIndex);
    positions.addEntry(entry.index(), location, entry.getSizeBytes());
    return location.recordPosition();
  }

  /** Sets what runs whenever {@link #readEntries} cannot read its first entry. */
  public void setDamageHandler(Consumer<DamagedEntry> handler) {
    damageHandler = handler;
  }

  /** Returns whether the log still refers to the record of {@code entry}. */
  public boolean containsRecord(DamagedEntry entry) {
    return positions.containsEntry(entry.index())
        && positions.getPositionAfter(entry.index() - 1) == entry.position();
  }

  /**
   * Reads durable entries off the loop. {@code callback} gets none if they were released or the
   * first is damaged.
   */
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    long[] selected = positions.listPositions(firstIndex, lastIndex, maxBytes);
    storage.submitRead(
        () -> readIntactRecords(selected),
        loop,
        callback,
        damage -> {
          damageHandler.accept(new DamagedEntry(firstIndex, selected[0], damage));
          callback.accept(List.of());
        });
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

  /** Forgets every entry. The caller starts an empty replica from a durable checkpoint. */
  public void recordLoss() {
    cancelRelocation();
    positions.truncateAfter(0);
    hardState = hardState.toBuilder().setLostRecords(true).build();
    hasStoredLoss = true;
    CheckpointBatch batch = new CheckpointBatch();
    addHardState(batch);
    storage.getWriter().writeBatch(batch);
    storage.getWriter().flushStore(() -> {});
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

  PayloadLocation appendRelocatedEntry(Entry entry) {
    return appendRecord(WalRecord.RELOCATED_ENTRY_FIELD_NUMBER, entry, 0);
  }

  private PayloadLocation appendRecord(int entryField, Entry entry, long appliedIndex) {
    return EntryRecords.appendRecord(
        appender.get(), shardId, hardState.getGeneration(), appliedIndex, entryField, entry);
  }

  /** Returns a prefix of the records that precede any damage, or throws if there is none. */
  private List<Entry> readIntactRecords(long[] recordPositions) {
    try {
      return readRecords(recordPositions);
    } catch (CorruptionException damage) {
      if (recordPositions.length == 1) {
        throw damage;
      }
      return readIntactRecords(Arrays.copyOf(recordPositions, recordPositions.length / 2));
    }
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
