package dev.tiller.replication.recovery;

import com.google.protobuf.ByteString;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.MetadataMirror;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.Records;
import dev.tiller.replication.store.RepairableStore;
import dev.tiller.replication.store.SoleCopyMarker;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a broker's data and rebuilds its shards in one pass over the WAL. It changes no file until
 * the checkpoint store and the WAL have proved usable together. It blocks.
 */
public final class Recovery extends ShardReplay {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** A read error can be transient, and a quarantine costs every replica of the broker. */
  private static final int ATTEMPT_COUNT = 2;

  /**
   * What a broker found on its disk.
   *
   * @param memory accounts for the write buffers of {@code shards}
   * @param shards in order of shard ID
   * @param damagedBatchCount the number of WAL batches that were replayed only in part
   */
  public record Result(
      OpenStorage.Parts storage,
      BufferMemory memory,
      List<RecoveredShard> shards,
      Map<String, ByteString> localRecords,
      int damagedBatchCount) {}

  private final HostStorage storage;
  private @Nullable CheckpointStore store;

  private Recovery(HostStorage storage, long hashSeed, long maxUnappliedBytes) {
    super(hashSeed, maxUnappliedBytes);
    this.storage = storage;
  }

  /**
   * Recovers the data. If damage leaves no shard usable, it quarantines the data and starts empty.
   *
   * @param maxUnappliedBytes the limit on entries held in memory until they are known as applied
   * @param localRecordValidator runs before any file changes
   * @throws StorageException if the data is unreadable, or corrupt and the only copy of a shard
   */
  public static Result recoverData(
      HostStorage storage,
      long hashSeed,
      long maxUnappliedBytes,
      Consumer<Map<String, ByteString>> localRecordValidator) {
    for (int attempt = 1; attempt <= ATTEMPT_COUNT; attempt++) {
      Recovery recovery = new Recovery(storage, hashSeed, maxUnappliedBytes);
      try {
        return recovery.openData(localRecordValidator);
      } catch (CorruptionException | MalformedBufferException e) {
        if (e instanceof CorruptionException damage && damage.isCausedByReadError()) {
          throw new StorageException(
              "the disk failed a read that the start needs; if that persists, replace the disk", e);
        }
        if (recovery.hasOnlyReplica()) {
          throw SoleCopyMarker.createFailure(e);
        }
        LOG.error("Attempt {} of {} to open the data found damage", attempt, ATTEMPT_COUNT, e);
      }
    }
    LOG.error("Quarantining the data; the replicas will be rebuilt from their peers");
    storage.quarantine();
    return new Recovery(storage, hashSeed, maxUnappliedBytes).openData(localRecordValidator);
  }

  private Result openData(Consumer<Map<String, ByteString>> localRecordValidator) {
    try (CheckpointSnapshot readOnlyStore = storage.openReadOnlyStore()) {
      readMetadata(new MetadataMirror(readOnlyStore));
    }
    localRecordValidator.accept(localRecords);
    FileSystem fileSystem = storage.openWalFileSystem();
    WriteAheadLog wal = null;
    try {
      wal = storage.openWal(fileSystem, this);
      RepairableStore repairable = new RepairableStore(storage, Objects.requireNonNull(store), wal);
      store = repairable;
      storeLosses(repairable);
      deletePartialSnapshots(repairable);
      OpenStorage.Parts parts =
          new OpenStorage.Parts(storage, wal, repairable, new SoleCopyMarker(fileSystem));
      return new Result(
          parts, memory, List.copyOf(shards.values()), localRecords, getDamagedBatchCount());
    } catch (RuntimeException e) {
      if (wal != null) {
        wal.close();
      }
      if (store != null) {
        store.close();
      }
      throw e;
    }
  }

  /** Damage can have taken either the checkpoints or the marker's directory. */
  private boolean hasOnlyReplica() {
    try {
      return shards.values().stream().anyMatch(ShardReplay::hasOneVoter)
          || new SoleCopyMarker(storage.openWalFileSystem()).isPresent();
    } catch (CorruptionException e) {
      return false;
    }
  }

  /** With other replicas, this is a rolled-back disk, which the restart rule covers. */
  @Override
  public void onEndUnconfirmed(CorruptionException damage) {
    if (hasOnlyReplica()) {
      throw damage;
    }
    LOG.error("The replicas will get any lost entries from their peers: {}", damage.getMessage());
  }

  /** Opens the store before the WAL allocates a segment, which could take the space for that. */
  @Override
  public void onReplayEnded(long releasedPosition, long endPosition) {
    super.onReplayEnded(releasedPosition, endPosition);
    for (RecoveredShard shard : shards.values()) {
      if (shard.getHardState().getLostRecords() && hasOneVoter(shard)) {
        throw new CorruptionException(describeLoss(shard));
      }
    }
    store = storage.openCheckpointStore();
  }

  private static String describeLoss(RecoveredShard shard) {
    return "shard " + shard.getShardId() + " may have lost WAL records";
  }

  /** A loss must still be known when the damaged part of the WAL has been reused. */
  private void storeLosses(CheckpointStore store) {
    CheckpointBatch batch = new CheckpointBatch();
    for (RecoveredShard shard : shards.values()) {
      if (shard.getHardState().getLostRecords()) {
        LOG.error(
            "{}; its replica counts as empty until a leader has verified it", describeLoss(shard));
        batch.put(
            MetadataKind.HARD_STATE.createKey(shard.getShardId()),
            shard.getHardState().toByteString());
      }
    }
    if (!batch.isEmpty()) {
      try {
        store.write(batch);
        store.flush();
      } catch (OutOfSpaceException e) {
        LOG.warn("The volume is full; the first checkpoint will record the lost WAL records", e);
      }
    }
  }

  private static void deletePartialSnapshots(RepairableStore store) {
    CheckpointBatch batch = new CheckpointBatch();
    MetadataKind.PARTIAL_SNAPSHOT.readShardRecords(
        store.getMetadata(),
        (shardId, value) -> {
          RouteRange range = Records.parseRecord(RouteRange.parser(), value);
          StoredRanges.deleteRows(batch, Records.toKeyRange(range));
          batch.delete(MetadataKind.PARTIAL_SNAPSHOT.createKey(shardId));
        });
    if (!batch.isEmpty()) {
      store.write(batch);
    }
  }
}
