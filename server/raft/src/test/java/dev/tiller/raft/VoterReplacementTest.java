package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts when broker 1 has appended the promotion of broker 4, and 3 is cut off. */
class VoterReplacementTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @BeforeEach
  void promoteBesideAnAbsentVoter() {
    cluster.partitionNetwork(3);
    cluster.advanceTime(20 * TICK_MS);
    cluster.waitUntil(() -> cluster.getNode(1).addLearner(4));
    cluster.waitUntil(() -> cluster.getNode(1).promoteLearner(4));
  }

  @Test
  void otherTwoVotersCommitAndElectWithoutThePromotedOne() {
    cluster.getReplica(4).crash();

    cluster.commitEntry("x");
    cluster.getNode(1).stepDown();
    cluster.commitEntry("y");

    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x", "y");
  }

  @Test
  void secondLearnerReplacesAPromotedOneThatIsLost() {
    cluster.getReplica(4).crash();

    cluster.addVoter(5);
    cluster.removeMember(3);
    cluster.commitEntry("x");

    assertThat(cluster.getNode(5).getMembership().getVotersList()).containsExactly(1, 2, 5);
  }

  @Test
  void newLeaderRemovesNoVoterInFavourOfThoseThatHaveNotAnswered() {
    TestCluster group = TestCluster.startWithLeader(5);
    group.partitionNetwork(4, 5);
    group.transferLeadership(2);

    assertThat(group.getNode(2).removeMember(3)).isFalse();

    group.commitEntry("x");
    group.healNetwork();
    group.removeMember(3);
    assertThat(group.getNode(2).getMembership().getVotersList()).containsExactly(1, 2, 4, 5);
  }

  @Test
  void promotedVoterAndTheLeaderAreNoQuorum() {
    cluster.partitionNetwork(1, 4);

    cluster.getReplica(1).proposeEntry("x");
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getReplica(1).getAppliedPayloads()).isEmpty();
  }

  @Test
  void restartedVoterDoesNotCountInTheJointQuorum() {
    cluster.commitEntry("x");
    cluster.getReplica(4).crash();

    cluster.getReplica(2).restart();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.findLeader()).isEmpty();
  }

  /** A direct removal would give brokers 3 and 4 a quorum that is disjoint from 1 and 2. */
  @Test
  void thirdVoterIsRemovedOnlyAfterTheReplacementHasEnded() {
    cluster.healNetwork();
    cluster.transferLeadership(4);
    cluster.commitEntry("x");
    cluster.partitionNetwork(3, 4);

    cluster.getNode(4).removeMember(1);
    cluster.getReplica(4).proposeEntry("lost");
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.commitEntry("y");
    cluster.healNetwork();
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.transferLeadership(4);
    cluster.removeMember(1);

    assertThat(cluster.getReplica(4).getAppliedPayloads()).containsExactly("x", "y");
    assertThat(cluster.getNode(4).getMembership().getVotersList()).containsExactly(2, 3, 4);
  }
}
