package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftMessage.TimeoutNow;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftStatus.AwaitedVoter;
import dev.tiller.raft.RaftStatus.WaitReason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's {@link SafetyChecker} also checks every step of these scripts. */
class RestartRuleTest {
  private TestCluster cluster = TestCluster.startWithLeader(3);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void groupRecoversFromFullPowerLoss(int voterCount) {
    cluster = TestCluster.startWithLeader(voterCount);
    cluster.commitEntry("x");

    cluster.getReplicas().forEach(TestReplica::restart);

    assertAllMembersHold("x");
  }

  @Test
  void fiveReplicasNeedFourAfterFullPowerLoss() {
    cluster = TestCluster.startWithLeader(5);
    cluster.commitEntry("x");
    cluster.getReplicas().forEach(TestReplica::crash);

    List.of(2, 3, 4).forEach(id -> cluster.getReplica(id).restart());
    assertNoLeaderServes();

    cluster.getReplica(5).restart();
    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void acknowledgedEntrySurvivesPowerLossWhileOtherReplicasArePaused() {
    cluster.partitionNetwork(3);
    cluster.getReplica(1).proposeEntry("x");
    cluster.waitUntil(() -> cluster.getReplica(1).getAppliedPayloads().contains("x"));
    cluster.getReplica(1).setPaused(true);
    cluster.getReplica(2).restart();
    cluster.healNetwork();
    assertNoLeaderServes();

    cluster.getReplica(1).setPaused(false);

    assertAllMembersHold("x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedAndLaggingReplicasWaitForTheIntactOne(boolean isDiskEmpty) {
    TestDisk damagedDisk = isDiskEmpty ? new TestDisk() : cluster.getReplica(2).disk.copy();
    cluster.partitionNetwork(3);
    cluster.commitEntry("x");
    cluster.getReplica(1).crash();
    cluster.getReplica(2).restartWithDisk(damagedDisk);
    cluster.healNetwork();

    assertNoLeaderServes();
    assertThat(cluster.getNode(3).getStatus().awaitedVoters())
        .containsExactly(
            new AwaitedVoter(1, WaitReason.UNREACHABLE),
            new AwaitedVoter(2, isDiskEmpty ? WaitReason.EMPTY : WaitReason.UNVERIFIED));

    cluster.getReplica(1).restart();
    assertAllMembersHold("x");
  }

  @Test
  void vouchingForADiskEndsTheWaitForALostReplica() {
    cluster.commitEntry("x");
    cluster.getReplica(1).crash();
    cluster.getReplica(2).restart();
    assertNoLeaderServes();

    cluster.getNode(2).vouchForDisk();

    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void votingInAnEnlargedQuorumDoesNotVerifyAReplica() {
    TestDisk backup = cluster.getReplica(2).disk.copy();
    cluster.partitionNetwork(3);
    cluster.commitEntry("x");
    cluster.getReplicas().forEach(TestReplica::restart);
    cluster.getReplica(2).restartWithDisk(backup);
    cluster.dropFilter = Envelope::hasEntries;
    cluster.waitUntil(() -> cluster.getNode(1).getRole() == Role.LEADER);
    cluster.advanceTime(3 * TICK_MS);
    cluster.getReplica(1).crash();
    cluster.healNetwork();

    assertNoLeaderServes();

    cluster.getReplica(1).restart();
    assertAllMembersHold("x");
  }

  @Test
  void delayedAcknowledgementDoesNotLetADeposedLeaderVerifyARolledBackReplica() {
    TestDisk backup = cluster.getReplica(3).disk.copy();
    cluster.dropFilter = envelope -> envelope.involves(1) && envelope.involves(3);
    cluster.delayFilter = envelope -> envelope.isOnLink(2, 1);
    cluster.getReplica(1).proposeEntry("e");
    cluster.advanceTime(10);
    long oldTerm = cluster.getNode(1).getTerm();
    cluster.getReplica(1).setPaused(true);
    cluster.commitEntry("x");

    cluster.partitionNetwork(2);
    cluster.advanceTime(10);
    cluster.getReplica(3).restartWithDisk(backup);
    cluster.getReplica(1).setPaused(false);
    cluster.advanceTime(2 * TICK_MS);
    cluster.releaseMessages(envelope -> envelope.message().term() == oldTerm);
    cluster.getReplica(1).proposeEntry("conflict");
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getReplica(1).getAppliedPayloads()).containsExactly("e");
    assertThat(cluster.getNode(3).isVerified()).isFalse();
    cluster.healNetwork();
    assertAllMembersHold("e", "x");
  }

  @Test
  void voteOfAnIncarnationThatStartedDuringTheElectionIsNotCounted() {
    TestDisk backup = cluster.getReplica(3).disk.copy();
    cluster.getReplica(1).restart();
    cluster.getReplica(3).restart();
    cluster.getReplica(2).restart();
    cluster.delayFilter = envelope -> envelope.isVoteRequest() && envelope.isOnLink(1, 3);
    cluster.getNode(1).startElection();
    cluster.advanceTime(TICK_MS);

    cluster.getReplica(3).restartWithDisk(backup);
    cluster.releaseMessages(envelope -> true);
    cluster.advanceTime(TICK_MS);

    assertThat(cluster.getNode(3).getTerm()).isEqualTo(cluster.getNode(1).getTerm());
    assertThat(cluster.getNode(1).getRole()).isEqualTo(Role.CANDIDATE);
  }

  @Test
  void enlargedQuorumDoesNotCommitAnEntryThatPrecedesTheBarriers() {
    cluster.getReplica(2).restart();
    cluster.getReplica(3).restart();
    cluster.getReplica(1).proposeEntry("x");
    long index = cluster.getNode(1).getLastIndex();
    cluster.dropFilter = Envelope::hasEntries;
    cluster.advanceTime(5 * TICK_MS);

    assertThat(cluster.getNode(1).getStatus().followers())
        .extracting(RaftStatus.FollowerStatus::matchIndex)
        .containsExactly(index, index);
    assertThat(cluster.getNode(1).getCommitIndex()).isLessThan(index);
    cluster.healNetwork();
    assertAllMembersHold("x");
  }

  @Test
  void restartedReplicaDoesNotVoteAgainInItsRecoveredTerm() {
    List<Envelope> messages = cluster.recordMessages();
    VoteRequest request = new VoteRequest(false, 9, 8, 0);
    cluster.partitionNetwork(3);

    for (int candidateId = 1; candidateId <= 2; candidateId++) {
      cluster
          .getReplica(3)
          .onMessage(
              new RaftMessage(
                  candidateId, 9, 0, Verification.UNVERIFIED, new ProcessClaim(-3, 0), request));
      cluster.advanceTime(10);
      cluster.getReplica(3).restart();
    }

    assertThat(messages)
        .filteredOn(Envelope::isVoteResponse)
        .extracting(Envelope::isGranted)
        .containsExactly(true, false);
  }

  @Test
  void rolledBackLeaderCannotWinItsTermAgain() {
    TestDisk backup = cluster.getReplica(2).disk.copy();
    cluster.dropFilter = Envelope::hasEntries;
    cluster.getNode(1).transferLeadership(2);
    cluster.waitUntil(() -> cluster.getNode(2).getRole() == Role.LEADER);
    long forgottenTerm = cluster.getNode(2).getTerm();

    cluster.getReplica(2).restartWithDisk(backup);
    cluster.healNetwork();
    cluster
        .getReplica(2)
        .onMessage(
            new RaftMessage(
                1,
                backup.term,
                0,
                Verification.UNVERIFIED,
                new ProcessClaim(-3, 0),
                new TimeoutNow()));

    assertThat(cluster.getNode(2).getTerm()).isEqualTo(forgottenTerm);
    assertThat(cluster.waitForLeader().node.getTerm()).isGreaterThan(forgottenTerm);
  }

  @Test
  void snapshotFromWhenAReplicaWasTheOnlyVoterDoesNotVerifyIt() {
    TestCluster grown = TestCluster.startWithLeader(1);
    TestDisk disk = grown.getReplica(1).disk.copy();
    List.of(2, 3).forEach(grown::addVoter);
    disk.wal.clear();
    disk.tombstone = grown.getNode(1).createTombstone();

    grown.getReplica(1).restartWithDisk(disk);

    assertThat(grown.getNode(1).isVerified()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerMembersDoNotReviveAMovedGroup(boolean areTombstonesLost) {
    TestDisk backup = cluster.getReplica(3).disk.copy();
    List.of(4, 5, 6).forEach(cluster::addVoter);
    cluster.transferLeadership(4);
    for (int id = 1; id <= 3; id++) {
      cluster.removeMember(id);
      assertThat(cluster.getReplica(id).isRemovedBy(cluster.getNode(4).getMembership())).isTrue();
      cluster.getReplica(id).deleteReplica();
      if (areTombstonesLost) {
        cluster.getReplica(id).restartWithDisk(new TestDisk());
      }
    }

    cluster.getReplica(3).restartWithDisk(backup);
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getNode(3).getTerm()).isEqualTo(backup.term);
    assertThat(cluster.waitForLeader().id).isEqualTo(4);
  }

  @Test
  void recreatedReplicaRefusesACandidateThatIsBehindItsTombstone() {
    cluster.partitionNetwork(3);
    cluster.commitEntry("x");
    cluster.getReplica(2).deleteReplica();
    cluster.waitUntil(() -> cluster.getNode(2) != null);
    cluster.getReplica(1).crash();
    cluster.healNetwork();
    List<Envelope> messages = cluster.recordMessages();

    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(messages)
        .filteredOn(envelope -> envelope.isOnLink(2, 3))
        .isNotEmpty()
        .noneMatch(Envelope::isGranted);
  }

  @Test
  void voterThatIsRolledBackToItsEarlierTombstoneStillCompletesTheEnlargedQuorum() {
    cluster.removeMember(3);
    cluster.getReplica(3).deleteReplica();
    TestDisk backup = cluster.getReplica(3).disk.copy();
    cluster.addVoter(3);
    cluster.commitEntry("x");

    cluster.getReplicas().forEach(TestReplica::restart);
    cluster.getReplica(3).restartWithDisk(backup);

    assertAllMembersHold("x");
  }

  @Test
  void childGroupIsVerifiedOnlyIfItsEntryFollowsTheVerificationOfTheParent() {
    cluster.commitEntry("first split");
    long firstSplitIndex = cluster.getNode(1).getLastIndex();
    cluster.getReplica(2).restart();
    cluster.waitUntil(() -> cluster.getNode(2).isVerified());
    cluster.commitEntry("second split");
    long secondSplitIndex = cluster.getNode(1).getLastIndex();

    assertThat(cluster.getNode(3).getVerificationAt(firstSplitIndex))
        .isEqualTo(Verification.VERIFIED);
    assertThat(cluster.getNode(2).getVerificationAt(firstSplitIndex))
        .isEqualTo(Verification.UNVERIFIED);
    assertThat(cluster.getNode(2).getVerificationAt(secondSplitIndex))
        .isEqualTo(Verification.VERIFIED);
  }

  private void assertNoLeaderServes() {
    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.findLeader()).isEmpty();
  }

  private void assertAllMembersHold(String... payloads) {
    cluster.advanceTime(CONVERGENCE_MS);
    for (int id : Memberships.listMembers(cluster.waitForLeader().node.getMembership())) {
      assertThat(cluster.getNode(id).isVerified()).isTrue();
      assertThat(cluster.getReplica(id).getAppliedPayloads()).containsExactly(payloads);
    }
  }
}
