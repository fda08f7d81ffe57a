package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftStatus.AwaitedVoter;
import dev.tiller.raft.RaftStatus.WaitReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty voter in a group that grows from one voter or shrinks to one. */
class EmptyVoterTest {
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, true", "4, true", "5, false", "5, true"})
  void removedVotersWaitForTheDiskOfTheSoleVoter(int voterCount, boolean areRestarted) {
    TestCluster cluster = TestCluster.startWithLeader(voterCount);
    for (int id = voterCount; id > 1; id--) {
      cluster.removeMember(id);
    }
    cluster.commitEntry("x");
    if (areRestarted) {
      cluster.getReplicas().forEach(TestReplica::restart);
    }

    assertGroupWaitsForDisk(cluster, 1, 2);
  }

  @Test
  void sourceOfACompletedMoveWaitsForTheDiskOfTheTarget() {
    TestCluster cluster = TestCluster.startWithLeader(1);
    cluster.addVoter(2);
    cluster.transferLeadership(2);
    cluster.removeMember(1);
    cluster.commitEntry("x");

    assertGroupWaitsForDisk(cluster, 2, 1);
  }

  @Test
  void leaderWithAnUncommittedChangeToTwoVotersCountsNoEmptyVoter() {
    TestCluster cluster = TestCluster.startWithLeader(1);
    cluster.addVoter(2);
    cluster.addVoter(3);
    cluster.partitionNetwork(1);
    cluster.removeMember(3);
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.commitEntry("x");
    cluster.getReplica(2).restartWithDisk(new TestDisk());
    cluster.partitionNetwork(3);

    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.healNetwork();
    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void removedFourthVoterFormsNoQuorumWithALaggingAndAnEmptyVoter() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.addVoter(4);
    cluster.partitionNetwork(3, 4);
    cluster.removeMember(4);
    cluster.commitEntry("x");
    cluster.getReplica(2).crash();
    cluster.getReplica(1).restartWithDisk(new TestDisk());
    cluster.healNetwork();

    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.getReplica(2).restart();
    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningSourceRepairsATargetThatIsEmptiedBeforeItLeads(boolean isPromotionCommitted) {
    TestCluster cluster = TestCluster.startWithLeader(1);
    cluster.commitEntry("x");
    cluster.waitUntil(() -> cluster.getNode(1).addLearner(2));
    cluster.waitUntil(() -> cluster.getNode(1).promoteLearner(2));
    if (isPromotionCommitted) {
      cluster.advanceTime(2 * TICK_MS);
    }
    cluster.getReplica(2).crash();
    cluster.advanceTime(CONVERGENCE_MS);

    cluster.getReplica(2).restartWithDisk(new TestDisk());
    cluster.commitEntry("y");

    assertThat(cluster.getReplica(2).getAppliedPayloads()).containsExactly("x", "y");
  }

  /** Starts {@code emptiedId} without its disk, and then with it. Entry "x" must be committed. */
  private static void assertGroupWaitsForDisk(TestCluster cluster, int emptiedId, int staleId) {
    TestDisk disk = cluster.getReplica(emptiedId).disk.copy();
    cluster.getReplica(emptiedId).restartWithDisk(new TestDisk());
    cluster.healNetwork();

    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.findLeader()).isEmpty();
    assertThat(cluster.getNode(staleId).getStatus().awaitedVoters())
        .contains(new AwaitedVoter(emptiedId, WaitReason.EMPTY));

    cluster.getReplica(emptiedId).restartWithDisk(disk);
    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x");
  }
}
