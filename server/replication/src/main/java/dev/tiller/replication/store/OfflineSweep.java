package dev.tiller.replication.store;

import dev.tiller.replication.list.ChunkSummary;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.SegmentReferences;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Frees the WAL segments of a stopped broker that no chunk refers to. Its methods block. */
public final class OfflineSweep {
  private static final int PAGE_BYTES = 64 << 10;

  private OfflineSweep() {}

  /** Returns about the bytes that deleting {@code ranges} and then {@link #freeSegments} free. */
  public static long estimateFreedBytes(OpenStorage.Parts storage, List<KeyRange> ranges) {
    Set<Long> keptPositions = new HashSet<>();
    LongAdder deletedValueBytes = new LongAdder();
    boolean isIntact =
        tryReadSummaries(
            storage.store(),
            summary -> {
              if (ranges.stream().anyMatch(range -> RowKeys.isInRange(summary.chunkKey(), range))) {
                summary.bytesBySegment().forEach((position, bytes) -> deletedValueBytes.add(bytes));
              } else {
                keptPositions.addAll(summary.bytesBySegment().keySet());
              }
            });
    if (!isIntact) {
      return 0;
    }
    // The estimate of a range may include its values in the WAL.
    long rowBytes =
        ranges.stream()
            .mapToLong(range -> StoredRanges.estimateBytes(storage.store(), range))
            .sum();
    long storeBytes =
        Math.min(
            storage.store().getUsage().fileBytes(),
            Math.max(0, rowBytes - deletedValueBytes.sum()));
    return storeBytes + storage.wal().getReferences().sumArchivedBytesExcept(keptPositions);
  }

  /** Returns their space to the volume. The deletion of every chunk must be durable. */
  public static void freeSegments(OpenStorage.Parts storage) {
    SegmentReferences.Sweep marks = storage.wal().getReferences().startSweep();
    if (tryReadSummaries(
        storage.store(), summary -> summary.bytesBySegment().forEach(marks::markSegment))) {
      storage.wal().setSpaceScarce(true);
      marks.dropUnmarkedSegments();
      storage.wal().updateSegments();
    }
  }

  /**
   * Returns false for a damaged store, which frees nothing until a running broker has copied it.
   */
  private static boolean tryReadSummaries(RepairableStore store, Consumer<ChunkSummary> reader) {
    try {
      List<ChunkSummary> page = store.queryLists(lists -> lists.readSummaries(null, PAGE_BYTES));
      while (!page.isEmpty()) {
        page.forEach(reader);
        ChunkSummary last = page.get(page.size() - 1);
        page = store.queryLists(lists -> lists.readSummaries(last, PAGE_BYTES));
      }
    } catch (CorruptionException damage) {
      return false;
    }
    return !store.isDamaged();
  }
}
