package dev.tiller.replication.store;

import dev.tiller.replication.list.ChunkSummary;
import dev.tiller.replication.list.ListStore.Survivors;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.Segment;
import dev.tiller.storage.wal.SegmentReferences;
import dev.tiller.storage.wal.SegmentReferences.Usage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over the summaries of all chunks, which frees the WAL segments that none refers to. It
 * replaces the references to {@code sparseSegments} by their values. One step runs at a time, on
 * the read executor or on the checkpoint writer.
 */
final class ReferenceSweep {
  private static final Logger LOG = LoggerFactory.getLogger(ReferenceSweep.class);
  private static final int PAGE_BYTES = 64 << 10;
  private static final int MAX_COPY_BYTES_PER_PAGE = 4 << 20;

  /** {@code usages} has the segments that are still referenced, or none after damage. */
  record Result(List<Usage> usages, long summaryCount, long copiedBytes) {}

  private final OpenStorage storage;
  private final RepairableStore store;
  private final SegmentReferences.Sweep marks;
  private final Set<Segment> sparseSegments;
  private final Set<Long> sparsePositions;
  private final Consumer<Result> callback;
  private @Nullable ChunkSummary lastSummary;
  private long summaryCount;
  private long copiedBytes;

  /** Must run on the checkpoint writer, so that the store shows every registered reference. */
  ReferenceSweep(OpenStorage storage, Set<Segment> sparseSegments, Consumer<Result> callback) {
    this.storage = storage;
    this.sparseSegments = sparseSegments;
    this.callback = callback;
    sparsePositions =
        sparseSegments.stream().map(Segment::startPosition).collect(Collectors.toSet());
    store = storage.getStore();
    marks = storage.getWal().getReferences().startSweep();
  }

  void continuePass() {
    storage.submitTask(() -> runStep(this::readPage));
  }

  /** The copy of a damaged store may have references that the store itself has replaced. */
  private void runStep(Runnable step) {
    try {
      if (!store.isDamaged()) {
        step.run();
        return;
      }
    } catch (CorruptionException damage) {
      LOG.error("No WAL segment is freed until the checkpoint store is repaired", damage);
    }
    callback.accept(new Result(List.of(), summaryCount, copiedBytes));
  }

  private void readPage() {
    List<ChunkSummary> summaries =
        store.queryLists(lists -> lists.readSummaries(lastSummary, PAGE_BYTES));
    if (summaries.isEmpty()) {
      finishPass();
      return;
    }
    List<Survivors> chunks = new ArrayList<>();
    long pageBytes = 0;
    for (int index = 0; index < summaries.size() && pageBytes < MAX_COPY_BYTES_PER_PAGE; index++) {
      ChunkSummary summary = summaries.get(index);
      lastSummary = summary;
      summaryCount++;
      if (Collections.disjoint(sparsePositions, summary.bytesBySegment().keySet())) {
        summary.bytesBySegment().forEach(marks::markSegment);
        continue;
      }
      Survivors survivors =
          store.queryLists(lists -> lists.readSurvivors(summary.chunkKey(), sparseSegments));
      if (survivors != null) {
        chunks.add(survivors);
        pageBytes += survivors.copiedBytes() + survivors.chunk().value().size();
      }
    }
    if (chunks.isEmpty()) {
      continuePass();
    } else {
      storage.getWriter().submitTask(() -> runStep(() -> copySurvivors(chunks)));
    }
  }

  /** Every write of a chunk keeps the segments that it still refers to, so none needs a mark. */
  private void copySurvivors(List<Survivors> chunks) {
    copiedBytes += store.queryLists(lists -> lists.writeSurvivors(chunks));
    storage.getWriter().recordWrite();
    continuePass();
  }

  /**
   * The flush prevents this failure: (1) the pass misses a chunk that an unflushed batch deletes;
   * (2) its segment is reused; (3) a crash restores the chunk.
   */
  private void finishPass() {
    storage
        .getWriter()
        .flushStoreInBackground(
            () ->
                callback.accept(
                    new Result(marks.dropUnmarkedSegments(), summaryCount, copiedBytes)));
  }
}
