package dev.tiller.shard.replica;

import java.util.List;
import java.util.OptionalLong;

/**
 * The members that a shard should have.
 *
 * @param leaderId 0, or the voter that joins first and takes over the leadership. An overloaded
 *     leader is thus relieved early, and sends only one snapshot.
 * @param urgent the shard is small and its leader is overloaded. For a few seconds at most, that
 *     leader admits almost no new work, which would compete with the snapshot and enlarge it.
 * @param soleVoterProcessId if present, the only voter in {@code voterIds} is promoted or takes
 *     over only while its replica has this {@link ReplicaStatus#processId}. No replica matches 0.
 */
public record MoveTarget(
    List<Integer> voterIds, int leaderId, boolean urgent, OptionalLong soleVoterProcessId) {
  /** Copies {@code voterIds}. */
  public MoveTarget {
    voterIds = List.copyOf(voterIds);
  }

  /** Accepts any process of the voters. */
  public MoveTarget(List<Integer> voterIds, int leaderId, boolean urgent) {
    this(voterIds, leaderId, urgent, OptionalLong.empty());
  }

  /** Lets any of the voters lead. */
  public MoveTarget(List<Integer> voterIds) {
    this(voterIds, 0, false);
  }
}
