package dev.tiller.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The barrier entries of one log. Of those in its compacted part, it keeps the last for each
 * replica ID, also for former members, whose processes can be added again.
 */
public final class Barriers {
  // Bounds the size of a barrier entry.
  private static final int MAX_PREDECESSOR_COUNT = 32;

  private final Map<Integer, Barrier> baseBarriers = new TreeMap<>();
  private final List<Barrier> loggedBarriers = new ArrayList<>();
  private Map<Integer, Barrier> lastBarriers = new TreeMap<>();

  Barriers() {}

  /** Updates {@code state} with an applied barrier entry. */
  public static void applyBarrier(SnapshotMetadata.Builder state, Barrier barrier) {
    Map<Integer, Barrier> barriers = mapByReplica(state.getBarriersList());
    barriers.put(barrier.getReplicaId(), barrier);
    state.clearBarriers().addAllBarriers(barriers.values());
  }

  /** Returns the last barrier entry of a replica ID in {@code state}, or the default instance. */
  static Barrier findBarrier(SnapshotMetadata state, int replicaId) {
    return mapByReplica(state.getBarriersList())
        .getOrDefault(replicaId, Barrier.getDefaultInstance());
  }

  /** Returns the last position up to {@code barrier} that names another process, or 0. */
  static LogPosition findLastPositionOfOtherProcess(Barrier barrier, long processId) {
    return barrier.getProcessId() == processId
        ? new LogPosition(barrier.getPreviousTerm(), barrier.getPreviousIndex())
        : new LogPosition(barrier.getTerm(), barrier.getIndex());
  }

  /** Returns whether the barrier entries show that two states belong to different logs. */
  public static boolean areConflicting(SnapshotMetadata earlier, SnapshotMetadata later) {
    Map<Integer, Barrier> unmatched = mapByReplica(earlier.getBarriersList());
    for (Barrier barrier : later.getBarriersList()) {
      Barrier expected =
          Objects.requireNonNullElse(
              unmatched.remove(barrier.getReplicaId()), Barrier.getDefaultInstance());
      if (!canContinueState(barrier, earlier, expected)) {
        return true;
      }
    }
    return !unmatched.isEmpty();
  }

  /**
   * Returns the predecessors of the entry after {@code last}, which may be the default instance.
   */
  static List<Barrier> listPredecessorsOfNext(Barrier last) {
    List<Barrier> history = listHistory(last);
    return history.subList(Math.max(0, history.size() - MAX_PREDECESSOR_COUNT), history.size());
  }

  /**
   * Returns whether a log with {@code last} can have had {@code state}, in which {@code expected}
   * is the last barrier entry of the same replica ID.
   */
  private static boolean canContinueState(Barrier last, SnapshotMetadata state, Barrier expected) {
    List<Barrier> history = listHistory(last);
    long previousIndex = 0;
    for (int i = history.size() - 1; i >= 0; i--) {
      Barrier barrier = history.get(i);
      if (barrier.getIndex() <= state.getIndex()) {
        return barrier.equals(removePredecessors(expected));
      }
      if (!canFollowTerm(barrier, state)) {
        return false;
      }
      previousIndex = barrier.getPreviousIndex();
    }
    return previousIndex > state.getIndex() || previousIndex == expected.getIndex();
  }

  private static boolean canFollowTerm(Barrier barrier, SnapshotMetadata state) {
    if (barrier.getTermStartIndex() == 0) {
      return true;
    }
    return barrier.getTermStartIndex() <= state.getIndex()
        ? barrier.getTerm() == state.getTerm()
        : barrier.getTerm() > state.getTerm();
  }

  private static List<Barrier> listHistory(Barrier last) {
    List<Barrier> history = new ArrayList<>(last.getPredecessorsList());
    if (last.getIndex() > 0) {
      history.add(removePredecessors(last));
    }
    return history;
  }

  private static Barrier removePredecessors(Barrier barrier) {
    return barrier.toBuilder().clearPredecessors().build();
  }

  /** Returns the last barrier entry of a replica ID, committed or not, or the default instance. */
  Barrier getLastBarrier(int replicaId) {
    return lastBarriers.getOrDefault(replicaId, Barrier.getDefaultInstance());
  }

  /** Returns the last barrier entry up to {@code index} of each replica ID. */
  Collection<Barrier> listBarriers(long index) {
    return mapBarriers(index).values();
  }

  void addBarrier(Barrier barrier) {
    loggedBarriers.add(barrier);
    lastBarriers.put(barrier.getReplicaId(), barrier);
  }

  void truncateAfter(long index) {
    if (loggedBarriers.removeIf(barrier -> barrier.getIndex() > index)) {
      lastBarriers = mapBarriers(index);
    }
  }

  /** Replaces the entries up to {@code index} by {@code barriers}. */
  void setBase(long index, Collection<Barrier> barriers) {
    baseBarriers.clear();
    baseBarriers.putAll(mapByReplica(barriers));
    loggedBarriers.removeIf(barrier -> barrier.getIndex() <= index);
    lastBarriers = mapBarriers(Long.MAX_VALUE);
  }

  private Map<Integer, Barrier> mapBarriers(long index) {
    Map<Integer, Barrier> barriers = new TreeMap<>(baseBarriers);
    for (Barrier barrier : loggedBarriers) {
      if (barrier.getIndex() <= index) {
        barriers.put(barrier.getReplicaId(), barrier);
      }
    }
    return barriers;
  }

  private static Map<Integer, Barrier> mapByReplica(Collection<Barrier> barriers) {
    Map<Integer, Barrier> barriersByReplica = new TreeMap<>();
    barriers.forEach(barrier -> barriersByReplica.put(barrier.getReplicaId(), barrier));
    return barriersByReplica;
  }
}
