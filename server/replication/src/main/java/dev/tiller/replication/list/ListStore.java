package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.BulkBatch;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.storage.checkpoint.SnapshotExpiredException;
import dev.tiller.storage.checkpoint.StoreUsage;
import dev.tiller.storage.wal.Segment;
import dev.tiller.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint store that keeps the rows of list tables in chunks, whose values may be in the WAL.
 * Readers see ordinary rows, and a damaged value counts as damage of the store. See {@code
 * journal/values-in-the-log.md}.
 *
 * <p>In a list table, a put needs an absent row, and a deletion also deletes all lower positions. A
 * batch has at most one deletion per list, before its puts. A range deletion and a bulk batch stay
 * within one table. A put under a summary's key adds a whole chunk. One thread at a time may write.
 */
public final class ListStore implements CheckpointStore {
  private final CheckpointStore store;
  private final WriteAheadLog wal;
  private final ValueReader valueReader;
  private final ListReader reader;
  private volatile ChunkCache cache;
  private volatile boolean hasDamagedValue;

  /** Takes ownership of {@code store}. */
  public ListStore(CheckpointStore store, WriteAheadLog wal) {
    this.store = store;
    this.wal = wal;
    valueReader = new ValueReader(wal, () -> hasDamagedValue = true);
    reader = new ListReader(store, valueReader);
    cache = new ChunkCache(store);
  }

  public ValueReader getValueReader() {
    return valueReader;
  }

  /** Keeps the segments to which earlier processes may have referred, until the first sweep. */
  public void retainReplayedSegments() {
    try {
      if (readSummaries(null, 1).isEmpty()) {
        return;
      }
    } catch (CorruptionException damage) {
      hasDamagedValue = true;
    }
    wal.getReferences().addSegmentsBefore(wal.getDurablePosition());
  }

  /** Returns the first summaries after {@code previous}, or none after the last. */
  public List<ChunkSummary> readSummaries(@Nullable ChunkSummary previous, int maxBytes) {
    ByteString startKey =
        previous == null
            ? ListKeys.SUMMARY_START_KEY
            : ListKeys.toSummaryKey(previous.chunkKey()).concat(ByteString.fromHex("00"));
    return store.scanOnce(startKey, ListKeys.SUMMARY_END_KEY, maxBytes).rows().stream()
        .map(ChunkSummary::decode)
        .toList();
  }

  /** A chunk as it was stored, and its rows with the values that {@link #readSurvivors} read. */
  public record Survivors(KeyValue chunk, List<ListRow> rows, long copiedBytes) {}

  /** Reads a chunk's values in {@code segments}. Returns null if the chunk no longer exists. */
  public @Nullable Survivors readSurvivors(ByteString chunkKey, Set<Segment> segments) {
    ByteString encoded = store.multiGet(List.of(chunkKey)).get(0);
    if (encoded == null) {
      return null;
    }
    KeyValue chunk = new KeyValue(chunkKey, encoded);
    List<ListRow> rows = ListChunk.decode(chunk).listRows();
    List<ListRow> survivors = new ArrayList<>();
    for (ListRow row : rows) {
      if (row.reference() != null
          && !Collections.disjoint(
              segments, wal.getReferences().listSegments(row.reference().range()))) {
        survivors.add(row);
      }
    }
    List<@Nullable ByteString> values = valueReader.readValues(survivors, () -> {});
    long copiedBytes = 0;
    for (int index = 0; index < values.size(); index++) {
      long position = survivors.get(index).position();
      if (values.get(index) != null) {
        rows.set(
            (int) (position - rows.get(0).position()),
            new ListRow(position, values.get(index), null));
        copiedBytes += survivors.get(index).getValueBytes();
      }
    }
    return new Survivors(chunk, rows, copiedBytes);
  }

  /** Stores the values in their chunks. Skips changed chunks, and returns the copied bytes. */
  public long writeSurvivors(List<Survivors> chunks) {
    CheckpointBatch batch = new CheckpointBatch();
    ChunkBatch chunkBatch = new ChunkBatch(store, wal, valueReader, batch);
    long copiedBytes = 0;
    for (Survivors survivors : chunks) {
      ByteString key = survivors.chunk().key();
      if (survivors.chunk().value().equals(store.multiGet(List.of(key)).get(0))) {
        survivors.rows().forEach(row -> chunkBatch.putRow(ListKeys.getPrefix(key), row));
        chunkBatch.finishList();
        copiedBytes += survivors.copiedBytes();
      }
    }
    if (!batch.isEmpty()) {
      store.write(batch);
      cache.invalidateLists(chunkBatch.getChangedPrefixes());
    }
    return copiedBytes;
  }

  @Override
  public void write(CheckpointBatch batch) {
    List<CheckpointBatch.Operation> listOperations = new ArrayList<>();
    CheckpointBatch stored =
        batch.copyExcept(
            table -> RowKey.isListTable(table) || ListKeys.isSummaryTable(table),
            listOperations::add);
    ChunkBatch chunkBatch = new ChunkBatch(store, wal, valueReader, stored);
    listOperations.forEach(chunkBatch::addOperation);
    chunkBatch.finishList();
    if (!stored.isEmpty()) {
      store.write(stored);
    }
    if (listOperations.stream().anyMatch(CheckpointBatch.DeleteRange.class::isInstance)) {
      clearCache();
    } else {
      cache.invalidateLists(chunkBatch.getChangedPrefixes());
    }
  }

  @Override
  public BulkBatch createBulkBatch() {
    return new ListBulkBatch(store, this::clearCache);
  }

  private void clearCache() {
    cache = new ChunkCache(store);
  }

  @Override
  public void flush() {
    store.flush();
  }

  @Override
  public CheckpointSnapshot openSnapshot() {
    return new Snapshot(store.openSnapshot());
  }

  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    return reader.multiGet(keys);
  }

  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    return reader.scan(startKey, endKey, maxRows, maxBytes);
  }

  @Override
  public ScanResult scan(
      ByteString startKey, ByteString endKey, int maxRows, long maxBytes, Runnable onProgress) {
    return new ListScan(
            (start, end, rowCount, sizeBytes) ->
                cache.scan(start, end, rowCount, sizeBytes, onProgress),
            valueReader,
            onProgress)
        .readRows(startKey, endKey, maxRows, maxBytes);
  }

  @Override
  public ScanResult scanOnce(ByteString startKey, ByteString endKey, long maxBytes) {
    return new ListScan(
            (start, end, rowCount, sizeBytes) -> store.scanOnce(start, end, sizeBytes),
            valueReader,
            () -> {})
        .readRows(startKey, endKey, Integer.MAX_VALUE, maxBytes);
  }

  @Override
  public ScanResult scanWithCorrection(
      ByteString startKey,
      ByteString endKey,
      long maxBytes,
      List<ByteString> references,
      Consumer<ByteString> onDamagedBytes) {
    return new ListScan(
            (start, end, rowCount, sizeBytes) ->
                store.scanWithCorrection(start, end, sizeBytes, references, onDamagedBytes),
            new ValueReader(wal, valueReader.onDamage(), /* correctsBit= */ true),
            () -> {})
        .readRows(startKey, endKey, Integer.MAX_VALUE, maxBytes);
  }

  @Override
  public long estimateRangeBytes(ByteString startKey, ByteString endKey) {
    return store.estimateRangeBytes(startKey, endKey);
  }

  @Override
  public StoreUsage getUsage() {
    return store.getUsage();
  }

  @Override
  public void reclaimSpace(ByteString startKey, ByteString endKey) {
    store.reclaimSpace(startKey, endKey);
    ByteString listStartKey = ListKeys.selectHigher(startKey, ListKeys.START_KEY);
    ByteString listEndKey = ListKeys.selectLower(endKey, ListKeys.END_KEY);
    if (ListKeys.ORDER.compare(listStartKey, listEndKey) < 0) {
      store.reclaimSpace(ListKeys.toSummaryKey(listStartKey), ListKeys.toSummaryKey(listEndKey));
    }
  }

  @Override
  public boolean isDamaged() {
    return hasDamagedValue || store.isDamaged();
  }

  @Override
  public long limitWriteRate(long bytesPerS) {
    return store.limitWriteRate(bytesPerS);
  }

  @Override
  public long getWriteProgress() {
    return store.getWriteProgress();
  }

  @Override
  public long getFreeDiskBytes() {
    return store.getFreeDiskBytes();
  }

  @Override
  public void close() {
    store.close();
  }

  private final class Snapshot implements CheckpointSnapshot {
    private final CheckpointSnapshot stored;
    private final ListReader pinnedReader;
    private final Runnable unpinSegments = wal.getReferences().pinSegments();
    private final AtomicBoolean isClosed = new AtomicBoolean();

    Snapshot(CheckpointSnapshot stored) {
      this.stored = stored;
      pinnedReader = new ListReader(stored, new ValueReader(wal, this::onUnreadableValue));
    }

    @Override
    public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
      return pinnedReader.multiGet(keys);
    }

    @Override
    public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
      return pinnedReader.scan(startKey, endKey, maxRows, maxBytes);
    }

    @Override
    public void close() {
      stored.close();
      if (isClosed.compareAndSet(false, true)) {
        unpinSegments.run();
      }
    }

    /** A read can outlast {@link #close}, and so the segments. */
    private void onUnreadableValue() {
      if (isClosed.get()) {
        throw new SnapshotExpiredException("the snapshot of the checkpoint store is closed");
      }
      hasDamagedValue = true;
    }
  }
}
