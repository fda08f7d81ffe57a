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

    reportSlowFrame(cluster, leader, 10_000);

    assertThat(leader.findService(SHARD_ID)).isNotNull();
    assertThat(cluster.findLeader(SHARD_ID)).isNull();

    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
  }

  @Test
  void followersReplaceALeaderWhoseFrameTakesTooLongAndThenWaitTwiceAsLong() {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.isIsolated = true;

    reportSlowFrame(cluster, leader, 13_000);
    assertThat(cluster.findLeader(SHARD_ID)).isNotNull().isNotSameAs(leader);

    leader.isIsolated = false;
    cluster.advanceMs(3000);
    cluster.awaitLeader(SHARD_ID).getManager().transferLeadership(SHARD_ID, leader.id);
    cluster.waitUntil(() -> leader.equals(cluster.findLeader(SHARD_ID)));
    leader.isIsolated = true;
    reportSlowFrame(cluster, leader, 19_000);
    assertThat(cluster.findLeader(SHARD_ID)).isNull();
  }

  private static void reportSlowFrame(TestCluster cluster, TestBroker leader, int durationMs) {
    for (int count = 0; count < durationMs / 200; count++) {
      for (TestBroker follower : List.of(cluster.getBroker(2), cluster.getBroker(3))) {
        follower.host.onSlowTransfer(leader.id);
        leader.host.onSlowTransfer(follower.id);
      }
      cluster.advanceMs(200);
    }
  }
}
