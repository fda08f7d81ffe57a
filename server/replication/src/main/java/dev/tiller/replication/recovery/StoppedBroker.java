package dev.tiller.replication.recovery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Entry;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.list.ListReader;
import dev.tiller.replication.list.ValueReader;
import dev.tiller.replication.log.EntryRecords;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import dev.tiller.replication.store.MetadataMirror;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.WalReader;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads the data of a broker that does not run, and changes no file. Not thread-safe. */
public final class StoppedBroker implements AutoCloseable {
  /** Keeps every entry out of memory until {@link #readRows} applies those of one replica. */
  private static final long MAX_UNAPPLIED_BYTES = -1;

  private final CheckpointSnapshot store;
  private final Replay replay = new Replay();
  private final WalReader wal;

  private static final class Replay extends ShardReplay {
    boolean isEndUnconfirmed;
    long endPosition;

    Replay() {
      super(new SecureRandom().nextLong(), MAX_UNAPPLIED_BYTES);
    }

    @Override
    public void onEndUnconfirmed(CorruptionException damage) {
      isEndUnconfirmed = true;
    }

    @Override
    public void onReplayEnded(long releasedPosition, long walEndPosition) {
      super.onReplayEnded(releasedPosition, walEndPosition);
      endPosition = walEndPosition;
    }
  }

  /**
   * Replays the WAL in {@code walFiles}, and takes ownership of {@code store}.
   *
   * @throws StorageException if the two are not usable together
   */
  public StoppedBroker(CheckpointSnapshot store, FileSystem walFiles) {
    this.store = store;
    try {
      replay.readMetadata(new MetadataMirror(store));
      wal = WalReader.open(walFiles, replay);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Returns a record of the control agent, or null if there is none. */
  public @Nullable ByteString getLocalRecord(String name) {
    return replay.localRecords.get(name);
  }

  /**
   * Returns where the WAL ends, which changes when the broker runs, or nothing if it is damaged.
   */
  public OptionalLong findWalEnd() {
    return replay.isEndUnconfirmed || replay.getDamagedBatchCount() > 0
        ? OptionalLong.empty()
        : OptionalLong.of(replay.endPosition);
  }

  /** Describes the replicas that have rows, in order of shard ID. */
  public List<StoppedReplica> listReplicas() {
    return replay.shards.values().stream()
        .filter(shard -> shard.getCheckpoint() != null)
        .map(this::describeReplica)
        .toList();
  }

  /** Returns a replica's rows after its last entry. They are readable until {@link #close}. */
  public StoppedRows readRows(int shardId) {
    RecoveredShard shard = requireNonNull(replay.shards.get(shardId));
    SnapshotMetadata checkpoint = requireNonNull(shard.getCheckpoint()).getApplied();
    long lastIndex = shard.getRaftState().describeState(checkpoint, Long.MAX_VALUE).getIndex();
    StoppedRows rows =
        new StoppedRows(
            new ListReader(store, new ValueReader(wal, () -> {})),
            requireNonNull(shard.getCheckpoint()).getRange().getEndKey(),
            replay.memory.getHashSeed());
    for (long index = checkpoint.getIndex() + 1; index <= lastIndex; index++) {
      rows.applyEntry(readEntry(shard, index));
    }
    return rows;
  }

  @Override
  public void close() {
    wal.close();
    store.close();
  }

  private StoppedReplica describeReplica(RecoveredShard shard) {
    ShardCheckpoint checkpoint = requireNonNull(shard.getCheckpoint());
    SnapshotMetadata applied = checkpoint.getApplied();
    long committedIndex = Math.max(applied.getIndex(), shard.getLastRecordedAppliedIndex());
    SnapshotMetadata last = shard.getRaftState().describeState(applied, Long.MAX_VALUE);
    return new StoppedReplica(
        shard.getShardId(),
        Records.toKeyRange(checkpoint.getRange()),
        checkpoint.getRangeVersion(),
        shard.getRaftState().describeState(applied, committedIndex),
        last,
        shard.getHardState().getLostRecords() || shard.isMarkedEmpty() || replay.isEndUnconfirmed,
        findOmissions(shard, last));
  }

  /** The last compacted entry shows which rule its leader followed. */
  private Omissions findOmissions(RecoveredShard shard, SnapshotMetadata last) {
    if (last.getRequiredIndex() <= last.getIndex()) {
      return Omissions.NONE;
    }
    for (long index = last.getIndex(); shard.getPositions().containsEntry(index); index--) {
      Entry entry = readEntry(shard, index);
      if (entry.requiredIndex() > last.getIndex()) {
        return omitsPut(entry) ? Omissions.ANY_WRITES : Omissions.INSERTS;
      }
    }
    return Omissions.UNKNOWN;
  }

  static boolean omitsPut(Entry entry) {
    MutationDecoder decoder = new MutationDecoder().reset(entry.payload());
    while (decoder.readMutation()) {
      if (decoder.isOmitted() && decoder.getType() == MutationType.PUT) {
        return true;
      }
    }
    return false;
  }

  private Entry readEntry(RecoveredShard shard, long index) {
    ByteString record = wal.readRecord(shard.getPositions().getPosition(index));
    return EntryRecords.getEntry(Records.parseRecord(WalRecord.parser(), record));
  }
}
