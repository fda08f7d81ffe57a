package dev.tiller.replication.store;

import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Keeps a snapshot of the checkpoint store for each shard of the newest cut. Thread-safe. */
public final class CutSnapshots implements CutSource {
  private static final int CHECK_INTERVAL_MS = 1000;
  private static final int PAGE_BYTES = 256 << 10;

  private final OpenStorage storage;
  private final EventLoop timerLoop;
  private final BackgroundRate backgroundRate;
  private final BooleanSupplier isDiskLow;

  // Guarded by this object's monitor.
  private final Map<Integer, Snapshot> snapshots = new TreeMap<>();
  private long lastCutNumber;
  private long releasedCutNumber;
  private long idleMs;
  private boolean isCheckScheduled;

  /** Snapshots retain deleted rows, so they are released once {@code isDiskLow}. */
  public CutSnapshots(
      OpenStorage storage,
      EventLoop timerLoop,
      BackgroundRate backgroundRate,
      BooleanSupplier isDiskLow) {
    this.backgroundRate = backgroundRate;
    this.storage = storage;
    this.timerLoop = timerLoop;
    this.isDiskLow = isDiskLow;
  }

  /**
   * Keeps the rows of {@code range} as the writes submitted so far leave them, which must be the
   * shard's state at the cut. It releases all earlier cuts.
   */
  public void openSnapshot(long cutNumber, int shardId, KeyRange range) {
    storage
        .getWriter()
        .submitTask(
            () ->
                addSnapshot(
                    cutNumber,
                    new Snapshot(
                        shardId,
                        range,
                        StoredRanges.estimateBytes(storage.getStore(), range),
                        storage.getStore().openSnapshot())));
  }

  @Override
  public long recordCopiedBytes(long sizeBytes) {
    backgroundRate.recordUsage(sizeBytes);
    return backgroundRate.getBytesPerS();
  }

  @Override
  public synchronized long getLastCutNumber() {
    return lastCutNumber;
  }

  @Override
  public synchronized List<ShardCut> listCuts(long cutNumber) {
    if (cutNumber != lastCutNumber) {
      return List.of();
    }
    idleMs = 0;
    return List.copyOf(snapshots.values());
  }

  @Override
  public synchronized void releaseCuts(long cutNumber) {
    releasedCutNumber = Math.max(releasedCutNumber, cutNumber);
    if (lastCutNumber <= cutNumber) {
      snapshots.values().forEach(this::closeSnapshot);
      snapshots.clear();
    }
  }

  private synchronized void addSnapshot(long cutNumber, Snapshot snapshot) {
    releaseCuts(cutNumber - 1);
    lastCutNumber = Math.max(lastCutNumber, cutNumber);
    if (cutNumber <= releasedCutNumber || snapshots.containsKey(snapshot.shardId)) {
      closeSnapshot(snapshot);
      return;
    }
    snapshots.put(snapshot.shardId, snapshot);
    idleMs = 0;
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      timerLoop.execute(() -> timerLoop.schedule(CHECK_INTERVAL_MS, this::checkRetention));
    }
  }

  private synchronized void checkRetention() {
    idleMs += CHECK_INTERVAL_MS;
    if (idleMs >= RETENTION_MS || isDiskLow.getAsBoolean()) {
      releaseCuts(lastCutNumber);
    }
    isCheckScheduled = !snapshots.isEmpty();
    if (isCheckScheduled) {
      timerLoop.schedule(CHECK_INTERVAL_MS, this::checkRetention);
    }
  }

  /** Closing waits for a running read, so it must not happen on a loop or on the writer. */
  private void closeSnapshot(Snapshot snapshot) {
    storage.submitTask(snapshot.rows::close);
  }

  private static final class Snapshot implements ShardCut {
    private final int shardId;
    private final KeyRange range;
    private final long sizeBytes;
    private final CheckpointSnapshot rows;

    Snapshot(int shardId, KeyRange range, long sizeBytes, CheckpointSnapshot rows) {
      this.shardId = shardId;
      this.range = range;
      this.sizeBytes = sizeBytes;
      this.rows = rows;
    }

    @Override
    public int getShardId() {
      return shardId;
    }

    @Override
    public KeyRange getRange() {
      return range;
    }

    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public RowCursor openRows() {
      // The reader is never closed, because a later one may need the snapshot again.
      SnapshotReader reader = new SnapshotReader(range, PAGE_BYTES, /* hashSeed= */ 0);
      reader.replaceSnapshot(rows, ShardCheckpoint.getDefaultInstance());
      return new Cursor(reader);
    }
  }

  private static final class Cursor implements RowCursor {
    private final SnapshotReader reader;
    private boolean isFinished;

    Cursor(SnapshotReader reader) {
      this.reader = reader;
    }

    @Override
    public List<Row> readRows() throws IOException {
      if (isFinished) {
        return List.of();
      }
      List<SnapshotChunk.Builder> chunks;
      try {
        chunks = reader.readChunks(1);
      } catch (StorageException e) {
        throw new IOException(e.getMessage(), e);
      }
      if (chunks.isEmpty()) {
        throw new IOException("the snapshot of the cut was released");
      }
      isFinished = chunks.get(0).hasCheckpoint();
      return chunks.get(0).getRowsList().stream()
          .map(row -> new Row(RowKeys.decodeKey(row.getKey()), row.getValue()))
          .toList();
    }
  }
}
