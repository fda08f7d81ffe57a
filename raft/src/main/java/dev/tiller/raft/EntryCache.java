package dev.tiller.raft;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A suffix of the log in a growable ring buffer, with the write sequence of each entry. */
final class EntryCache {
  private static final int INITIAL_CAPACITY = 8;

  private @Nullable Entry[] entries = new Entry[INITIAL_CAPACITY];
  private long[] writeSequences = new long[INITIAL_CAPACITY];
  private long firstIndex;
  private long endIndex;
  private long sizeBytes;

  EntryCache(long firstIndex) {
    this.firstIndex = firstIndex;
    this.endIndex = firstIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  Entry getEntry(long index) {
    return Objects.requireNonNull(entries[getSlot(index)]);
  }

  long getWriteSequence(long index) {
    return writeSequences[getSlot(index)];
  }

  void addLast(Entry entry, long writeSequence) {
    if (endIndex - firstIndex == entries.length) {
      doubleCapacity();
    }
    endIndex++;
    int slot = getSlot(entry.getIndex());
    entries[slot] = entry;
    writeSequences[slot] = writeSequence;
    sizeBytes += entry.getSerializedSize();
  }

  void removeFirst() {
    releaseEntry(firstIndex);
    firstIndex++;
  }

  /** Removes the entries after {@code index}; the next added entry has {@code index + 1}. */
  void truncateAfter(long index) {
    while (endIndex > Math.max(firstIndex, index + 1)) {
      releaseEntry(endIndex - 1);
      endIndex--;
    }
    endIndex = index + 1;
    firstIndex = Math.min(firstIndex, endIndex);
  }

  private void releaseEntry(long index) {
    sizeBytes -= getEntry(index).getSerializedSize();
    entries[getSlot(index)] = null;
  }

  private int getSlot(long index) {
    Invariants.checkOrder("first cached index", firstIndex, "index", index);
    Invariants.checkOrder("index", index, "last cached index", endIndex - 1);
    return (int) (index & (entries.length - 1));
  }

  private void doubleCapacity() {
    int capacity = entries.length * 2;
    Entry[] newEntries = new Entry[capacity];
    long[] newWriteSequences = new long[capacity];
    for (long index = firstIndex; index < endIndex; index++) {
      int slot = (int) (index & (capacity - 1));
      newEntries[slot] = getEntry(index);
      newWriteSequences[slot] = getWriteSequence(index);
    }
    entries = newEntries;
    writeSequences = newWriteSequences;
  }
}
