package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteDelayTest {
  private static final int UNUSED_TABLE = 9;

  /** An idle test broker's log counts as flushing this in 31 ms. */
  private static final int VALUE_BYTES = 500;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);
  private final List<TestBroker> followers = List.of(cluster.getBroker(2), cluster.getBroker(3));
  private final RowStore store = leader.findService(SHARD_ID).context.store();

  @Test
  void leaderHasTheDelayThatItsFastestFollowerReports() {
    setFeatureLevel(FeatureLevel.V5);

    writeRowWhileLogsStall(followers);
    assertThat(store.getWriteDelayMs()).isBetween(24.0, 50.0);

    followers.get(0).flushThread.resume();
    // By then the shard is idle, and defers neither follower.
    cluster.advanceMs(30L * SETTINGS.tickMs());
    assertThat(store.getWriteDelayMs()).isZero();
  }

  @Test
  void framesHaveNoDelayBelowFeatureLevel5() {
    setFeatureLevel(FeatureLevel.V4);

    writeRowWhileLogsStall(followers);
    assertThat(followers).allMatch(follower -> follower.maxSentLogDelayMs == 0);

    setFeatureLevel(FeatureLevel.V5);
    cluster.advanceMs(2L * SETTINGS.tickMs());
    assertThat(followers).allMatch(follower -> follower.maxSentLogDelayMs > 0);
  }

  @Test
  void stoppedServiceReadsNoDelayAfterAMigration() {
    writeRowWhileLogsStall(List.of(leader));
    assertThat(store.getWriteDelayMs()).isPositive();
    int targetIndex = 1 - leader.getManager().getLoopIndex(SHARD_ID);

    leader.host.migrateShard(SHARD_ID, targetIndex);
    cluster.waitUntil(() -> leader.getManager().getLoopIndex(SHARD_ID) == targetIndex);

    assertThat(store.getWriteDelayMs()).isZero();
  }

  private void setFeatureLevel(int featureLevel) {
    cluster.listBrokers().forEach(broker -> broker.getManager().setFeatureLevel(featureLevel));
  }

  private void writeRowWhileLogsStall(List<TestBroker> brokers) {
    brokers.forEach(broker -> broker.flushThread.pause());
    store.put(RowKey.of(UNUSED_TABLE, 0), ByteString.copyFrom(new byte[VALUE_BYTES]));
    store.requestCommit();
    cluster.advanceMs(3L * SETTINGS.tickMs());
  }
}
