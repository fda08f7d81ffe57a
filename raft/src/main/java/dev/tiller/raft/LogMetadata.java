package dev.tiller.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * The terms and memberships of a log, without payloads. Its size grows with the number of terms and
 * membership changes, not of entries. The base is the entry before the first readable one.
 */
final class LogMetadata {
  private record TermStart(long index, long term) {}

  private final List<TermStart> termStarts = new ArrayList<>();
  private final List<Membership> membershipChanges = new ArrayList<>();
  private Membership baseMembership = Membership.getDefaultInstance();
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;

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

  SnapshotMetadata describeSnapshot(long index) {
    return SnapshotMetadata.newBuilder()
        .setIndex(index)
        .setTerm(getTerm(index))
        .setMembership(getMembership(index))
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
    }
  }

  void truncateAfter(long index) {
    if (index < lastIndex) {
      termStarts.removeIf(start -> start.index() > index);
      membershipChanges.removeIf(membership -> membership.getIndex() > index);
      lastIndex = index;
    }
  }

  void compactTo(long index) {
    setBaseMembership(index, getMembership(index));
    baseTerm = getTerm(index);
    baseIndex = index;
    termStarts.removeIf(start -> start.index() <= index);
  }

  /** Discards all entries and continues after the given one. */
  void reset(long index, long term) {
    termStarts.clear();
    membershipChanges.clear();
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
  }

  private void setBaseMembership(long index, Membership membership) {
    baseMembership = membership;
    membershipChanges.removeIf(change -> change.getIndex() <= index);
  }
}
