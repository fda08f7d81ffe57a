package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftMessage.AppendRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log grows by at least 500 bytes per disk operation, and {@code maxAppendBytes} is 200. */
class LogReadTest {
  private static final RaftSettings SETTINGS = new RaftSettings(10, 60, 200, 5000, 300);
  private static final String PAYLOAD = "p".repeat(100);
  private static final int DISK_DELAY_MS = 5;
  private static final int MAX_LAG_ENTRIES = 50;
  private static final int SLOW_READ_MS = 3000;
  private static final int HANG_MS = 600_000;

  private final TestCluster cluster = TestCluster.startWithLeader(3, SETTINGS, 1);
  private final RaftNode leader = cluster.getNode(1);

  @Test
  void replicasApplyEvictedEntriesAsFastAsTheyAreAppended() {
    proposeEntriesForMs(1000);

    for (int replicaId = 1; replicaId <= 3; replicaId++) {
      assertThat(leader.getLastIndex() - cluster.getNode(replicaId).getAppliedIndex())
          .as("unapplied entries of replica %d", replicaId)
          .isLessThan(MAX_LAG_ENTRIES);
    }
  }

  @Test
  void followerCatchesUpFromTheWalInRequestsOfLimitedSize() {
    cluster.getReplica(3).setDiskStalled(true);
    proposeEntriesForMs(200);
    cluster.getReplica(3).setDiskStalled(false);
    List<Envelope> messages = cluster.recordMessages();

    proposeEntriesForMs(1000);

    assertThat(leader.getLastIndex() - cluster.getNode(3).getLastIndex())
        .isLessThan(MAX_LAG_ENTRIES);
    assertThat(cluster.eventCounts).doesNotContainKey("snapshot");
    assertThat(messages)
        .noneMatch(
            envelope ->
                envelope.message().body() instanceof AppendRequest request
                    && request.entries().size() > SETTINGS.maxAppendBytes() / PAYLOAD.length());
  }

  @Test
  void followerCatchesUpWhileTheQuorumUsesItsWholeWindow() {
    cluster.diskDelayMs = () -> DISK_DELAY_MS;
    cluster.getReplica(3).setDiskStalled(true);
    saturateWindowForMs(300);
    cluster.getReplica(3).setDiskStalled(false);

    saturateWindowForMs(1500);

    assertThat(leader.getCommitIndex() - cluster.getNode(3).getLastIndex())
        .isLessThan(MAX_LAG_ENTRIES);
    assertThat(cluster.eventCounts).doesNotContainKey("snapshot");
  }

  @Test
  void followerWithTenTimesTheQuorumsLatencyKeepsUpWithASmallWindow() {
    cluster.diskDelayMs = () -> DISK_DELAY_MS;
    for (int round = 0; round < 60; round++) {
      cluster.getReplica(3).setDiskStalled(true);
      saturateWindowForMs(9 * DISK_DELAY_MS);
      cluster.getReplica(3).setDiskStalled(false);
      saturateWindowForMs(DISK_DELAY_MS);
    }

    assertThat(leader.getCommitIndex() - cluster.getNode(3).getLastIndex())
        .isLessThan(20 * MAX_LAG_ENTRIES);
    assertThat(cluster.eventCounts).doesNotContainKey("snapshot");
  }

  @Test
  void leaderWhoseReadsHangIsReplacedIfItsQuorumNeedsThem() {
    TestCluster group = startWithLaggingFollowers(HANG_MS, 0);
    long startMs = group.getNowMs();

    group.waitUntil(() -> group.findLeader().filter(replica -> replica.id != 1).isPresent());

    assertThat(group.getNowMs() - startMs).isLessThan(4000);
    group.commitEntry("x");
  }

  @Test
  void leadersWithEquallySlowReadsDoNotKeepReplacingEachOther() {
    TestCluster group = startWithLaggingFollowers(SLOW_READ_MS, SLOW_READ_MS);

    group.advanceTime(3 * TestCluster.CONVERGENCE_MS);

    assertThat(group.getNode(5).getLastIndex()).isEqualTo(group.getNode(2).getLastIndex());
    assertThat(group.getNode(5).getTerm()).isLessThan(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWithAStalledReadStaysIfNoElectionWouldHelp(boolean isOtherFollowerDown) {
    cluster.partitionNetwork(3);
    proposeEntriesForMs(20);
    cluster.advanceTime(TestCluster.TICK_MS * 3);
    long term = leader.getTerm();
    cluster.getReplica(1).setExtraReadDelayMs(HANG_MS);
    cluster.healNetwork();
    if (isOtherFollowerDown) {
      cluster.getReplica(2).crash();
    }

    cluster.advanceTime(TestCluster.CONVERGENCE_MS);

    assertThat(cluster.getNode(3).getLastIndex()).isLessThan(leader.getLastIndex());
    assertThat(leader.getServingTerm()).isEqualTo(term);
  }

  /** Of five voters, the third is down and the last two lack entries that are not in memory. */
  private static TestCluster startWithLaggingFollowers(long leaderReadMs, long followerReadMs) {
    TestCluster group = TestCluster.startWithLeader(5, SETTINGS, 1);
    group.partitionNetwork(4, 5);
    for (int index = 0; index < 6; index++) {
      group.commitEntry(PAYLOAD + index);
    }
    group.getReplicas().forEach(replica -> replica.setExtraReadDelayMs(followerReadMs));
    group.getReplica(1).setExtraReadDelayMs(leaderReadMs);
    group.healNetwork();
    group.getReplica(3).crash();
    return group;
  }

  private void saturateWindowForMs(int durationMs) {
    long windowEntryCount = SETTINGS.maxInflightBytes() / PAYLOAD.length();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      while (leader.getLastIndex() - leader.getCommitIndex() < 2 * windowEntryCount) {
        cluster.getReplica(1).proposeEntry(PAYLOAD);
      }
      cluster.advanceTime(1);
    }
  }

  private void proposeEntriesForMs(int durationMs) {
    cluster.diskDelayMs = () -> DISK_DELAY_MS;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      cluster.getReplica(1).proposeEntry(PAYLOAD);
      cluster.advanceTime(1);
    }
  }
}
