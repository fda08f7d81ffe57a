package dev.tiller.simulator.disk;

import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.simulator.runtime.Work;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.storage.checkpoint.SnapshotExpiredException;
import dev.tiller.storage.checkpoint.StoreUsage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A checkpoint store of which a crash leaves a prefix of the unflushed batches. */
final class SimulatedStore implements CheckpointStore, CheckpointSnapshot {
  private final SimulatedDisk disk;
  private final NavigableMap<ByteString, ByteString> rows =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final NavigableMap<ByteString, ByteString> durableRows = new TreeMap<>(rows);
  private final List<CheckpointBatch> unflushedBatches = new ArrayList<>();
  private @Nullable StoreUsage cachedUsage;
  private boolean corrupt;

  /** As with a damaged block, reads of these keys fail even after the rows are rewritten. */
  private final NavigableSet<ByteString> damagedKeys = new TreeSet<>(rows.comparator());

  /** The store itself, or the one of which this is a snapshot. */
  private SimulatedStore origin = this;

  private boolean damageKnown;

  /** A compaction that finds damage reopens the store, which expires its snapshots. */
  private int reopenCount;

  SimulatedStore(SimulatedDisk disk) {
    this.disk = disk;
  }

  SimulatedStore copyDurableContent() {
    SimulatedStore copy = new SimulatedStore(disk);
    copy.rows.putAll(durableRows);
    copy.durableRows.putAll(durableRows);
    copy.corrupt = corrupt;
    copy.damagedKeys.addAll(damagedKeys);
    copy.damageKnown = damageKnown;
    return copy;
  }

  /** Returns the store that the next process finds. */
  SimulatedStore copyAfterCrash(RandomGenerator random) {
    persistBatches(random.nextInt(unflushedBatches.size() + 1));
    return copyDurableContent();
  }

  /** Makes every later read fail its checksum. */
  void markCorrupt() {
    corrupt = true;
  }

  void damageRow(KeyRange range, Set<ByteString> usedKeys, RandomGenerator random) {
    List<ByteString> keys =
        durableRows.keySet().stream()
            .filter(key -> RowKeys.isInRange(key, range) && !usedKeys.contains(key))
            .toList();
    if (!keys.isEmpty()) {
      damagedKeys.add(keys.get(random.nextInt(keys.size())));
      usedKeys.addAll(damagedKeys);
    }
  }

  boolean hasDamagedRows() {
    return !damagedKeys.isEmpty();
  }

  @Override
  public boolean isDamaged() {
    return damageKnown;
  }

  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    disk.chargeWork(Work.STORE_READ, 1);
    disk.chargeWork(Work.STORE_ROW, keys.size());
    verifyChecksums(keys.stream().anyMatch(damagedKeys::contains));
    return keys.stream().map(rows::get).toList();
  }

  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    ScanResult page = readPage(startKey, endKey, maxRows, maxBytes);
    ByteString readEndKey = page.limitReached() ? page.getResumeKey() : endKey;
    verifyChecksums(!damagedKeys.subSet(startKey, readEndKey).isEmpty());
    return page;
  }

  /** Each damaged key stands for one flipped bit. */
  @Override
  public ScanResult scanWithCorrection(
      ByteString startKey,
      ByteString endKey,
      long maxBytes,
      List<ByteString> references,
      Consumer<ByteString> onDamagedBytes) {
    verifyChecksums(false);
    return readPage(startKey, endKey, Integer.MAX_VALUE, maxBytes);
  }

  private ScanResult readPage(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    disk.chargeWork(Work.STORE_READ, 1);
    List<KeyValue> page = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (Map.Entry<ByteString, ByteString> row : rows.subMap(startKey, endKey).entrySet()) {
      page.add(new KeyValue(row.getKey(), row.getValue()));
      remainingBytes -= row.getKey().size() + (long) row.getValue().size();
      if (page.size() == maxRows || remainingBytes <= 0) {
        return new ScanResult(page, true);
      }
    }
    return new ScanResult(page, false);
  }

  @Override
  public void write(CheckpointBatch batch) {
    applyBatch(batch, rows);
    unflushedBatches.add(batch);
    cachedUsage = null;
    disk.chargeWork(Work.STORE_ROW, batch.getOperationCount());
    disk.chargeWork(Work.DISK_BYTE, batch.getSizeBytes());
  }

  @Override
  public void flush() {
    verifyChecksums(false);
    if (hasDamagedRows() && !damageKnown && disk.drawCompaction()) {
      damageKnown = true;
      reopenCount++;
    }
    try {
      disk.checkFreeSpace(unflushedBatches.stream().mapToLong(CheckpointBatch::getSizeBytes).sum());
      disk.checkSync();
    } catch (IOException exception) {
      throw OutOfSpaceException.wrapFailure("cannot flush the checkpoint store", exception);
    }
    persistBatches(unflushedBatches.size());
  }

  @Override
  public CheckpointSnapshot openSnapshot() {
    verifyChecksums(false);
    SimulatedStore snapshot = new SimulatedStore(disk);
    snapshot.origin = this;
    snapshot.reopenCount = reopenCount;
    snapshot.damagedKeys.addAll(damagedKeys);
    snapshot.rows.putAll(rows);
    return snapshot;
  }

  @Override
  public long estimateRangeBytes(ByteString startKey, ByteString endKey) {
    return rows.subMap(startKey, endKey).values().stream().mapToLong(ByteString::size).sum();
  }

  @Override
  public StoreUsage getUsage() {
    if (cachedUsage == null) {
      long fileBytes = sumRowBytes(durableRows);
      long growthBytes = unflushedBatches.isEmpty() ? 0 : sumRowBytes(rows) - fileBytes;
      cachedUsage = new StoreUsage(fileBytes, Math.max(0, growthBytes));
    }
    return cachedUsage;
  }

  private static long sumRowBytes(Map<ByteString, ByteString> summedRows) {
    long sizeBytes = 0;
    for (Map.Entry<ByteString, ByteString> row : summedRows.entrySet()) {
      sizeBytes += row.getKey().size() + (long) row.getValue().size();
    }
    return sizeBytes;
  }

  @Override
  public void reclaimSpace(ByteString startKey, ByteString endKey) {}

  @Override
  public long getFreeDiskBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public void close() {}

  private void verifyChecksums(boolean readsDamagedRow) {
    if (reopenCount != origin.reopenCount) {
      throw new SnapshotExpiredException("the checkpoint store was reopened");
    }
    if (corrupt || readsDamagedRow) {
      origin.damageKnown = true;
      throw new CorruptionException("checksum mismatch in the checkpoint store");
    }
  }

  private void persistBatches(int batchCount) {
    unflushedBatches.subList(0, batchCount).forEach(batch -> applyBatch(batch, durableRows));
    unflushedBatches.clear();
    cachedUsage = null;
  }

  private static void applyBatch(
      CheckpointBatch batch, NavigableMap<ByteString, ByteString> target) {
    for (CheckpointBatch.Operation operation : batch.getOperations()) {
      if (operation instanceof CheckpointBatch.Put put) {
        target.put(put.key(), put.value());
      } else if (operation instanceof CheckpointBatch.Delete delete) {
        target.remove(delete.key());
      } else if (operation instanceof CheckpointBatch.DeleteRange range) {
        target.subMap(range.startKey(), range.endKey()).clear();
      }
    }
  }
}
