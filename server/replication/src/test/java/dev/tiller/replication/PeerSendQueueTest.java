package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeerSendQueueTest {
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
  void lastingCongestionDropsMessages() {
    leader.isCongested = true;
    cluster.waitUntil(() -> leader.getMetric("messages.dropped") > 0);

    leader.isCongested = false;
    cluster.assertStoresConverge();
  }
}
