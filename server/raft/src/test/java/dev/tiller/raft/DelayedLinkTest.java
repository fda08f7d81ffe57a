package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A quorum needs a link whose delay exceeds the election timeout. Time is simulated. */
class DelayedLinkTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @Test
  void newLeaderWaitsForAFirstResponseThatASlowFrameDelays() {
    cluster.getReplica(1).crash();
    cluster.waitUntil(() -> findLeaderNode(cluster) != null);
    RaftNode leader = findLeaderNode(cluster);
    int followerId = leader.getLeaderId() == 2 ? 3 : 2;
    long term = leader.getTerm();
    cluster.delayFilter = envelope -> envelope.getSenderId() == followerId;

    repeatEachTick(30, () -> leader.onSlowTransfer(followerId));
    assertThat(leader.getRole()).isEqualTo(Role.LEADER);
    assertThat(leader.getServingTerm()).isZero();

    cluster.healNetwork();
    cluster.advanceTime(3 * TICK_MS);
    assertThat(leader.getServingTerm()).isEqualTo(term);
  }

  @Test
  void backlogKeepsALeaderForTenElectionTimeoutsAndCommitsNothing() {
    RaftNode leader = isolateLeader();
    long commitIndex = leader.getCommitIndex();
    cluster.getReplica(1).proposeEntry("x");

    repeatEachTick(95, () -> leader.onLinkBacklog(2));
    assertThat(leader.getRole()).isEqualTo(Role.LEADER);
    assertThat(leader.getCommitIndex()).isEqualTo(commitIndex);
    assertThat(cluster.findLeader().orElseThrow().id).as("the successor").isNotEqualTo(1);

    repeatEachTick(6, () -> leader.onLinkBacklog(2));
    assertThat(leader.getRole()).isNotEqualTo(Role.LEADER);
  }

  @ParameterizedTest
  @CsvSource({"false, 10", "true, 3"})
  void leaderStepsDownAsUsualOnceTheBacklogStopsMoving(boolean isSuspected, int timeoutTicks) {
    RaftNode leader = isolateLeader();
    repeatEachTick(30, () -> leader.onLinkBacklog(2));
    assertThat(leader.getRole()).isEqualTo(Role.LEADER);

    if (isSuspected) {
      leader.onFollowerSuspected(2);
    }
    cluster.advanceTime((long) timeoutTicks * TICK_MS);

    assertThat(leader.getRole()).isNotEqualTo(Role.LEADER);
  }

  @Test
  @ExpectedToFail(
      value = "A leader cannot tell its own slow link from slow links of all its followers",
      withExceptions = AssertionError.class)
  void leaderWithASlowInboundLinkYieldsToItsFollowers() {
    cluster.advanceTime(20 * TICK_MS);
    RaftNode leader = cluster.getNode(1);
    cluster.delayFilter = envelope -> envelope.receiverId() == 1;

    repeatEachTick(
        50,
        () -> {
          leader.onLinkBacklog(2);
          leader.onLinkBacklog(3);
        });

    assertThat(leader.getRole()).isNotEqualTo(Role.LEADER);
    assertThat(cluster.findLeader().orElseThrow().id).as("the successor").isNotEqualTo(1);
  }

  /** An election takes two round trips, and one more of each after a split vote. */
  @ParameterizedTest
  @CsvSource({"2, 2000", "3, 2000", "2, 4000", "3, 4000"})
  void votersWithEqualLogsElectALeader(int delayedReceiverId, int delayMs) {
    for (long seed = 1; seed <= 50; seed++) {
      TestCluster group = TestCluster.startWithLeader(3, RaftSettings.DEFAULTS, seed);
      group.commitEntry("x");
      group.getReplica(1).crash();
      group.advanceTime(3);
      group.messageObserver =
          envelope ->
              group.networkDelayMs = () -> envelope.receiverId() == delayedReceiverId ? delayMs : 1;
      group.resetConnections(1);
      long startMs = group.getNowMs();

      group.waitUntil(() -> findLeaderNode(group) != null);

      assertThat(group.getNowMs() - startMs).as("seed %d", seed).isLessThan(4L * delayMs + 3500);
    }
  }

  private RaftNode isolateLeader() {
    cluster.advanceTime(20 * TICK_MS);
    cluster.partitionNetwork(1);
    return cluster.getNode(1);
  }

  private void repeatEachTick(int tickCount, Runnable action) {
    for (int count = 0; count < tickCount; count++) {
      action.run();
      cluster.advanceTime(TICK_MS);
    }
  }

  private static RaftNode findLeaderNode(TestCluster group) {
    return group.getReplicas().stream()
        .filter(replica -> replica.isResponsive() && replica.node.getRole() == Role.LEADER)
        .map(replica -> replica.node)
        .findFirst()
        .orElse(null);
  }
}
