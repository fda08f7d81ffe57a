package dev.tiller.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step of a {@link Demotion}, or of its end. Safety needs only that each
 * step is one committed entry. The conditions keep a step from stalling the group.
 */
final class DemotionPlanner {
  private static final int VOTER_COUNT = 3;

  /** The remaining follower joins every quorum, so it must have answered a recent heartbeat. */
  private static final int MAX_PARTNER_SILENCE_TICKS = 2;

  /** A request for another change of voters suspends demotion for this many election timeouts. */
  private static final int SUSPENSION_TIMEOUT_COUNT = 3;

  private final LocalReplica local;
  private int suspendedTicks;

  DemotionPlanner(LocalReplica local) {
    this.local = local;
  }

  void onTick() {
    suspendedTicks = Math.max(0, suspendedTicks - 1);
  }

  /** Ends a demotion, whose quorum need not intersect those of other sets of voters. */
  void suspendDemotion() {
    suspendedTicks = SUSPENSION_TIMEOUT_COUNT * local.getSettings().electionTicks();
  }

  /** Returns the membership to propose, or null. */
  @Nullable Membership planStep(Replicator[] replicators, IntPredicate isAbsent) {
    Membership membership = local.getLog().getMembership();
    if (membership.getVotersCount() != VOTER_COUNT) {
      return null;
    }
    List<FollowerProgress> followers =
        Arrays.stream(replicators)
            .map(Replicator::getProgress)
            .filter(FollowerProgress::isVoter)
            .toList();
    return membership.hasDemotion()
        ? continueDemotion(membership, followers)
        : startDemotion(membership, followers, isAbsent);
  }

  private @Nullable Membership startDemotion(
      Membership membership, List<FollowerProgress> followers, IntPredicate isAbsent) {
    for (FollowerProgress follower : followers) {
      if (suspendedTicks == 0
          && follower.getSilenceTicks() >= getMinSilenceTicks()
          && (follower.getSilenceTicks() >= local.getSettings().demotionTicks()
              || isAbsent.test(follower.getId()))
          && canCommitWithout(follower.getId(), followers)) {
        return withDemotion(membership, follower.getId(), true);
      }
    }
    return null;
  }

  private @Nullable Membership continueDemotion(
      Membership membership, List<FollowerProgress> followers) {
    int voterId = membership.getDemotion().getVoterId();
    boolean shouldEnd =
        suspendedTicks > 0
            || followers.stream().noneMatch(other -> other.getId() == voterId && !isPresent(other));
    if (membership.getDemotion().getJoint()) {
      return shouldEnd
          ? membership.toBuilder().clearDemotion().build()
          : withDemotion(membership, voterId, false);
    }
    // The returning voter need not have caught up: the other two commit both steps.
    return shouldEnd && canCommitWithout(voterId, followers)
        ? withDemotion(membership, voterId, true)
        : null;
  }

  private boolean isPresent(FollowerProgress follower) {
    return follower.wasHeard() && follower.getSilenceTicks() < getMinSilenceTicks();
  }

  /** Leaves time for the pre-vote of a voter that lacks only its link to the leader. */
  private int getMinSilenceTicks() {
    RaftSettings settings = local.getSettings();
    return Math.min(settings.demotionTicks(), 2 * settings.electionTicks());
  }

  /** Returns whether the voters other than {@code voterId} are a joint quorum. */
  private boolean canCommitWithout(int voterId, List<FollowerProgress> followers) {
    return (voterId == local.getId() || local.isVerified())
        && followers.stream()
            .filter(follower -> follower.getId() != voterId)
            .allMatch(
                follower ->
                    follower.hasConfirmedVerification()
                        && follower.getIdleTicks() <= MAX_PARTNER_SILENCE_TICKS
                        && follower.getMatchIndex() >= local.getLog().getCommitIndex());
  }

  private static Membership withDemotion(Membership membership, int voterId, boolean isJoint) {
    return membership.toBuilder()
        .setDemotion(Demotion.newBuilder().setVoterId(voterId).setJoint(isJoint))
        .build();
  }
}
