package dev.tiller.raft;

/**
 * Counts voters and decides whether they form a quorum. Elections, commits and check-quorum all use
 * this rule.
 *
 * <p>An ordinary quorum is a majority of verified voters. An enlarged quorum is a majority plus one
 * of any voters, so it still contains a majority if one disk was rolled back. The caller adds an
 * unverified voter only if it knew that incarnation before it made the request being answered. All
 * counted incarnations then existed at one moment, when at most one of them had a bad disk.
 *
 * <p>During a {@link VoterReplacement}, half of the voters are also an ordinary quorum if they are
 * verified and include neither of the two that it names. That is Raft's joint consensus.
 *
 * <p>During a {@link Demotion}, every quorum contains both other voters, so an intact one has every
 * committed entry and neither needs to be verified. An empty one may be a former member with a
 * stale tombstone, beside a disk that was rolled back to the demotion. It therefore counts only
 * beside a verified one, or in an enlarged quorum.
 *
 * <p>One of two voters may have removed the other and committed alone. With fewer than three
 * voters, an empty one therefore counts only if the caller's log is known to be complete.
 */
final class Quorum {
  private static final int MIN_REDUNDANT_VOTER_COUNT = 3;

  private final int voterCount;
  private final VoterReplacement replacement;
  private final Demotion demotion;
  private final int maxEmptyCount;
  private int pairCount;
  private boolean hasVerifiedPairVoter;
  private boolean hasEmptyPairVoter;
  private int jointCount;
  private int verifiedCount;
  private int unverifiedCount;
  private int emptyCount;

  /** See {@link LocalReplica#hasAllCommittedEntries} for the second parameter. */
  Quorum(Membership membership, boolean hasAllCommittedEntries) {
    voterCount = membership.getVotersCount();
    replacement = membership.getReplacement();
    demotion = membership.getDemotion();
    maxEmptyCount = requiresAllVoters(membership) && !hasAllCommittedEntries ? 0 : 1;
  }

  /** Returns whether every quorum of {@code membership} contains all of its voters. */
  static boolean requiresAllVoters(Membership membership) {
    return membership.getVotersCount() < MIN_REDUNDANT_VOTER_COUNT;
  }

  void addVoter(int voterId, Verification verification) {
    if (voterId != demotion.getVoterId()) {
      pairCount++;
      hasVerifiedPairVoter |= verification == Verification.VERIFIED;
      hasEmptyPairVoter |= verification == Verification.EMPTY;
    }
    if (verification == Verification.VERIFIED) {
      verifiedCount++;
      if (replacement.getPromotedId() != RaftNode.NO_REPLICA
          && !Memberships.isInReplacement(replacement, voterId)) {
        jointCount++;
      }
    } else if (verification == Verification.UNVERIFIED) {
      unverifiedCount++;
    } else {
      emptyCount++;
    }
  }

  boolean isReached() {
    if (demotion.getVoterId() == RaftNode.NO_REPLICA) {
      return isReachedWithoutDemotion();
    }
    boolean isPairSufficient = !demotion.getJoint() && (hasVerifiedPairVoter || !hasEmptyPairVoter);
    return pairCount == 2 && (isPairSufficient || isReachedWithoutDemotion());
  }

  private boolean isReachedWithoutDemotion() {
    int majority = voterCount / 2 + 1;
    // Two empty voters may be former members that lost their tombstones, so only one counts.
    int totalCount = verifiedCount + unverifiedCount + Math.min(maxEmptyCount, emptyCount);
    return verifiedCount >= majority
        || jointCount > (voterCount - 1) / 2
        || totalCount >= Math.min(voterCount, majority + 1);
  }
}
