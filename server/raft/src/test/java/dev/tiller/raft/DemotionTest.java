package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftStatus.AwaitedVoter;
import dev.tiller.raft.RaftStatus.WaitReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 leads at first, and broker 3 is the voter that it demotes. */
class DemotionTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @BeforeEach
  void enableDemotion() {
    cluster.demotesVoters = true;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void groupResumesAfterOneOfThePairRestarts(int restartedId) {
    demoteThirdVoter();
    cluster.commitEntry("x");

    cluster.getReplica(restartedId).restart();

    assertGroupCommitsAfter("x");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void groupResumesAfterBothRestartAndOneIsRolledBack(int damagedId) {
    demoteThirdVoter();
    TestDisk backup = cluster.getReplica(damagedId).disk.copy();
    cluster.commitEntry("x");

    cluster.getReplica(damagedId).restartWithDisk(backup);
    cluster.getReplica(3 - damagedId).restart();

    assertGroupCommitsAfter("x");
  }

  @Test
  void verifiedVoterRepairsAnEmptyOne() {
    demoteThirdVoter();
    cluster.commitEntry("x");

    cluster.getReplica(1).restartWithDisk(new TestDisk());

    assertGroupCommitsAfter("x");
  }

  @Test
  void emptyAndUnverifiedVotersWaitForTheDemotedOne() {
    demoteThirdVoter();
    cluster.commitEntry("x");
    cluster.getReplica(1).restartWithDisk(new TestDisk());
    cluster.getReplica(2).restart();
    assertNoLeaderServes();

    cluster.healNetwork();

    assertGroupCommitsAfter("x");
  }

  @Test
  void demotedVoterFormsNoQuorumWithOneOfThePair() {
    demoteThirdVoter();
    cluster.commitEntry("x");

    cluster.partitionNetwork(1);

    assertNoLeaderServes();
    assertThat(cluster.getNode(2).getStatus().awaitedVoters())
        .containsExactly(
            new AwaitedVoter(1, WaitReason.UNREACHABLE), new AwaitedVoter(3, WaitReason.DEMOTED));
    cluster.healNetwork();
    assertGroupCommitsAfter("x");
  }

  /** With a demotion in one entry, brokers 1 and 2 would overwrite "x". */
  @Test
  void uncommittedDemotionCountsNoUnverifiedVoter() {
    cluster.partitionNetwork(3);
    cluster.demotesVoters = false;
    cluster.advanceTime(CONVERGENCE_MS);
    TestDisk backup = cluster.getReplica(2).disk.copy();
    cluster.partitionNetwork(1);
    assertThat(cluster.getNode(1).updateDemotion(voterId -> false)).isTrue();
    cluster.waitUntil(() -> cluster.findLeader().filter(leader -> leader.id != 1).isPresent());
    cluster.commitEntry("x");

    cluster.getReplica(2).restartWithDisk(backup);
    cluster.partitionNetwork(3);

    assertNoLeaderServes();
    cluster.healNetwork();
    assertGroupCommitsAfter("x");
  }

  /** With a promotion in one entry, brokers 2 and 3 would commit while 1 still has the demotion. */
  @Test
  void promotionNeedsBothOfThePair() {
    demoteThirdVoter();
    cluster.transferLeadership(2);
    cluster.commitEntry("x");

    cluster.partitionNetwork(1);
    cluster.getNode(2).recordPresence(3);
    assertThat(cluster.getNode(2).updateDemotion(voterId -> false)).isTrue();

    assertNoLeaderServes();
    cluster.healNetwork();
    assertGroupCommitsAfter("x");
  }

  @Test
  void voterIsPromotedBeforeItHasCaughtUp() {
    demoteThirdVoter();
    cluster.commitEntry("x");
    cluster.dropFilter = envelope -> envelope.involves(3) && envelope.hasEntries();

    cluster.advanceTime(4 * TICK_MS);
    cluster.partitionNetwork(1);
    cluster.advanceTime(CONVERGENCE_MS);

    assertGroupCommitsAfter("x");
  }

  @Test
  void voterIsNotDemotedWhileTheOtherFollowerIsUnverified() {
    cluster.partitionNetwork(3);
    cluster.advanceTime((cluster.settings.demotionTicks() - 5L) * TICK_MS);

    cluster.getReplica(2).restart();

    assertNoLeaderServes();
    assertThat(cluster.getNode(1).getMembership().hasDemotion()).isFalse();
  }

  @Test
  void demotedVoterIsReplaced() {
    demoteThirdVoter();
    cluster.commitEntry("x");

    cluster.addVoter(4);
    cluster.removeMember(3);

    assertThat(cluster.getNode(4).getMembership().getVotersList()).containsExactly(1, 2, 4);
    cluster.getReplica(1).crash();
    assertGroupCommitsAfter("x");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void survivorMayBeRolledBackAtAnyTimeWhileTheDemotedVoterIsReplaced(int damagedId) {
    for (int delayMs = 0; delayMs < 3 * TICK_MS; delayMs++) {
      DemotionTest test = new DemotionTest();
      test.enableDemotion();
      test.rollBackDuringReplacement(damagedId, delayMs);
    }
  }

  @Test
  void replacedVoterFormsNoQuorumWithADiskFromBeforeItsDemotion() {
    TestDisk backup = cluster.getReplica(2).disk.copy();
    demoteThirdVoter();
    startReplacement();
    cluster.commitEntry("x");

    cluster.getReplica(2).restartWithDisk(backup);
    cluster.partitionNetwork(2, 3);

    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.getNode(3).getTerm()).isEqualTo(backup.term);
    cluster.healNetwork();
    assertGroupCommitsAfter("x");
  }

  @Test
  void voterIsNotReplacedDuringAJointStep() {
    cluster.waitUntil(() -> cluster.getNode(1).addLearner(4));
    cluster.partitionNetwork(3);
    cluster.waitUntil(() -> cluster.checker.getCommittedMembership().hasDemotion());
    cluster.demotesVoters = false;
    cluster.advanceTime(3 * TICK_MS);

    assertThat(cluster.getNode(1).replaceDemotedVoter(4)).isFalse();
  }

  private void rollBackDuringReplacement(int damagedId, int delayMs) {
    demoteThirdVoter();
    TestDisk backup = cluster.getReplica(damagedId).disk.copy();
    cluster.commitEntry("x");
    startReplacement();
    cluster.advanceTime(delayMs);

    cluster.getReplica(damagedId).restartWithDisk(backup);

    assertGroupCommitsAfter("x");
  }

  private void startReplacement() {
    cluster.waitUntil(() -> cluster.getNode(1).addLearner(4));
    cluster.waitUntil(() -> cluster.getNode(1).replaceDemotedVoter(4));
    assertThat(cluster.getNode(1).getMembership().getVotersList()).containsExactly(1, 2, 4);
  }

  private void demoteThirdVoter() {
    cluster.partitionNetwork(3);
    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.checker.getCommittedMembership().getDemotion())
        .isEqualTo(Demotion.newBuilder().setVoterId(3).build());
  }

  private void assertNoLeaderServes() {
    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.findLeader()).isEmpty();
  }

  private void assertGroupCommitsAfter(String earlierPayload) {
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.commitEntry("last");
    assertThat(cluster.waitForLeader().getAppliedPayloads())
        .containsExactly(earlierPayload, "last");
  }
}
