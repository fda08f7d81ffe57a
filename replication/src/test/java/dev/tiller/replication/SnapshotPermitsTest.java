package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.KeyRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotPermitsTest {
  private final TestCluster cluster = new TestCluster(1, 5, 3);

  @Test
  void onlyTheTransferOfAnUnavailableShardStartsWhileRepairsHoldTheReceiversPermits() {
    for (int index = 1; index <= SETTINGS.snapshots().maxTransferCount(); index++) {
      cluster.createShard(
          SHARD_ID + index, new KeyRange(100 + index, 101 + index), List.of(4, 5, 3));
    }
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    TestBroker receiver = cluster.getBroker(3);
    // The repairs start first, and never end.
    leader.isCongested = true;
    receiver.disk = TestBroker.Disk.createEmpty();
    receiver.restart();
    receiver.checkpointThread.pause();
    cluster.advanceMs(2 * SETTINGS.tickMs());
    leader.isCongested = false;
    cluster.advanceMs(5 * SETTINGS.tickMs());
    assertThat(countSentBytes()).isZero();

    cluster.getBroker(2).restart();
    cluster.advanceMs(12 * SETTINGS.tickMs());

    assertThat(countSentBytes()).isPositive();
  }

  private long countSentBytes() {
    return cluster.getBroker(1).getMetric("snapshot.bytes")
        + cluster.getBroker(2).getMetric("snapshot.bytes");
  }
}
