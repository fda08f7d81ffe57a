package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Elections whose votes outlast the election timeout. All durations are simulated time. */
class SlowVoteTest {
  private static final int SEED_COUNT = 100;

  @ParameterizedTest
  @CsvSource({
    "3, 2, 2000",
    "3, 3, 2000",
    "3, 2 3, 2000",
    "3, 2, 3000",
    "3, 3, 3000",
    "5, 3, 2000",
    "5, 5, 2000",
    "5, 3 4, 2000",
    "5, 3 4 5, 2000"
  })
  void bareMajorityWithSlowDisksElectsALeader(int voterCount, String slowIds, int flushMs) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      TestCluster cluster = TestCluster.startWithLeader(voterCount, RaftSettings.DEFAULTS, seed);
      cluster.networkDelayMs = () -> cluster.random.nextInt(1, 4);
      Arrays.stream(slowIds.split(" "))
          .forEach(id -> cluster.getReplica(Integer.parseInt(id)).setExtraFlushDelayMs(flushMs));
      // Any subset of the followers has the last entry.
      cluster.dropFilter = envelope -> cluster.random.nextBoolean();
      cluster.getReplica(1).proposeEntry("x");
      cluster.healNetwork();

      for (int id = 1; id <= voterCount / 2; id++) {
        cluster.getReplica(id).crash();
      }
      cluster.resetConnections(1);

      cluster.commitEntry("y");
    }
  }

  @Test
  void voterWithAHungDiskDoesNotDelayTheElectionOfOthers() {
    TestCluster cluster = TestCluster.startWithLeader(5);
    cluster.getReplica(5).setDiskStalled(true);
    cluster.transferLeadership(2);

    cluster.getReplica(2).crash();
    cluster.resetConnections(2);
    cluster.advanceTime(TICK_MS);

    assertThat(cluster.findLeader()).isPresent();
  }

  @Test
  void lateVoteElectsTheCandidateInItsTerm() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.getReplica(1).crash();
    cluster.getReplica(3).setDiskStalled(true);
    long term = cluster.getNode(2).getTerm();
    cluster.resetConnections(1);
    cluster.advanceTime(100 * TICK_MS);

    cluster.getReplica(3).setDiskStalled(false);

    assertThat(cluster.waitForLeader().node.getTerm()).isEqualTo(term + 1);
  }

  @Test
  void lateVoteOfAnIncarnationThatOnlyALaterPreVoteFoundIsNotCounted() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    TestDisk backup = cluster.getReplica(3).disk.copy();
    List.of(1, 2, 3).forEach(id -> cluster.getReplica(id).restart());
    cluster.delayFilter = envelope -> envelope.isVoteRequest() && envelope.isOnLink(1, 3);
    cluster.getNode(1).startElection();
    cluster.advanceTime(TICK_MS);
    long term = cluster.getNode(1).getTerm();
    cluster.getReplica(2).crash();
    cluster.getReplica(3).restartWithDisk(backup);
    List<Envelope> messages = cluster.recordMessages();
    cluster.advanceTime(20 * TICK_MS);
    assertThat(messages).anyMatch(envelope -> envelope.isOnLink(3, 1) && envelope.isGranted());

    cluster.releaseMessages(envelope -> true);
    cluster.advanceTime(TICK_MS);

    assertThat(messages).anyMatch(envelope -> envelope.isVoteResponse() && envelope.isGranted());
    assertThat(cluster.getNode(1).getTerm()).isEqualTo(term);
    assertThat(cluster.getNode(1).getRole()).isNotEqualTo(Role.LEADER);
  }

  @Test
  void lateVoteIsNotCountedAfterAnotherLeadersTerm() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.delayFilter = envelope -> envelope.isVoteResponse() && envelope.receiverId() == 2;
    cluster.getNode(1).transferLeadership(2);
    cluster.waitUntil(() -> cluster.getNode(1).getRole() != Role.LEADER);
    cluster.partitionNetwork(2);
    cluster.advanceTime(40 * TICK_MS);
    cluster.healNetwork();
    cluster.commitEntry("x");

    cluster.releaseMessages(envelope -> true);
    cluster.advanceTime(TICK_MS);

    assertThat(cluster.getNode(2).getRole()).isEqualTo(Role.FOLLOWER);
  }
}
