package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowTransferTest {
  @Test
  void leaderKeepsItsShardOnlyWhileASlowFrameDelaysItsHeartbeats() {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.isIsolated = true;

    for (int count = 0; count < 50; count++) {
      for (TestBroker follower : List.of(cluster.getBroker(2), cluster.getBroker(3))) {
        follower.host.onSlowTransfer(leader.id);
        leader.host.onSlowTransfer(follower.id);
      }
      cluster.advanceMs(200);
    }
    assertThat(leader.findService(SHARD_ID)).isNotNull();
    assertThat(cluster.findLeader(SHARD_ID)).isNull();

    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
  }
}
