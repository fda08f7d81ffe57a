package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class ElectionTest {
  private static final int SEED_COUNT = 1000;

  private static final int P99_INDEX = SEED_COUNT * 99 / 100;

  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void connectionResetElectsASuccessorWithoutWaitingForATick(int voterCount) {
    long[] durationsMs =
        measureFailovers(
            voterCount,
            failingCluster -> {
              failingCluster.getReplica(1).crash();
              // A reset follows the last message on its connection.
              failingCluster.advanceTime(3);
              failingCluster.resetConnections(1);
            });

    assertThat(durationsMs[P99_INDEX]).isLessThan(TICK_MS / 2);
    assertThat(durationsMs[SEED_COUNT - 1]).isLessThan(TICK_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void pausedLeaderIsReplacedAfterOneElectionTimeout(int voterCount) {
    long[] durationsMs =
        measureFailovers(
            voterCount, failingCluster -> failingCluster.getReplica(1).setPaused(true));

    assertThat(durationsMs[P99_INDEX]).isLessThan(1550);
  }

  @ParameterizedTest
  @CsvSource({"2, 1300", "60, 1900"})
  void leaderThatReceivesNothingIsReplacedAsSoonAsItStepsDown(int delayMs, int maxDurationMs) {
    long[] durationsMs =
        measureFailovers(
            3,
            failingCluster -> {
              failingCluster.networkDelayMs = () -> delayMs + failingCluster.random.nextInt(-1, 2);
              failingCluster.dropFilter = envelope -> envelope.receiverId() == 1;
              failingCluster.waitUntil(() -> failingCluster.getNode(1).getRole() != Role.LEADER);
            });

    assertThat(durationsMs[P99_INDEX]).isLessThan(maxDurationMs);
  }

  @Test
  void candidateThatCannotFlushItsTermLeavesTheNextElectionToOthers() {
    for (long seed = 1; seed <= 20; seed++) {
      TestCluster group = TestCluster.startWithLeader(3, RaftSettings.DEFAULTS, seed);
      group.commitEntry("x");
      long term = group.getNode(1).getTerm();
      group.getReplica(2).setDiskStalled(true);
      assertThat(group.getNode(1).transferLeadership(2)).isTrue();

      group.advanceTime(17 * TICK_MS);

      assertThat(group.findLeader()).as("seed %d", seed).isPresent();
      assertThat(group.getNode(1).getTerm()).isGreaterThan(term);
    }
  }

  @Test
  void candidateThatCannotFlushItsTermDoesNotCampaignAgainstAShorterLog() {
    for (long seed = 1; seed <= 40; seed++) {
      TestCluster group = TestCluster.startWithLeader(3, RaftSettings.DEFAULTS, seed);
      group.transferLeadership(3);
      group.dropFilter = envelope -> envelope.involves(2) && envelope.hasEntries();
      group.commitEntry("x");
      group.advanceTime(TICK_MS);
      group.getReplica(1).setDiskStalled(true);
      assertThat(group.getNode(3).transferLeadership(1)).isTrue();
      group.waitUntil(() -> group.getNode(3).getRole() != Role.LEADER);
      group.healNetwork();

      group.advanceTime(17 * TICK_MS);

      assertThat(group.findLeader().isPresent()).as("seed %d has a leader", seed).isTrue();
    }
  }

  @Test
  void leaderThatReceivesNothingIsReplacedSoonAfterItSuspectsItsFollowers() {
    TestCluster group = TestCluster.startWithLeader(3);
    group.advanceTime(20 * TICK_MS);
    group.dropFilter = envelope -> envelope.receiverId() == 1;
    group.advanceTime(3 * TICK_MS);

    group.getNode(1).onFollowerSuspected(2);
    group.getNode(1).onFollowerSuspected(3);
    group.advanceTime(5 * TICK_MS);

    assertThat(group.findLeader().map(leader -> leader.id)).contains(2);
  }

  @Test
  void leaderStaysIfItsSuspectedFollowersRespond() {
    TestCluster group = TestCluster.startWithLeader(3);
    group.advanceTime(20 * TICK_MS);
    long term = group.getNode(1).getTerm();

    group.getNode(1).onFollowerSuspected(2);
    group.getNode(1).onFollowerSuspected(3);
    group.advanceTime(20 * TICK_MS);

    assertThat(group.getNode(1).getServingTerm()).isEqualTo(term);
  }

  @Test
  void preVoteThatPrecedesTheVotersOwnResetIsGrantedWithoutARepetition() {
    // Replica 3 has the shorter log and, like one with an incomplete log, requests no pre-vote.
    cluster.dropFilter = envelope -> envelope.involves(1) && envelope.involves(3);
    cluster.getReplica(1).proposeEntry("x");
    cluster.advanceTime(5);
    cluster.getReplica(1).crash();
    cluster.dropFilter =
        envelope -> envelope.getSenderId() == 3 && envelope.message().isPreVoteRequest();
    List<Envelope> messages = cluster.recordMessages();
    cluster.getNode(2).onConnectionReset(1);
    cluster.advanceTime(3);

    cluster.getNode(3).onConnectionReset(1);

    assertThat(cluster.waitForLeader().id).isEqualTo(2);
    assertThat(messages)
        .filteredOn(envelope -> envelope.receiverId() == 3 && envelope.message().isPreVoteRequest())
        .hasSize(1);
  }

  @Test
  void delayedPreVoteRequestsDoNotCancelBothCampaigns() {
    long[] durationsMs =
        measureFailovers(
            3,
            failingCluster -> {
              // The followers' requests cross, and arrive after the tie-break by ID has ended.
              failingCluster.networkDelayMs = () -> TICK_MS * 5 / 2;
              failingCluster.getReplica(1).crash();
              failingCluster.resetConnections(1);
            });

    // One election and the repair of the other follower's log take up to 11 delays of 250 ms.
    assertThat(durationsMs[P99_INDEX]).isLessThan(3000);
  }

  @Test
  void leaderThatReceivesNothingDoesNotCancelTheCampaignsOfItsSuccessors() {
    long[] durationsMs =
        measureFailovers(
            3,
            failingCluster -> {
              // A round trip outlasts the interval between the repetitions of a pre-vote request.
              failingCluster.networkDelayMs = () -> TICK_MS * 3 / 5;
              failingCluster.dropFilter = envelope -> envelope.receiverId() == 1;
              failingCluster.waitUntil(() -> failingCluster.getNode(1).getRole() != Role.LEADER);
            });

    assertThat(durationsMs[P99_INDEX]).isLessThan(5000);
  }

  @Test
  void isolatedLeaderStepsDownAndItsUncommittedEntryIsReplaced() {
    cluster.partitionNetwork(1);
    cluster.getReplica(1).proposeEntry("uncommitted");
    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(cluster.getNode(1).getRole()).isNotEqualTo(Role.LEADER);

    cluster.healNetwork();
    cluster.commitEntry("x");

    assertThat(cluster.getReplica(1).getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void followerThatCannotReachTheLeaderDoesNotDeposeIt() {
    long term = cluster.getNode(1).getTerm();
    cluster.dropFilter = envelope -> envelope.involves(1) && envelope.involves(3);
    cluster.getNode(3).onConnectionReset(1);
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.healNetwork();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getNode(1).getServingTerm()).isEqualTo(term);
  }

  @Test
  void lowestIdWithoutAQuorumDoesNotBlockTheElection() {
    TestCluster fiveVoters = TestCluster.startWithLeader(5);
    fiveVoters.getReplica(1).crash();
    fiveVoters.getReplica(5).crash();
    fiveVoters.dropFilter = envelope -> !envelope.involves(4);
    fiveVoters.resetConnections(1);

    assertThat(fiveVoters.waitForLeader().id).isEqualTo(4);
  }

  @Test
  void leaderWithAStalledDiskCommitsThroughFollowersAndThenStepsDown() {
    cluster.getReplica(1).setDiskStalled(true);
    cluster.commitEntry("x");
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.waitForLeader().id).isNotEqualTo(1);
  }

  @Test
  void transferCommitsPendingEntriesAndCompletesWithinATick() {
    cluster.getReplica(1).proposeEntry("x");
    assertThat(cluster.getNode(1).transferLeadership(3)).isTrue();
    long startMs = cluster.getNowMs();

    cluster.waitUntil(() -> cluster.getNode(1).getRole() != Role.LEADER);

    assertThat(cluster.getReplica(1).getAppliedPayloads()).containsExactly("x");
    assertThat(cluster.waitForLeader().id).isEqualTo(3);
    assertThat(cluster.getNowMs() - startMs).isLessThan(TICK_MS);
  }

  @Test
  void transferOutlastsAnElectionTimeoutWhileItsTargetCatchesUp() {
    long timeoutMs = (long) TICK_MS * cluster.settings.electionTicks();
    cluster.delayFilter = envelope -> envelope.getSenderId() == 3;
    for (String payload : new String[] {"x", "y"}) {
      cluster.getReplica(1).proposeEntry(payload);
      cluster.advanceTime(10);
    }
    long lastIndex = cluster.getNode(1).getLastIndex();
    assertThat(cluster.getNode(1).transferLeadership(3)).isTrue();

    cluster.advanceTime(timeoutMs * 2 / 3);
    cluster.releaseMessages(envelope -> envelope.getDurableIndex() < lastIndex);
    cluster.advanceTime(timeoutMs * 2 / 3);
    cluster.delayFilter = envelope -> false;
    cluster.releaseMessages(envelope -> true);
    cluster.advanceTime(TICK_MS);

    assertThat(cluster.waitForLeader().id).isEqualTo(3);
  }

  @Test
  void transferToAnUnreachableVoterTimesOut() {
    cluster.partitionNetwork(3);
    assertThat(cluster.getNode(1).transferLeadership(3)).isTrue();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getNode(1).isTransferringLeadership()).isFalse();
    assertThat(cluster.getNode(1).transferLeadership(3)).isFalse();
    assertThat(cluster.waitForLeader().id).isEqualTo(1);
  }

  /** Returns the sorted times from the fault until a successor serves, with an entry in flight. */
  private static long[] measureFailovers(int voterCount, Consumer<TestCluster> fault) {
    return LongStream.range(0, SEED_COUNT)
        .map(
            seed -> {
              TestCluster cluster =
                  TestCluster.startWithLeader(voterCount, RaftSettings.DEFAULTS, seed);
              cluster.networkDelayMs = () -> cluster.random.nextInt(1, 4);
              cluster.dropFilter = envelope -> cluster.random.nextBoolean();
              cluster.getReplica(1).proposeEntry("x");
              cluster.healNetwork();
              long startMs = cluster.getNowMs();
              fault.accept(cluster);
              return waitForStableLeader(cluster) - startMs;
            })
        .sorted()
        .toArray();
  }

  /** Returns when the first leader that lasts for a tick began to serve. */
  private static long waitForStableLeader(TestCluster cluster) {
    while (true) {
      RaftNode leader = cluster.waitForLeader().node;
      long term = leader.getServingTerm();
      long servingSinceMs = cluster.getNowMs();
      cluster.advanceTime(TICK_MS);
      if (leader.getServingTerm() == term) {
        return servingSinceMs;
      }
    }
  }
}
