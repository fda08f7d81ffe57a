package dev.tiller.replication.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.replication.format.HardState;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.log.EntryRecords;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.Records;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.wal.RecordHandler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a broker's shards from its store's own records and one pass over its WAL. */
abstract class ShardReplay implements RecordHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplay.class);

  final BufferMemory memory;
  final Map<Integer, RecoveredShard> shards = new TreeMap<>();
  final Map<String, ByteString> localRecords = new TreeMap<>();

  private final long maxUnappliedBytes;
  private long unappliedBytes;
  private int damagedBatchCount;

  /** The position before which the checkpoint store needs no WAL record. */
  private long neededPosition;

  ShardReplay(long hashSeed, long maxUnappliedBytes) {
    this.memory = new BufferMemory(hashSeed);
    this.maxUnappliedBytes = maxUnappliedBytes;
  }

  int getDamagedBatchCount() {
    return damagedBatchCount;
  }

  static boolean hasOneVoter(RecoveredShard shard) {
    return shard.getApplied().getMembership().getVotersCount() == 1;
  }

  /** Must precede the replay. */
  void readMetadata(CheckpointReader store) {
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
    shard.replayRecord(position, EntryRecords.findPayloadOffset(record, payload), record);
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
      shards.values().stream()
          .filter(ShardReplay::hasOneVoter)
          .forEach(RecoveredShard::onRecordLost);
    }
  }

  @Override
  public void onRecordsLost(long endPosition) {
    if (endPosition > neededPosition) {
      shards.values().forEach(RecoveredShard::onRecordLost);
    }
  }

  @Override
  public void onReplayEnded(long releasedPosition, long endPosition) {
    verifyWalPosition(releasedPosition, endPosition);
    shards.values().forEach(RecoveredShard::finishReplay);
  }

  /** Detects a deleted WAL, which looks new, and a store that silently lost its last flushes. */
  private void verifyWalPosition(long releasedPosition, long endPosition) {
    if (neededPosition < releasedPosition || neededPosition > endPosition) {
      throw new CorruptionException(
          "the checkpoint store needs the WAL from position %d, but it spans %d to %d"
              .formatted(neededPosition, releasedPosition, endPosition));
    }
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

  private RecoveredShard getShard(int shardId) {
    return shards.computeIfAbsent(shardId, id -> new RecoveredShard(id, memory));
  }
}
