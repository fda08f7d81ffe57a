package dev.tiller.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between two replicas of one group. It may be lost, delayed, reordered or duplicated.
 *
 * @param incarnation the random, non-zero identity of the sender's current run
 */
public record RaftMessage(
    int senderId,
    long term,
    long incarnation,
    Verification verification,
    ProcessClaim claim,
    Body body) {
  /** The part of a message that depends on its type. */
  public sealed interface Body {}

  /**
   * Replicates entries. Without entries it is a heartbeat, which also detects lost requests.
   *
   * @param verifiedIncarnation if non-zero, this incarnation of the receiver was verified by the
   *     entry at {@code verifiedIndex}
   * @param committedState the leader's, until the receiver has reported that it is verified
   */
  public record AppendRequest(
      long previousIndex,
      long previousTerm,
      List<Entry> entries,
      long commitIndex,
      long verifiedIncarnation,
      long verifiedIndex,
      @Nullable SnapshotMetadata committedState)
      implements Body {
    public AppendRequest withEntries(List<Entry> newEntries) {
      return new AppendRequest(
          previousIndex,
          previousTerm,
          newEntries,
          commitIndex,
          verifiedIncarnation,
          verifiedIndex,
          committedState);
    }

    /** Returns the total size of the entries. */
    public int getSizeBytes() {
      int sizeBytes = 0;
      for (int i = 0; i < entries.size(); i++) {
        sizeBytes += entries.get(i).getSizeBytes();
      }
      return sizeBytes;
    }
  }

  /**
   * Accepts or rejects append requests.
   *
   * @param acceptedIndex the follower's log equals the leader's up to this index
   * @param durableIndex the flushed part of {@code acceptedIndex}: the acknowledgement
   * @param rejectedIndex if non-zero, the previous index of a request that did not match the log
   * @param hintIndex with a rejection, the follower's last entry that can still match the leader's
   */
  public record AppendResponse(
      long acceptedIndex, long durableIndex, long rejectedIndex, long hintIndex, long hintTerm)
      implements Body {}

  /** Refuses an append request: the sender and the leader have committed different entries. */
  public record HistoryConflict() implements Body {}

  /** A pre-vote carries the sender's current term and changes no term. */
  public record VoteRequest(boolean preVote, long lastIndex, long lastTerm, long commitIndex)
      implements Body {}

  /** Answers the request that had {@code candidateTerm} and {@code candidateIncarnation}. */
  public record VoteResponse(
      boolean preVote, boolean granted, long candidateTerm, long candidateIncarnation)
      implements Body {}

  /** Completes a leadership transfer: the receiver starts an election without a pre-vote. */
  public record TimeoutNow() implements Body {}

  public RaftMessage withBody(Body newBody) {
    return new RaftMessage(senderId, term, incarnation, verification, claim, newBody);
  }

  public RaftMessage withVerification(Verification newVerification) {
    return new RaftMessage(senderId, term, incarnation, newVerification, claim, body);
  }

  public boolean isPreVoteRequest() {
    return body instanceof VoteRequest request && request.preVote();
  }

  /**
   * Returns whether a broker that holds no replica of the group must create a stateless one to
   * handle this message. A candidate that is ahead of the tombstone may need this broker's vote:
   * the broker may have been added again and then rolled back.
   *
   * @param tombstone the default instance if the broker has none
   */
  public boolean requiresReplica(Tombstone tombstone) {
    return body instanceof AppendRequest
        || (body instanceof VoteRequest request
            && LogPosition.of(tombstone).isBefore(LogPosition.of(request)));
  }

  public boolean hasEntries() {
    return !getEntries().isEmpty();
  }

  /** Lets the caller keep this message until {@link #releasePayloads}. */
  public void retainPayloads() {
    getEntries().forEach(entry -> entry.payload().retain());
  }

  public void releasePayloads() {
    getEntries().forEach(entry -> entry.payload().release());
  }

  private List<Entry> getEntries() {
    return body instanceof AppendRequest request ? request.entries() : List.of();
  }
}
