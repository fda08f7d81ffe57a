package dev.tiller.replication.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.Records;
import dev.tiller.replication.store.SoleCopyMarker;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a broker's data and rebuilds its shards in one pass over the WAL. It blocks. */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /**
   * What a broker found on its disk.
   *
   * @param memory accounts for the write buffers of {@code shards}
   * @param shards in order of shard ID
   */
  public record Result(
      OpenStorage.Parts storage,
      BufferMemory memory,
      List<RecoveredShard> shards,
      Map<String, ByteString> localRecords) {}

  private final BufferMemory memory;
  private final long maxUnappliedBytes;
  private final Map<Integer, RecoveredShard> shards = new TreeMap<>();
  private final Map<String, ByteString> localRecords = new TreeMap<>();
  private long unappliedBytes;

  private Recovery(long hashSeed, long maxUnappliedBytes) {
    this.memory = new BufferMemory(hashSeed);
    this.maxUnappliedBytes = maxUnappliedBytes;
  }

  /**
   * Recovers the data, or quarantines it and starts empty if it is corrupt.
   *
   * @param maxUnappliedBytes the limit on entries held in memory until they are known as applied
   * @throws StorageException if the data is unreadable, or corrupt and the only copy of a shard
   */
  public static Result recoverData(HostStorage storage, long hashSeed, long maxUnappliedBytes) {
    try {
      return new Recovery(hashSeed, maxUnappliedBytes).openData(storage);
    } catch (CorruptionException e) {
      LOG.error("Quarantining corrupt data; the replicas will be rebuilt from their peers", e);
      storage.quarantine();
      return new Recovery(hashSeed, maxUnappliedBytes).openData(storage);
    }
  }

  private Result openData(HostStorage storage) {
    FileSystem fileSystem = storage.openWalFileSystem();
    SoleCopyMarker soleCopy = new SoleCopyMarker(fileSystem);
    CheckpointStore store = null;
    WriteAheadLog wal = null;
    try {
      store = storage.openCheckpointStore();
      readMetadata(store);
      wal = storage.openWal(fileSystem, this::replayRecord);
      verifyWalPosition(store, wal);
      shards.values().forEach(RecoveredShard::finishReplay);
      deletePartialSnapshots(store);
      OpenStorage.Parts parts = new OpenStorage.Parts(storage, wal, store, soleCopy);
      return new Result(parts, memory, List.copyOf(shards.values()), localRecords);
    } catch (RuntimeException e) {
      if (wal != null) {
        wal.close();
      }
      if (store != null) {
        store.close();
      }
      if (e instanceof CorruptionException && soleCopy.isPresent()) {
        throw new StorageException(
            "the only replica of a shard is corrupt; restore the data directory from a backup", e);
      }
      throw e;
    }
  }

  private void readMetadata(CheckpointStore store) {
    MetadataKind.HARD_STATE.readShardRecords(
        store,
        (shardId, value) ->
            getShard(shardId).setHardState(Records.parseRecord(HardState.parser(), value)));
    MetadataKind.CHECKPOINT.readShardRecords(
        store,
        (shardId, value) ->
            getShard(shardId).setCheckpoint(Records.parseRecord(ShardCheckpoint.parser(), value)));
    MetadataKind.SKIPPED_SPLIT.readShardRecords(
        store, (shardId, value) -> getShard(shardId).markSkippedSplit());
    MetadataKind.LOCAL_RECORD.readRecords(
        store, (name, value) -> localRecords.put(name.toStringUtf8(), value));
  }

  private void replayRecord(long position, ByteString payload) {
    WalRecord record = Records.parseRecord(WalRecord.parser(), payload);
    RecoveredShard shard = getShard(record.getShardId());
    unappliedBytes -= shard.getUnappliedBytes();
    shard.replayRecord(position, record);
    if (unappliedBytes + shard.getUnappliedBytes() > maxUnappliedBytes) {
      shard.stopApplying();
    }
    unappliedBytes += shard.getUnappliedBytes();
  }

  /** Detects a deleted WAL, which looks new, and a store that silently lost its last flushes. */
  private static void verifyWalPosition(CheckpointStore store, WriteAheadLog wal) {
    ByteString key = MetadataKind.WAL_POSITION.createKey(ByteString.EMPTY);
    ByteString value = store.multiGet(List.of(key)).get(0);
    long position = value == null ? 0 : Records.parseRecord(Int64Value.parser(), value).getValue();
    if (position < wal.getReleasedPosition() || position > wal.getDurablePosition()) {
      throw new CorruptionException(
          "the checkpoint store needs the WAL from position %d, but it spans %d to %d"
              .formatted(position, wal.getReleasedPosition(), wal.getDurablePosition()));
    }
  }

  private static void deletePartialSnapshots(CheckpointStore store) {
    CheckpointBatch batch = new CheckpointBatch();
    MetadataKind.PARTIAL_SNAPSHOT.readShardRecords(
        store,
        (shardId, value) -> {
          RouteRange range = Records.parseRecord(RouteRange.parser(), value);
          StoredRanges.deleteRows(batch, Records.toKeyRange(range));
          batch.delete(MetadataKind.PARTIAL_SNAPSHOT.createKey(shardId));
        });
    if (!batch.isEmpty()) {
      store.write(batch);
    }
  }

  private RecoveredShard getShard(int shardId) {
    return shards.computeIfAbsent(shardId, id -> new RecoveredShard(id, memory));
  }
}
