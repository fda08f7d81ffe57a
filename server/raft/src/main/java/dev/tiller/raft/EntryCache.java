package dev.tiller.raft;

import dev.tiller.transport.buffer.SharedBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A suffix of the log in a growable ring buffer, with the write sequence of each entry. It retains
 * the payloads.
 */
final class EntryCache {
  private static final int INITIAL_CAPACITY = 8;
  private static final int MAX_PINNED_RATIO = 4;

  private @Nullable Entry[] entries = new Entry[INITIAL_CAPACITY];
  private long[] writeSequences = new long[INITIAL_CAPACITY];
  private long firstIndex;
  private long endIndex;
  private long sizeBytes;
  private long unpinnedEndIndex;
  private long previousEndIndex;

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
    int slot = getSlot(entry.index());
    entry.payload().retain();
    entries[slot] = entry;
    writeSequences[slot] = writeSequence;
    sizeBytes += entry.getSizeBytes();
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
    unpinnedEndIndex = Math.min(unpinnedEndIndex, endIndex);
  }

  /** Copies the payloads that have pinned a much larger buffer since before the previous call. */
  void unpinOldEntries() {
    long oldEndIndex = Math.min(previousEndIndex, endIndex);
    for (long index = Math.max(firstIndex, unpinnedEndIndex); index < oldEndIndex; index++) {
      Entry entry = getEntry(index);
      SharedBuffer payload = entry.payload();
      if (payload.getPinnedBytes() / MAX_PINNED_RATIO > payload.getLength()) {
        entries[getSlot(index)] =
            entry.withPayload(SharedBuffer.wrap(payload.copyToArray(0, payload.getLength())));
        payload.release();
      }
    }
    unpinnedEndIndex = oldEndIndex;
    previousEndIndex = endIndex;
  }

  private void releaseEntry(long index) {
    sizeBytes -= getEntry(index).getSizeBytes();
    getEntry(index).payload().release();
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
