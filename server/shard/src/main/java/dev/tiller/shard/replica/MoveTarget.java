package dev.tiller.shard.replica;

import java.util.List;

/**
 * The members that a shard should have.
 *
 * @param leaderId 0, or the voter that joins first and takes over the leadership. An overloaded
 *     leader is thus relieved early, and sends only one snapshot.
 * @param urgent the shard is small and its leader is overloaded. For a few seconds at most, that
 *     leader admits almost no new work, which would compete with the snapshot and enlarge it.
 */
public record MoveTarget(List<Integer> voterIds, int leaderId, boolean urgent) {
  /** Copies {@code voterIds}. */
  public MoveTarget {
    voterIds = List.copyOf(voterIds);
  }

  /** Lets any of the voters lead. */
  public MoveTarget(List<Integer> voterIds) {
    this(voterIds, 0, false);
  }
}
