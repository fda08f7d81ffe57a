package dev.tiller.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * The terms, memberships and barrier entries of a log, without payloads. Its size does not grow
 * with the number of other entries. The base is the entry before the first readable one.
 */
final class LogMetadata {
  private record TermStart(long index, long term) {}

  private final List<TermStart> termStarts = new ArrayList<>();
  private final List<Membership> membershipChanges = new ArrayList<>();
  private final Barriers barriers = new Barriers();
  private Membership baseMembership = Membership.getDefaultInstance();
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;
  private long requiredIndex;

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getLastTerm() {
    return getTerm(lastIndex);
  }

  long getTerm(long index) {
    Invariants.checkOrder("base index", baseIndex, "index", index);
    Invariants.checkOrder("index", index, "last index", lastIndex);
    for (int i = termStarts.size() - 1; i >= 0; i--) {
      if (termStarts.get(i).index() <= index) {
        return termStarts.get(i).term();
      }
    }
    return baseTerm;
  }

  boolean containsEntry(long index, long term) {
    return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
  }

  /**
   * Returns the highest index up to {@code maxIndex} whose term can be at most {@code maxTerm}. The
   * result may precede the base, where terms are unknown.
   */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, baseTerm > maxTerm ? baseIndex - 1 : lastIndex);
    for (TermStart start : termStarts) {
      if (start.term() > maxTerm) {
        return Math.min(index, start.index() - 1);
      }
    }
    return index;
  }

  /** Returns the membership in effect after the entry at {@code index}. */
  Membership getMembership(long index) {
    for (int i = membershipChanges.size() - 1; i >= 0; i--) {
      if (membershipChanges.get(i).getIndex() <= index) {
        return membershipChanges.get(i);
      }
    }
    return baseMembership;
  }

  /** Returns the last barrier entry of a replica ID, or the default instance. */
  Barrier getLastBarrier(int replicaId) {
    return barriers.getLastBarrier(replicaId);
  }

  /** Returns whether the log lacks entries that replace writes which it omits. */
  boolean isIncomplete() {
    return lastIndex < requiredIndex;
  }

  /**
   * Returns whether {@code other}, a committed state, is provably not of the log whose entries up
   * to {@code commitIndex} are committed here. Terms alone do not show that, since rolled-back
   * replicas can repeat them.
   */
  boolean conflictsWith(SnapshotMetadata other, long commitIndex) {
    SnapshotMetadata own = describeSnapshot(commitIndex);
    long index = other.getIndex();
    if (index >= baseIndex && index <= commitIndex && getTerm(index) != other.getTerm()) {
      return true;
    }
    SnapshotMetadata earlier = index < commitIndex ? other : own;
    SnapshotMetadata later = index < commitIndex ? own : other;
    return earlier.getTerm() > later.getTerm() || Barriers.areConflicting(earlier, later);
  }

  SnapshotMetadata describeSnapshot(long index) {
    return SnapshotMetadata.newBuilder()
        .setIndex(index)
        .setTerm(getTerm(index))
        .setMembership(getMembership(index))
        .addAllBarriers(barriers.listBarriers(index))
        .setRequiredIndex(requiredIndex)
        .build();
  }

  void appendEntry(Entry entry) {
    long lastTerm = getLastTerm();
    if (entry.index() != lastIndex + 1 || entry.previousTerm() != lastTerm) {
      throw new IllegalStateException(
          "entry %d with previous term %d does not follow entry %d of term %d"
              .formatted(entry.index(), entry.previousTerm(), lastIndex, lastTerm));
    }
    Invariants.checkOrder("last term", lastTerm, "appended term", entry.term());
    lastIndex++;
    if (entry.term() > lastTerm) {
      termStarts.add(new TermStart(lastIndex, entry.term()));
    }
    if (entry.hasMembership()) {
      membershipChanges.add(entry.membership());
    } else if (entry.hasBarrier()) {
      barriers.addBarrier(entry.barrier());
    }
    requiredIndex = Math.max(requiredIndex, entry.requiredIndex());
  }

  void truncateAfter(long index) {
    if (index < lastIndex) {
      termStarts.removeIf(start -> start.index() > index);
      membershipChanges.removeIf(membership -> membership.getIndex() > index);
      barriers.truncateAfter(index);
      lastIndex = index;
    }
  }

  void compactTo(long index) {
    setBaseMembership(index, getMembership(index));
    barriers.setBase(index, barriers.listBarriers(index));
    baseTerm = getTerm(index);
    baseIndex = index;
    termStarts.removeIf(start -> start.index() <= index);
  }

  /** Discards all entries and continues after the given one. */
  void reset(long index, long term) {
    termStarts.clear();
    membershipChanges.clear();
    barriers.truncateAfter(0);
    baseIndex = index;
    baseTerm = term;
    lastIndex = index;
  }

  /**
   * Makes the log continue {@code snapshot}. A log without the snapshot's entry is discarded: it is
   * shorter, or it diverges from a committed entry.
   */
  void alignWith(SnapshotMetadata snapshot) {
    Invariants.checkOrder(
        "membership index",
        snapshot.getMembership().getIndex(),
        "snapshot index",
        snapshot.getIndex());
    if (!containsEntry(snapshot.getIndex(), snapshot.getTerm())) {
      reset(snapshot.getIndex(), snapshot.getTerm());
    }
    setBaseMembership(snapshot.getIndex(), snapshot.getMembership());
    barriers.setBase(snapshot.getIndex(), snapshot.getBarriersList());
    requiredIndex = Math.max(requiredIndex, snapshot.getRequiredIndex());
  }

  private void setBaseMembership(long index, Membership membership) {
    baseMembership = membership;
    membershipChanges.removeIf(change -> change.getIndex() <= index);
  }
}
