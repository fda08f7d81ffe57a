package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import org.jspecify.annotations.Nullable;

/**
 * Records which of a sliding window of committed mutations cancel each other, in one byte each.
 * Mutations have consecutive positions, which differ between replicas. Not thread-safe.
 */
final class MutationMarks {
  private static final int MIN_CAPACITY = 64;

  /** A smaller value, such as a producer session, is cheaper to apply than to wait for. */
  private static final int MIN_AWAITED_BYTES = 64;

  /** A later mutation replaces this write. */
  private static final int REPLACED = 1;

  /** The row is absent unless this mutation is applied. */
  private static final int ABSENT_BEFORE = 2;

  /** This is the newest write of a recently inserted row, whose deletion is likely to follow. */
  private static final int AWAITS_DELETION = 4;

  /** Goes with {@link #REPLACED}: the replacing mutation is a deletion. */
  private static final int DELETED = 8;

  private byte[] ring = new byte[MIN_CAPACITY];
  private long firstPosition;
  private long nextPosition;

  /** No mutation before this position awaits a deletion. */
  private long settledPosition;

  long getNextPosition() {
    return nextPosition;
  }

  /** Adds the current mutation, and marks the write that it replaces. */
  void addMutation(MutationDecoder mutation) {
    MutationType type = mutation.getType();
    int distance = mutation.getDistance();
    int marks = 0;
    if (type == MutationType.INSERT) {
      marks = ABSENT_BEFORE | AWAITS_DELETION;
    } else if (distance > 0 && nextPosition - distance >= firstPosition) {
      int replacedIndex = getRingIndex(nextPosition - distance);
      int inheritedMarks = ABSENT_BEFORE | (type == MutationType.PUT ? AWAITS_DELETION : 0);
      marks = ring[replacedIndex] & inheritedMarks;
      ring[replacedIndex] = (byte) (type == MutationType.DELETE ? REPLACED | DELETED : REPLACED);
    }
    // The deletion of an omitted row that is no longer held would leave a tombstone.
    if (mutation.getValueLength() < MIN_AWAITED_BYTES && !mutation.isOmitted()) {
      marks &= ~AWAITS_DELETION;
    }
    if (nextPosition - firstPosition == ring.length) {
      byte[] grown = new byte[2 * ring.length];
      System.arraycopy(ring, 0, grown, 0, ring.length);
      System.arraycopy(ring, 0, grown, ring.length, ring.length);
      ring = grown;
    }
    ring[getRingIndex(nextPosition++)] = (byte) marks;
  }

  boolean isDeleted(long position) {
    return (ring[getRingIndex(position)] & DELETED) != 0;
  }

  /** Returns whether no mutation before {@code endPosition} awaits a deletion. */
  boolean isSettledBefore(long endPosition) {
    while (settledPosition < endPosition
        && (ring[getRingIndex(settledPosition)] & AWAITS_DELETION) == 0) {
      settledPosition++;
    }
    return settledPosition >= endPosition;
  }

  /** Returns the type with which the caller must now apply a mutation, or null if it cancels. */
  @Nullable MutationType resolveMutation(long position, MutationType type) {
    int index = getRingIndex(position);
    int marks = ring[index];
    if ((marks & ABSENT_BEFORE) == 0) {
      return (marks & REPLACED) != 0 ? null : type;
    }
    ring[index] = (byte) (marks & ~ABSENT_BEFORE);
    return type == MutationType.DELETE ? null : MutationType.INSERT;
  }

  void removeBefore(long position) {
    firstPosition = position;
    settledPosition = Math.max(settledPosition, position);
  }

  void trimCapacity() {
    if (firstPosition == nextPosition && ring.length > MIN_CAPACITY) {
      ring = new byte[ring.length / 2];
    }
  }

  private int getRingIndex(long position) {
    return (int) position & (ring.length - 1);
  }
}
