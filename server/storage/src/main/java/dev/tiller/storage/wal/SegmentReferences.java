package dev.tiller.storage.wal;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The segments that a log keeps after their release, because something refers to their payloads. A
 * segment becomes referenced by {@link #addReferences}, and ceases to be by a {@link Sweep}.
 * Nothing is counted or stored, so a deletion needs no knowledge of what it deletes. Thread-safe.
 */
public final class SegmentReferences {
  /** The bytes of a segment that are referenced. */
  public record Usage(Segment segment, long liveBytes) {}

  private final SegmentFiles files;
  private final Runnable onSegmentsDropped;

  // Guarded by this object's monitor.
  private final Set<Segment> referenced = new LinkedHashSet<>();
  private final List<Set<Segment>> pinnedSets = new ArrayList<>();
  private final Set<Segment> addedDuringSweep = new HashSet<>();

  SegmentReferences(SegmentFiles files, Runnable onSegmentsDropped) {
    this.files = files;
    this.onSegmentsDropped = onSegmentsDropped;
    referenced.addAll(files.getManifest().archivedSegments());
  }

  /**
   * Keeps the segments of {@code ranges}, and returns how much of each they cover. Call it before
   * the records are released, and before a sweep can find the references.
   */
  public List<Usage> addReferences(List<PayloadRange> ranges) {
    Manifest manifest = files.getManifest();
    Object2LongLinkedOpenHashMap<Segment> liveBytes = new Object2LongLinkedOpenHashMap<>();
    for (PayloadRange range : ranges) {
      for (Segment segment : manifest.listSegments(range)) {
        liveBytes.addTo(
            segment,
            Math.min(range.getEndPosition(manifest.sectorBytes()), segment.getEndPosition())
                - Math.max(
                    range.getStartPosition(manifest.sectorBytes()), segment.startPosition()));
      }
    }
    synchronized (this) {
      referenced.addAll(liveBytes.keySet());
      addedDuringSweep.addAll(liveBytes.keySet());
    }
    return liveBytes.object2LongEntrySet().stream()
        .map(entry -> new Usage(entry.getKey(), entry.getLongValue()))
        .toList();
  }

  /** Returns the segments that hold a part of {@code range}. */
  public List<Segment> listSegments(PayloadRange range) {
    return files.getManifest().listSegments(range);
  }

  /** Keeps every segment that starts before {@code position}, for references of earlier runs. */
  public synchronized void addSegmentsBefore(long position) {
    files.getManifest().segments().stream()
        .filter(segment -> segment.startPosition() < position)
        .forEach(referenced::add);
  }

  /** Returns the total size of the referenced segments. */
  public synchronized long getReferencedBytes() {
    return referenced.stream().mapToLong(Segment::sizeBytes).sum();
  }

  /** Returns the size of the released segments that start at none of {@code startPositions}. */
  public long sumArchivedBytesExcept(Set<Long> startPositions) {
    return files.getManifest().archivedSegments().stream()
        .filter(segment -> !startPositions.contains(segment.startPosition()))
        .mapToLong(Segment::sizeBytes)
        .sum();
  }

  /** Keeps the segments that are referenced now until the result has been run, exactly once. */
  public synchronized Runnable pinSegments() {
    Set<Segment> pinned = Set.copyOf(referenced);
    pinnedSets.add(pinned);
    return () -> {
      synchronized (this) {
        pinnedSets.remove(pinned);
      }
      onSegmentsDropped.run();
    };
  }

  /**
   * Starts a sweep and abandons the previous one. Every added reference must be visible to the
   * caller's search by now.
   */
  public synchronized Sweep startSweep() {
    addedDuringSweep.clear();
    return new Sweep();
  }

  synchronized boolean isRetained(Segment segment) {
    return referenced.contains(segment)
        || pinnedSets.stream().anyMatch(pinned -> pinned.contains(segment));
  }

  /** One search for all references. One thread at a time may use it. */
  public final class Sweep {
    private final Long2LongOpenHashMap liveBytes = new Long2LongOpenHashMap();

    private Sweep() {}

    /** Records references to {@code sizeBytes} of the segment at {@code startPosition}. */
    public void markSegment(long startPosition, int sizeBytes) {
      liveBytes.addTo(startPosition, sizeBytes);
    }

    /**
     * Drops the segments that were neither marked nor added since the start, and returns the marked
     * ones. The removal of every reference that the search missed must be durable.
     */
    public List<Usage> dropUnmarkedSegments() {
      List<Usage> usages;
      synchronized (SegmentReferences.this) {
        referenced.removeIf(segment -> !isMarked(segment) && !addedDuringSweep.contains(segment));
        usages =
            referenced.stream()
                .filter(this::isMarked)
                .map(segment -> new Usage(segment, liveBytes.get(segment.startPosition())))
                .toList();
      }
      onSegmentsDropped.run();
      return usages;
    }

    private boolean isMarked(Segment segment) {
      return liveBytes.containsKey(segment.startPosition());
    }
  }
}
