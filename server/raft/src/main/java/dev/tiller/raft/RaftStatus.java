package dev.tiller.raft;

import java.util.List;

/**
 * One replica's view of its group, for operators and the controller.
 *
 * @param leaderId the leader's broker ID, or {@link RaftNode#NO_REPLICA}
 * @param followers the progress of every other member; empty unless this replica is the leader
 * @param awaitedVoters the voters that keep the group from forming a quorum; empty if this replica
 *     follows a leader or is in contact with a quorum. A leader lists its diverged members.
 */
public record RaftStatus(
    Role role,
    long term,
    int leaderId,
    Verification verification,
    long commitIndex,
    long lastIndex,
    Membership membership,
    List<FollowerStatus> followers,
    List<AwaitedVoter> awaitedVoters) {

  /**
   * The leader's view of another member.
   *
   * @param active whether the member responded within the election timeout
   * @param processId the process that responded last, or 0 before the first response
   */
  public record FollowerStatus(
      int replicaId, long matchIndex, boolean verified, boolean active, long processId) {}

  /** A voter that does not count towards an ordinary quorum. */
  public record AwaitedVoter(int replicaId, WaitReason reason) {}

  /** Why a voter does not count towards an ordinary quorum. */
  public enum WaitReason {
    /** It has not responded recently. */
    UNREACHABLE,
    /** It restarted, and its disk may have been rolled back. */
    UNVERIFIED,
    /** It restarted without any state, or with a known loss. */
    EMPTY,
    /** Its log omits writes, and lacks the entries that replace them, so it cannot lead. */
    INCOMPLETE,
    /** It has committed entries that the leader lacks, so the leader does not serve. */
    DIVERGED,
    /** It was demoted, so every quorum needs both other voters. */
    DEMOTED
  }
}
