package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 3 is paused and replaced under its ID, and its first process then resumes. */
class ReplacedProcessTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);
  private final TestReplica replaced = cluster.getReplica(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedProcessFormsNoMajority(boolean isBarrierCompacted) {
    replaceProcess();
    if (isBarrierCompacted) {
      cluster.getReplica(2).writeCheckpoint(0);
      cluster.getReplica(2).restart();
      cluster.waitUntil(() -> cluster.getNode(2).isVerified());
    }

    cluster.reachesReplacedProcess = senderId -> senderId == 2;
    cluster.dropFilter = envelope -> envelope.involves(1) && envelope.involves(2);
    replaced.setPaused(false);
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.commitEntry("y");

    assertThat(cluster.waitForLeader().id).isEqualTo(1);
    assertThat(cluster.getNode(2).getStatus().awaitedVoters())
        .contains(new RaftStatus.AwaitedVoter(3, RaftStatus.WaitReason.UNVERIFIED));
  }

  @Test
  void uncommittedBarrierEntryDoesNotRestoreTheVerificationOfTheReplacedProcess() {
    replaceProcess();
    cluster.transferLeadership(2);
    cluster.reachesReplacedProcess = senderId -> senderId == 2;
    cluster.advanceTime((cluster.settings.electionTicks() + 1L) * TICK_MS);
    long lastIndex = cluster.getNode(2).getLastIndex();
    cluster.dropFilter = Envelope::hasEntries;
    replaced.setPaused(false);
    cluster.waitUntil(() -> cluster.getNode(2).getLastIndex() > lastIndex);

    cluster.dropFilter =
        envelope -> envelope.involves(2) && (envelope.involves(1) || envelope.hasEntries());
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.commitEntry("y");

    assertThat(cluster.getNode(2).getRole()).isNotEqualTo(Role.LEADER);
    assertThat(cluster.getNode(2).getLastIndex()).isEqualTo(lastIndex + 1);
  }

  @Test
  void replacedProcessIsVerifiedAgainOnceItsReplacementHasStopped() {
    replaceProcess();
    cluster.getReplica(3).crash();

    cluster.reachesReplacedProcess = senderId -> true;
    replaced.setPaused(false);
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.getReplica(1).crash();
    cluster.commitEntry("y");

    assertThat(replaced.getAppliedPayloads()).containsExactly("x", "y");
  }

  @Test
  void delayedResponseOfTheReplacedProcessDoesNotEndTheVerificationOfItsReplacement() {
    List<Envelope> messages = cluster.recordMessages();
    cluster.advanceTime(TICK_MS);
    Envelope response =
        messages.stream().filter(envelope -> envelope.isOnLink(3, 1)).findFirst().orElseThrow();
    replaceProcess();
    cluster.getReplica(2).crash();

    cluster.deliverMessage(response);
    cluster.advanceTime(TICK_MS);

    cluster.commitEntry("y");
    assertThat(cluster.getReplica(3).getAppliedPayloads()).containsExactly("x", "y");
  }

  @Test
  void vouchedProcessIsSupersededLikeAnyOther() {
    cluster.getReplica(1).crash();
    replaced.restart();
    replaced.node.vouchForDisk();
    cluster.commitEntry("w");
    cluster.getReplica(1).restart();
    cluster.waitUntil(() -> cluster.getNode(1).isVerified());
    if (cluster.waitForLeader().id != 1) {
      cluster.transferLeadership(1);
    }

    replacedProcessFormsNoMajority(false);
  }

  /** The uncommitted entries have higher indexes than the replacement's barrier entry. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void vouchedProcessThatReachedNoPeerIsSuperseded(int uncommittedEntryCount) {
    cluster.transferLeadership(3);
    cluster.partitionNetwork(3);
    for (int count = 0; count < uncommittedEntryCount; count++) {
      replaced.proposeEntry("uncommitted");
    }
    cluster.advanceTime(CONVERGENCE_MS);
    if (cluster.waitForLeader().id != 1) {
      cluster.transferLeadership(1);
    }
    replaced.restart();
    replaced.node.vouchForDisk();
    cluster.healNetwork();

    replacedProcessFormsNoMajority(true);
  }

  /** The child of a split can start as verified without knowing that entry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void vouchCoversABarrierEntryThatAnEarlierProcessNeverReceived(boolean startsVerified) {
    cluster.getReplica(2).crash();
    long lastIndex = cluster.getNode(1).getLastIndex();
    cluster.dropFilter = Envelope::hasEntries;
    replaced.restart();
    cluster.waitUntil(() -> cluster.getNode(1).getLastIndex() > lastIndex);
    replaced.crash();
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.healNetwork();
    replaced.restart();
    if (startsVerified) {
      replaced.createNode(Verification.VERIFIED);
    }
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(replaced.node.vouchForDisk()).isTrue();
    cluster.commitEntry("x");

    assertThat(replaced.getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void vouchDoesNotReinstateAReplacedProcess() {
    replaced.restart();
    cluster.waitUntil(() -> replaced.node.isVerified());
    replaceProcess();
    cluster.partitionNetwork(2);
    cluster.commitEntry("y");
    cluster.getReplica(1).crash();
    cluster.getReplica(3).crash();
    cluster.healNetwork();
    cluster.reachesReplacedProcess = senderId -> true;
    replaced.setPaused(false);
    cluster.advanceTime(CONVERGENCE_MS);

    replaced.node.vouchForDisk();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.findLeader()).as("a leader without the committed entry y").isEmpty();
  }

  private void replaceProcess() {
    replaced.setPaused(true);
    cluster.replaceProcess(3, new TestDisk());
    cluster.waitUntil(() -> cluster.getNode(3) != null && cluster.getNode(3).isVerified());
    cluster.commitEntry("x");
  }
}
