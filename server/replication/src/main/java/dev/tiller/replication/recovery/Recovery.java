package dev.tiller.replication.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.WalRecord;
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
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.RecordHandler;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a broker's data and rebuilds its shards in one pass over the WAL. It changes no file until
 * the checkpoint store and the WAL have proved usable together. It blocks.
 */
public final class Recovery implements RecordHandler {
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
  private final BufferMemory memory;
  private final long maxUnappliedBytes;
  private final Map<Integer, RecoveredShard> shards = new TreeMap<>();
  private final Map<String, ByteString> localRecords = new TreeMap<>();
  private long unappliedBytes;
  private int damagedBatchCount;
  private @Nullable CheckpointStore store;

  /** The position before which the checkpoint store needs no WAL record. */
  private long neededPosition;

  private Recovery(HostStorage storage, long hashSeed, long maxUnappliedBytes) {
    this.storage = storage;
    this.memory = new BufferMemory(hashSeed);
    this.maxUnappliedBytes = maxUnappliedBytes;
  }

  /**
   * Recovers the data. If damage leaves no shard usable, it quarantines the data and starts empty.
   *
   * @param maxUnappliedBytes the limit on entries held in memory until they are known as applied
   * @throws StorageException if the data is unreadable, or corrupt and the only copy of a shard
   */
  public static Result recoverData(HostStorage storage, long hashSeed, long maxUnappliedBytes) {
    for (int attempt = 1; attempt <= ATTEMPT_COUNT; attempt++) {
      Recovery recovery = new Recovery(storage, hashSeed, maxUnappliedBytes);
      try {
        return recovery.openData();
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
    return new Recovery(storage, hashSeed, maxUnappliedBytes).openData();
  }

  private Result openData() {
    try (CheckpointSnapshot readOnlyStore = storage.openReadOnlyStore()) {
      readMetadata(new MetadataMirror(readOnlyStore));
    }
    FileSystem fileSystem = storage.openWalFileSystem();
    WriteAheadLog wal = null;
    try {
      wal = storage.openWal(fileSystem, this);
      RepairableStore repairable = new RepairableStore(storage, Objects.requireNonNull(store));
      store = repairable;
      storeLosses(repairable);
      deletePartialSnapshots(repairable);
      OpenStorage.Parts parts =
          new OpenStorage.Parts(storage, wal, repairable, new SoleCopyMarker(fileSystem));
      return new Result(
          parts, memory, List.copyOf(shards.values()), localRecords, damagedBatchCount);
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
      return shards.values().stream().anyMatch(Recovery::hasOneVoter)
          || new SoleCopyMarker(storage.openWalFileSystem()).isPresent();
    } catch (CorruptionException e) {
      return false;
    }
  }

  private static boolean hasOneVoter(RecoveredShard shard) {
    return shard.getApplied().getMembership().getVotersCount() == 1;
  }

  private void readMetadata(CheckpointReader store) {
    MetadataKind.HARD_STATE.readShardRecords(
        store,
        (shardId, value) ->
            getShard(shardId).setHardState(Records.parseRecord(HardState.parser(), value)));
    MetadataKind.CHECKPOINT.readShardRecords(
        store,
        (shardId, value) ->
            getShard(shardId).setCheckpoint(Records.parseRecord(ShardCheckpoint.parser(), value)));
    MetadataKind.SKIPPED_SPLIT.readShardRecords(
        store,
        (shardId, value) ->
            getShard(shardId).markSkippedSplit(Records.parseRecord(RouteRange.parser(), value)));
    MetadataKind.EMPTY_REPLICA.readShardRecords(
        store, (shardId, value) -> getShard(shardId).markEmpty());
    MetadataKind.LOCAL_RECORD.readRecords(
        store, (name, value) -> localRecords.put(name.toStringUtf8(), value));
    ByteString key = MetadataKind.WAL_POSITION.createKey(ByteString.EMPTY);
    ByteString value = store.multiGet(List.of(key)).get(0);
    neededPosition = value == null ? 0 : Records.parseRecord(Int64Value.parser(), value).getValue();
  }

  @Override
  public void onRecord(long position, ByteString payload) {
    WalRecord record = Records.parseRecord(WalRecord.parser(), payload);
    RecoveredShard shard = getShard(record.getShardId());
    unappliedBytes -= shard.getUnappliedBytes();
    shard.replayRecord(position, record);
    if (unappliedBytes + shard.getUnappliedBytes() > maxUnappliedBytes) {
      shard.stopApplying();
    }
    unappliedBytes += shard.getUnappliedBytes();
  }

  @Override
  public void onDamagedBatch(CorruptionException damage) {
    LOG.error("Replaying the WAL around damage: {}", damage.getMessage());
    damagedBatchCount++;
    shards.values().forEach(RecoveredShard::onWalDamaged);
  }

  /**
   * Attributes the loss to the shard that the record names, if it fits there. Should that be wrong,
   * the true shard either shows a gap or looks rolled back, which the restart rule covers. It does
   * not cover an only replica, so each of those counts a record with an unverified header as its
   * own.
   */
  @Override
  public void onDamagedRecord(long position, ByteString payload, boolean isPrefixVerified) {
    if (position < neededPosition) {
      return;
    }
    WalRecord record = parseDamagedRecord(payload);
    RecoveredShard namedShard = shards.get(record.getShardId());
    if (namedShard == null) {
      shards.values().forEach(RecoveredShard::onRecordLost);
    } else if (!namedShard.claimDamagedRecord(record)) {
      DamagedRecord damaged = namedShard.deferClaim(record);
      shards.values().forEach(shard -> shard.addPossibleLoss(damaged));
    }
    if (!isPrefixVerified) {
      shards.values().stream().filter(Recovery::hasOneVoter).forEach(RecoveredShard::onRecordLost);
    }
  }

  @Override
  public void onRecordsLost(long endPosition) {
    if (endPosition > neededPosition) {
      shards.values().forEach(RecoveredShard::onRecordLost);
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
    verifyWalPosition(releasedPosition, endPosition);
    for (RecoveredShard shard : shards.values()) {
      shard.finishReplay();
      if (shard.getHardState().getLostRecords() && hasOneVoter(shard)) {
        throw new CorruptionException(describeLoss(shard));
      }
    }
    store = storage.openCheckpointStore();
  }

  private static String describeLoss(RecoveredShard shard) {
    return "shard " + shard.getShardId() + " may have lost WAL records";
  }

  private static WalRecord parseDamagedRecord(ByteString payload) {
    WalRecord.Builder record = WalRecord.newBuilder();
    try {
      record.mergeFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      LOG.debug("Only the leading fields of a damaged WAL record are readable", e);
    }
    return record.build();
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

  /** Detects a deleted WAL, which looks new, and a store that silently lost its last flushes. */
  private void verifyWalPosition(long releasedPosition, long endPosition) {
    if (neededPosition < releasedPosition || neededPosition > endPosition) {
      throw new CorruptionException(
          "the checkpoint store needs the WAL from position %d, but it spans %d to %d"
              .formatted(neededPosition, releasedPosition, endPosition));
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

  private RecoveredShard getShard(int shardId) {
    return shards.computeIfAbsent(shardId, id -> new RecoveredShard(id, memory));
  }
}
