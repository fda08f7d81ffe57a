package dev.tiller.raft;

import java.util.Map;
import java.util.TreeMap;

/**
 * The votes for a replica in its current term. They stay valid after its election timeout, since a
 * voter's flush can take longer, and also while it runs its next pre-vote.
 */
final class Candidacy {
  private final Map<Integer, Long> knownIncarnations;
  private final Map<Integer, Verification> votes = new TreeMap<>();

  /**
   * @param knownIncarnations by voter ID, those that were known before the votes were requested
   */
  Candidacy(Map<Integer, Long> knownIncarnations) {
    this.knownIncarnations = Map.copyOf(knownIncarnations);
  }

  /** Counts an unverified incarnation only if it was known at the start. See {@link Quorum}. */
  void addVote(RaftMessage grant) {
    Long knownIncarnation = knownIncarnations.get(grant.senderId());
    if (grant.verification() == Verification.VERIFIED
        || (knownIncarnation != null && knownIncarnation == grant.incarnation())) {
      votes.put(grant.senderId(), grant.verification());
    }
  }

  Map<Integer, Verification> getVotes() {
    return votes;
  }
}
