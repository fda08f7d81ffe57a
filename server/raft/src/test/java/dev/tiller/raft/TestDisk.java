package dev.tiller.raft;

import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;

/** The durable state of one replica. */
final class TestDisk {
  final List<Entry> wal = new ArrayList<>();
  long term;
  boolean isRemoved;

  /** The replica accepted a snapshot while it was empty, and has not been verified since. */
  boolean isMarkedEmpty;

  SnapshotMetadata checkpoint = SnapshotMetadata.getDefaultInstance();
  Tombstone tombstone = Tombstone.getDefaultInstance();

  /** No older snapshot is accepted, because the discarded log may have reached this one. */
  SnapshotMetadata minSnapshot = SnapshotMetadata.getDefaultInstance();

  TestDisk copy() {
    TestDisk copy = new TestDisk();
    copy.wal.addAll(wal);
    copy.term = term;
    copy.isRemoved = isRemoved;
    copy.isMarkedEmpty = isMarkedEmpty;
    copy.checkpoint = checkpoint;
    copy.tombstone = tombstone;
    copy.minSnapshot = minSnapshot;
    return copy;
  }

  boolean hasCheckpoint() {
    return checkpoint.getIndex() > 0;
  }

  RecoveredState recoverState() {
    RecoveredState state = new RecoveredState();
    state.replayTerm(term);
    wal.forEach(
        entry ->
            state.replayEntry(entry.hasPayload() ? entry.withPayload(SharedBuffer.EMPTY) : entry));

    state.replayTombstone(tombstone);

    return state;
  }

  /** Returns the entry last written at {@code index}, or null. */
  Entry findEntry(long index) {
    for (int i = wal.size() - 1; i >= 0; i--) {
      if (wal.get(i).index() == index) {
        return wal.get(i);
      }
    }
    return null;
  }

  List<Entry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    int sizeBytes = 0;
    for (long index = firstIndex; index <= lastIndex && sizeBytes < maxBytes; index++) {
      Entry entry = findEntry(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      sizeBytes += entry.getSizeBytes();
    }
    return entries;
  }
}
