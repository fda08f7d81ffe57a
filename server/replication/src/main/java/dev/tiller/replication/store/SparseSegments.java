package dev.tiller.replication.store;

import dev.tiller.storage.wal.Segment;
import dev.tiller.storage.wal.SegmentReferences.Usage;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects the WAL segments whose live values are copied to the checkpoint store. */
final class SparseSegments {
  /** A segment with fewer live bytes than one part in this many is always worth freeing. */
  private static final int SPARSE_DIVISOR = 16;

  /** Garbage of up to one part in this many of the live bytes is kept even on a full disk. */
  private static final int MIN_GARBAGE_DIVISOR = 16;

  private static final int SPARE_SPACE_DIVISOR = 4;

  private SparseSegments() {}

  /**
   * Selects the sparsest segments until the garbage of the others is less than both their live
   * bytes and a quarter of {@code spareBytes}.
   *
   * @param spareBytes the space that can be taken before sends are refused
   * @param maxCopyBytes the limit on the live bytes of the selected segments, except the first
   */
  static Set<Segment> selectSegments(List<Usage> usages, long spareBytes, long maxCopyBytes) {
    long liveBytes = usages.stream().mapToLong(Usage::liveBytes).sum();
    long garbageBytes = usages.stream().mapToLong(SparseSegments::getGarbageBytes).sum();
    long maxGarbageBytes =
        Math.max(
            liveBytes / MIN_GARBAGE_DIVISOR, Math.min(liveBytes, spareBytes / SPARE_SPACE_DIVISOR));
    Set<Segment> selected = new HashSet<>();
    long copyBytes = 0;
    for (Usage usage : sortSparsestFirst(usages)) {
      copyBytes += usage.liveBytes();
      boolean isSparse = usage.liveBytes() < usage.segment().sizeBytes() / SPARSE_DIVISOR;
      if ((!isSparse && garbageBytes <= maxGarbageBytes)
          || (copyBytes > maxCopyBytes && !selected.isEmpty())) {
        break;
      }
      selected.add(usage.segment());
      garbageBytes -= getGarbageBytes(usage);
    }
    return selected;
  }

  /**
   * Selects the sparsest segments until the others take at most {@code maxSizeBytes}.
   *
   * @param maxCopyBytes as for {@link #selectSegments}
   */
  static Set<Segment> selectExcessSegments(
      List<Usage> usages, long maxSizeBytes, long maxCopyBytes) {
    long sizeBytes = usages.stream().mapToLong(usage -> usage.segment().sizeBytes()).sum();
    Set<Segment> selected = new HashSet<>();
    long copyBytes = 0;
    for (Usage usage : sortSparsestFirst(usages)) {
      copyBytes += usage.liveBytes();
      if (sizeBytes <= maxSizeBytes || (copyBytes > maxCopyBytes && !selected.isEmpty())) {
        break;
      }
      selected.add(usage.segment());
      sizeBytes -= usage.segment().sizeBytes();
    }
    return selected;
  }

  private static List<Usage> sortSparsestFirst(List<Usage> usages) {
    return usages.stream()
        .sorted(Comparator.comparingDouble(SparseSegments::getLiveFraction))
        .toList();
  }

  private static long getGarbageBytes(Usage usage) {
    return usage.segment().sizeBytes() - usage.liveBytes();
  }

  private static double getLiveFraction(Usage usage) {
    return (double) usage.liveBytes() / usage.segment().sizeBytes();
  }
}
