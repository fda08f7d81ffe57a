package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.SplitPoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeerSendQueueTest {
  private static final int SHARD_COUNT = 8;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(TestCluster.SHARD_ID);

  @Test
  void briefCongestionDelaysMessagesWithoutLosingThem() {
    CompletableFuture<Integer> count = new CompletableFuture<>();
    leader.isCongested = true;
    leader.findService(TestCluster.SHARD_ID).incrementCounter(0, count::complete);
    cluster.advanceMs(150);
    assertThat(count).isNotDone();

    leader.isCongested = false;
    cluster.advanceMs(10);

    assertThat(count).isCompletedWithValue(1);
    assertThat(leader.getMetric("messages.dropped")).isZero();
  }

  @Test
  void shardsThatCatchUpOverASlowLinkLoseNoEntries() {
    restartWithLongLogs();
    for (int shardId = TestCluster.SHARD_ID + 1; shardId <= SHARD_COUNT; shardId++) {
      long endKey = TestCluster.KEY_COUNT - 2L * (shardId - 2);
      SplitPoint point = new SplitPoint.AtKeys(endKey - 2);
      cluster.await(leader.getManager().splitShard(TestCluster.SHARD_ID, endKey, shardId, point));
      cluster.awaitReadiness();
    }
    TestBroker lagging = cluster.getBroker(3);
    lagging.isIsolated = true;
    cluster.incrementCounters(40);
    // The deferral of entries ends.
    cluster.advanceMs(2500);
    leader.slowLinkBrokerId = lagging.id;

    lagging.isIsolated = false;
    cluster.waitUntil(() -> listAppliedIndexes(lagging).equals(listAppliedIndexes(leader)));

    assertThat(lagging.getMetric("snapshots.installed")).isZero();
    assertThat(leader.getMetric("messages.dropped")).isZero();
  }

  @Test
  void votesOvertakeWaitingEntries() {
    leader.isCongested = true;
    leader.findService(TestCluster.SHARD_ID).incrementCounter(0, count -> {});
    cluster.waitUntil(() -> leader.findService(TestCluster.SHARD_ID) == null);
    cluster.advanceMs(150);
    List<RaftMessage> messages = new ArrayList<>();
    leader.sentFrameObserver =
        frame ->
            frame.messages().stream()
                .filter(ShardMessage.Raft.class::isInstance)
                .forEach(message -> messages.add(((ShardMessage.Raft) message).message()));

    leader.isCongested = false;
    cluster.advanceMs(10);

    assertThat(messages.get(0).body()).isInstanceOfAny(VoteRequest.class, VoteResponse.class);
    assertThat(messages).anyMatch(RaftMessage::hasEntries);
    cluster.assertStoresConverge();
  }

  @Test
  void lastingCongestionDropsMessages() {
    leader.isCongested = true;
    cluster.waitUntil(() -> leader.getMetric("messages.dropped") > 0);

    leader.isCongested = false;
    cluster.assertStoresConverge();
  }

  private void restartWithLongLogs() {
    ReplicationSettings base = TestCluster.SETTINGS;
    for (TestBroker broker : cluster.listBrokers()) {
      broker.settings =
          new ReplicationSettings(
              base.tickMs(),
              base.raft(),
              base.maxBatchBytes(),
              base.maxUncommittedBytes(),
              base.deferralBytesPerSecond(),
              base.checkpoints(),
              new ReplicationSettings.Disk(60_000, 1 << 22, base.disk().reserveBytes()),
              base.snapshots(),
              base.scrub());
      broker.restart();
    }
    cluster.awaitReadiness();
    cluster.await(
        cluster
            .awaitLeader(TestCluster.SHARD_ID)
            .getManager()
            .transferLeadership(TestCluster.SHARD_ID, leader.id));
    cluster.waitUntil(() -> cluster.findLeader(TestCluster.SHARD_ID) == leader);
  }

  private static List<Long> listAppliedIndexes(TestBroker broker) {
    return broker.listReplicas().stream()
        .sorted(Comparator.comparingInt(ReplicaStatus::shardId))
        .map(ReplicaStatus::appliedIndex)
        .toList();
  }
}
