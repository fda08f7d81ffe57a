package dev.tiller.raft;

import static dev.tiller.raft.TestCluster.CONVERGENCE_MS;
import static dev.tiller.raft.TestCluster.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tiller.transport.buffer.SharedBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private static final RaftSettings SETTINGS = new RaftSettings(10, 60, 200, 500, 1000);
  private static final String PAYLOAD = "p".repeat(100);
  private static final int ENTRY_COUNT = 50;

  private final TestCluster cluster = TestCluster.startWithLeader(3, SETTINGS, 1);
  private final TestReplica leader = cluster.getReplica(1);

  @Test
  void entryCostsOneRequestAndOneResponsePerFollower() {
    List<Envelope> messages = cluster.recordMessages();
    cluster.waitUntil(() -> !messages.isEmpty());
    cluster.advanceTime(10);
    messages.clear();

    leader.proposeEntry("x");
    cluster.advanceTime(TICK_MS / 2);

    assertThat(leader.getAppliedPayloads()).containsExactly("x");
    assertThat(messages).hasSize(4);
  }

  @Test
  void entryDoesNotCommitBeforeAMajorityHasFlushedIt() {
    cluster.getReplica(2).setDiskStalled(true);
    leader.setDiskStalled(true);
    leader.proposeEntry("x");
    cluster.advanceTime(5 * TICK_MS);
    assertThat(leader.getAppliedPayloads()).isEmpty();

    leader.setDiskStalled(false);
    cluster.advanceTime(10);

    assertThat(leader.getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void entryOfAnEarlierTermCommitsOnlyWithAnEntryOfTheCurrentTerm() {
    leader.proposeEntry("x");
    leader.crash();
    cluster.advanceTime(10);
    cluster.dropFilter = Envelope::hasEntries;
    cluster.resetConnections(1);
    cluster.advanceTime(5 * TICK_MS);
    assertThat(cluster.getNode(2).getRole()).isEqualTo(Role.LEADER);
    assertThat(cluster.getReplica(2).getAppliedPayloads()).isEmpty();

    cluster.healNetwork();

    assertThat(cluster.waitForLeader().getAppliedPayloads()).containsExactly("x");
  }

  @Test
  void slowFollowerIsLimitedByInflightBytesAndCatchesUpFromTheWal() {
    cluster.getReplica(3).setDiskStalled(true);
    long lastIndex = leader.node.getLastIndex();
    proposeEntries();

    assertThat(cluster.getNode(3).getLastIndex() - lastIndex)
        .isEqualTo(SETTINGS.maxInflightBytes() / PAYLOAD.length());
    assertThat(leader.node.getCachedBytes()).isBetween(1L, SETTINGS.maxCachedBytes());

    cluster.getReplica(3).setDiskStalled(false);
    cluster.advanceTime(5 * TICK_MS);

    assertThat(cluster.getReplica(3).getAppliedPayloads()).hasSize(ENTRY_COUNT);
    assertThat(cluster.eventCounts).containsKey("WAL read").doesNotContainKey("snapshot");
    assertThat(leader.node.getCachedBytes()).isZero();
  }

  /** The link's queue takes 2,000 bytes of entries in 50 ms, and drops the rest. */
  @Test
  void catchUpOverAnOverflowingLinkRepeatsFewEntries() {
    int entryCount = 400;
    cluster.partitionNetwork(3);
    for (int index = 0; index < entryCount; index++) {
      leader.proposeEntry(PAYLOAD);
    }
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.networkDelayMs = () -> 25;
    Map<Long, Integer> bytesByInterval = new HashMap<>();
    cluster.dropFilter =
        envelope ->
            envelope.hasEntries()
                && envelope.message().body() instanceof RaftMessage.AppendRequest request
                && bytesByInterval.merge(
                        cluster.getNowMs() / 50, request.getSizeBytes(), Integer::sum)
                    > 2000;

    cluster.waitUntil(() -> cluster.getNode(3).getLastIndex() == leader.node.getLastIndex());

    int sentBytes = bytesByInterval.values().stream().mapToInt(Integer::intValue).sum();
    assertThat(sentBytes).isLessThan(3 * entryCount * PAYLOAD.length());
  }

  @Test
  void followerBehindTheCompactedLogReceivesOneSnapshot() {
    cluster.partitionNetwork(3);
    proposeEntries();
    leader.writeCheckpoint(0);
    cluster.healNetwork();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getReplica(3).getAppliedPayloads()).hasSize(ENTRY_COUNT);
    assertThat(cluster.eventCounts).containsEntry("snapshot", 1L);
  }

  @Test
  void entriesBeforeTheCheckpointAreStillReplicatedAfterARestart() {
    cluster.partitionNetwork(3);
    proposeEntries();
    leader.writeCheckpoint(ENTRY_COUNT);
    cluster.getReplica(2).writeCheckpoint(ENTRY_COUNT);
    cluster.getReplicas().forEach(TestReplica::restart);
    assertThat(leader.node.getCachedBytes()).isZero();
    cluster.healNetwork();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(cluster.getReplica(3).getAppliedPayloads()).hasSize(ENTRY_COUNT);
    assertThat(cluster.eventCounts).doesNotContainKey("snapshot");
  }

  @Test
  void learnerDoesNotCountTowardsACommit() {
    assertThat(leader.node.addLearner(4)).isTrue();
    cluster.advanceTime(CONVERGENCE_MS);
    cluster.partitionNetwork(1, 4);
    leader.proposeEntry("x");
    cluster.advanceTime(5 * TICK_MS);

    assertThat(cluster.getNode(4).getDurableIndex()).isEqualTo(leader.node.getLastIndex());
    assertThat(leader.getAppliedPayloads()).isEmpty();
  }

  @Test
  void membershipChangesOneAtATimeAndOnlyACaughtUpLearnerIsPromoted() {
    cluster.partitionNetwork(4);
    assertThat(leader.node.addLearner(4)).isTrue();
    assertThat(leader.node.addLearner(5)).isFalse();
    cluster.advanceTime(CONVERGENCE_MS);
    assertThat(leader.node.promoteLearner(4)).isFalse();

    cluster.healNetwork();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(leader.node.promoteLearner(4)).isTrue();
    assertThat(leader.node.getMembership().getVotersList()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void removalIsRefusedForTheLeaderAndIfNoQuorumWouldRemain() {
    cluster.getReplica(3).crash();
    cluster.advanceTime(CONVERGENCE_MS);

    assertThat(leader.node.removeMember(1)).isFalse();
    assertThat(leader.node.removeMember(2)).isFalse();
    assertThat(leader.node.removeMember(3)).isTrue();
  }

  @Test
  void removalDoesNotCountAVoterWhoseConnectionWasJustReset() {
    cluster.getReplica(3).crash();
    cluster.resetConnections(3);
    cluster.advanceTime(3 * TICK_MS);

    assertThat(leader.node.removeMember(2)).isFalse();
  }

  @Test
  void followerRefusesProposals() {
    assertThatIllegalStateException()
        .isThrownBy(() -> cluster.getNode(2).proposeEntry(SharedBuffer.EMPTY))
        .withMessageContaining("replica 2 is not the leader");
  }

  private void proposeEntries() {
    for (int i = 0; i < ENTRY_COUNT; i++) {
      leader.proposeEntry(PAYLOAD);
    }
    cluster.advanceTime(5 * TICK_MS);
  }
}
