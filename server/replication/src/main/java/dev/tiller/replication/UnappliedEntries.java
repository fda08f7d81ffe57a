package dev.tiller.replication;

import dev.tiller.replication.log.EntryPositions;

/** The lowest WAL position and the total size of the entries that a checkpoint does not cover. */
record UnappliedEntries(long firstPosition, long sizeBytes) {
  static final UnappliedEntries NONE = new UnappliedEntries(EntryPositions.NO_POSITION, 0);

  UnappliedEntries mergeWith(UnappliedEntries other) {
    return new UnappliedEntries(
        Math.min(firstPosition, other.firstPosition), sizeBytes + other.sizeBytes);
  }
}
