package dev.tiller.replication.log;

import dev.tiller.replication.rows.PayloadLocation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The ascending WAL positions and the sizes of consecutive log entries. Not thread-safe. */
public final class EntryPositions {
  /** Stands for the position of an entry that does not exist yet. */
  public static final long NO_POSITION = Long.MAX_VALUE;

  /** The memory of an entry, with the spare capacity of growing arrays. */
  public static final int BYTES_PER_ENTRY = 32;

  private final LongArrayList positions = new LongArrayList();

  /** The running total of the sizes before each entry, and after the last. */
  private final LongArrayList sizeTotals = LongArrayList.of(0);

  private final IntArrayList payloadOffsets = new IntArrayList();
  private long firstIndex;

  /** Records an entry, which replaces those from its index on, or all if it leaves a gap. */
  public void addEntry(long index, PayloadLocation location, int sizeBytes) {
    if (index < firstIndex || index > getLastIndex() + 1) {
      firstIndex = index;
    }
    positions.size(toOffset(index));
    sizeTotals.size(toOffset(index) + 1);
    payloadOffsets.size(toOffset(index));
    positions.add(location.recordPosition());
    payloadOffsets.add(location.offset());
    sizeTotals.add(sizeTotals.topLong() + sizeBytes);
  }

  public boolean containsEntry(long index) {
    return index >= firstIndex && index <= getLastIndex();
  }

  /** Returns whether entries are missing between {@code index} and the first one. */
  public boolean hasGapAfter(long index) {
    return firstIndex > index + 1;
  }

  /** Returns the lowest position of an entry after {@code index}, or {@link #NO_POSITION}. */
  public long getPositionAfter(long index) {
    long nextIndex = Math.max(index + 1, firstIndex);
    return containsEntry(nextIndex) ? positions.getLong(toOffset(nextIndex)) : NO_POSITION;
  }

  /** Returns the position of an entry that this log contains. */
  public long getPosition(long index) {
    return positions.getLong(toOffset(index));
  }

  /** Returns where the WAL has the payload of an entry. */
  public PayloadLocation getLocation(long index) {
    return containsEntry(index)
        ? new PayloadLocation(getPosition(index), payloadOffsets.getInt(toOffset(index)))
        : PayloadLocation.UNKNOWN;
  }

  /** Returns the total size of the entries after {@code index}. */
  public long getBytesAfter(long index) {
    long nextIndex = Math.max(index + 1, firstIndex);
    return containsEntry(nextIndex)
        ? sizeTotals.topLong() - sizeTotals.getLong(toOffset(nextIndex))
        : 0;
  }

  /** Returns the total size of the first {@code entryCount} entries. */
  public long getBytesOfFirst(int entryCount) {
    return sizeTotals.getLong(entryCount) - sizeTotals.getLong(0);
  }

  /** Returns the number of entries before {@code position}. */
  public int countBefore(long position) {
    int offset = Arrays.binarySearch(positions.elements(), 0, positions.size(), position);
    return offset < 0 ? -offset - 1 : offset;
  }

  /** Forgets the entries before {@code position}; returns the last one's index, or 0 if none. */
  public long removeBefore(long position) {
    int count = countBefore(position);
    if (count == 0) {
      return 0;
    }
    positions.removeElements(0, count);
    sizeTotals.removeElements(0, count);
    payloadOffsets.removeElements(0, count);
    if (positions.size() < count) {
      // The memory of a long absence is not needed again soon.
      positions.trim();
      sizeTotals.trim();
      payloadOffsets.trim();
    }
    firstIndex += count;
    return firstIndex - 1;
  }

  /** Forgets the entries after {@code index}. */
  public void truncateAfter(long index) {
    if (index < getLastIndex()) {
      int count = toOffset(Math.max(index + 1, firstIndex));
      positions.size(count);
      sizeTotals.size(count + 1);
      payloadOffsets.size(count);
    }
  }

  long getLastIndex() {
    return firstIndex + positions.size() - 1;
  }

  /** Returns the positions from {@code fromIndex} until the entries total {@code maxBytes}. */
  long[] listPositions(long fromIndex, long maxIndex, int maxBytes) {
    LongArrayList selected = new LongArrayList();
    long sizeBytes = 0;
    for (long index = fromIndex;
        index <= maxIndex && containsEntry(index) && sizeBytes < maxBytes;
        index++) {
      selected.add(positions.getLong(toOffset(index)));
      sizeBytes += sizeTotals.getLong(toOffset(index) + 1) - sizeTotals.getLong(toOffset(index));
    }
    return selected.toLongArray();
  }

  void moveEntry(long index, PayloadLocation location) {
    if (containsEntry(index)) {
      positions.set(toOffset(index), location.recordPosition());
      payloadOffsets.set(toOffset(index), location.offset());
    }
  }

  private int toOffset(long index) {
    return Math.toIntExact(index - firstIndex);
  }
}
