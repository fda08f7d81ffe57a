package dev.tiller.raft;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Constructs and queries {@link Membership} values. */
public final class Memberships {
  /** Limit on the voters and learners of one group together. */
  public static final int MAX_MEMBERS = 16;

  private Memberships() {}

  /** Returns the first membership of a group whose voters are {@code voterIds}. */
  public static Membership ofVoters(Collection<Integer> voterIds) {
    List<Integer> sortedIds = voterIds.stream().distinct().sorted().toList();
    if (sortedIds.isEmpty() || sortedIds.size() > MAX_MEMBERS || sortedIds.get(0) < 1) {
      throw new IllegalArgumentException(
          "voterIds " + voterIds + " must hold 1 to " + MAX_MEMBERS + " positive IDs");
    }
    return Membership.newBuilder().addAllVoters(sortedIds).build();
  }

  public static boolean isVoter(Membership membership, int replicaId) {
    return membership.getVotersList().contains(replicaId);
  }

  public static boolean isLearner(Membership membership, int replicaId) {
    return membership.getLearnersList().contains(replicaId);
  }

  public static boolean isMember(Membership membership, int replicaId) {
    return isVoter(membership, replicaId) || isLearner(membership, replicaId);
  }

  /** Returns the voters followed by the learners. */
  public static List<Integer> listMembers(Membership membership) {
    return Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
        .toList();
  }

  static Membership addLearner(Membership membership, int replicaId) {
    return replaceLearners(membership, addId(membership.getLearnersList(), replicaId));
  }

  /** {@code absentId} is a voter that does not count, or {@link RaftNode#NO_REPLICA}. */
  static Membership promoteLearner(Membership membership, int replicaId, int absentId) {
    Membership promoted =
        create(
            addId(membership.getVotersList(), replicaId),
            removeId(membership.getLearnersList(), replicaId));
    if (absentId == RaftNode.NO_REPLICA || promoted.getVotersCount() % 2 == 1) {
      return promoted;
    }
    return promoted.toBuilder()
        .setReplacement(
            VoterReplacement.newBuilder().setPromotedId(replicaId).setAbsentId(absentId))
        .build();
  }

  /** Removes the demoted voter, and makes the learner a voter that is demoted instead. */
  static Membership replaceDemotedVoter(Membership membership, int learnerId) {
    Membership remaining = removeMember(membership, membership.getDemotion().getVoterId());
    return promoteLearner(remaining, learnerId, RaftNode.NO_REPLICA).toBuilder()
        .setDemotion(Demotion.newBuilder().setVoterId(learnerId))
        .build();
  }

  static Membership removeMember(Membership membership, int replicaId) {
    return isVoter(membership, replicaId)
        ? create(removeId(membership.getVotersList(), replicaId), membership.getLearnersList())
        : replaceLearners(membership, removeId(membership.getLearnersList(), replicaId));
  }

  static boolean isInReplacement(VoterReplacement replacement, int replicaId) {
    return replicaId == replacement.getPromotedId() || replicaId == replacement.getAbsentId();
  }

  private static Membership replaceLearners(Membership membership, List<Integer> learnerIds) {
    return membership.toBuilder().clearLearners().addAllLearners(learnerIds).build();
  }

  private static Membership create(List<Integer> voterIds, List<Integer> learnerIds) {
    return Membership.newBuilder().addAllVoters(voterIds).addAllLearners(learnerIds).build();
  }

  private static List<Integer> addId(List<Integer> ids, int addedId) {
    return Stream.concat(ids.stream(), Stream.of(addedId)).sorted().toList();
  }

  private static List<Integer> removeId(List<Integer> ids, int removedId) {
    return ids.stream().filter(id -> id != removedId).toList();
  }
}
