package dev.tiller.shard.replica;

import dev.tiller.shard.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One local replica's view of its shard.
 *
 * @param range null for a replica without state, which waits for a snapshot
 * @param leaderId 0 if unknown
 * @param membership the newest one in the log, or the applied one if no leader is known
 * @param damaged it cannot read all of its rows
 * @param stall on a leader: why it does not serve some requests
 * @param laggingFollowerIds on a leader: members that are silent, unverified or far behind
 * @param inactiveLearnerIds on a leader: learners without a response within the election timeout
 * @param awaitedBrokers without a leader: the voters that keep the shard from forming a quorum
 * @param operationCount the sum over every service that this replica has run since it started
 * @param waitingSendCount on a leader: the messages that wait for admission, here or in producers
 * @param approximateBytes the size of the rows, some seconds old
 * @param rangeVersion that of the last merge into the shard or an ancestor, or 0
 */
public record ReplicaStatus(
    int shardId,
    @Nullable KeyRange range,
    Role role,
    long term,
    int leaderId,
    Members membership,
    boolean verified,
    boolean damaged,
    Stall stall,
    long appliedIndex,
    List<Integer> laggingFollowerIds,
    List<Integer> inactiveLearnerIds,
    List<AwaitedBroker> awaitedBrokers,
    long operationCount,
    long waitingSendCount,
    long approximateBytes,
    long rangeVersion) {

  /** A replica's part in its shard. */
  public enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /**
   * A shard's replicas, as broker IDs in ascending order.
   *
   * @param index increases with each change of one shard's committed membership
   * @param committed false while the change can still be undone by an election
   * @param demotedVoterId the voter without which this replica's log forms quorums, or 0
   * @param latestVoterCount the number of voters with which this replica's log forms quorums.
   *     Without a leader, {@code voterIds} has the applied ones instead.
   */
  public record Members(
      List<Integer> voterIds,
      List<Integer> learnerIds,
      long index,
      boolean committed,
      int demotedVoterId,
      int latestVoterCount) {}

  /** A voter that does not count towards an ordinary quorum. */
  public record AwaitedBroker(int brokerId, WaitReason reason) {}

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

  /** What a leader has waited for, for longer than load explains. */
  public enum Stall {
    NONE,
    /** The shard has evidence that it lost committed data, and serves nothing until a recovery. */
    ROLLED_BACK,
    /** No quorum accepts or flushes its entries. */
    COMMIT,
    /** It refuses or delays sends until the WAL or a checkpoint makes progress. */
    WRITE,
    /** A read from the checkpoint store. */
    READ,
    /** Its service has not loaded its state. */
    RECOVERY,
    /**
     * A shard that stores the outputs or states of commits, which it refuses or delays meanwhile.
     */
    OUTPUT_SPACE,
    /** A shard that stores the sends that it forwards, which it refuses or delays meanwhile. */
    FORWARDING_SPACE
  }
}
