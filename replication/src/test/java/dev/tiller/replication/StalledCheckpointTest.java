package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import org.junit.jupiter.api.Test;

class StalledCheckpointTest {
  private static final int UNUSED_TABLE = 9;

  @Test
  void leaderThatRefusesSendsForAStalledCheckpointReportsItAndHandsOver() {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.checkpointThread.pause();
    RowStore store = leader.findService(SHARD_ID).context.store();
    for (int index = 0; index < 100 && !store.isOverloaded(); index++) {
      store.put(
          new RowKey(UNUSED_TABLE, 0, ByteString.copyFromUtf8("row" + index)),
          ByteString.copyFrom(new byte[500]));
      cluster.advanceMs(100);
    }
    assertThat(store.isOverloaded()).isTrue();

    cluster.advanceMs(2000);
    assertThat(leader.getManager().getFlushDelayMs()).isGreaterThan(1000);
    cluster.advanceMs(5000);
    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);

    leader.checkpointThread.resume();
    cluster.awaitCheckpoints();
    assertThat(leader.getManager().getFlushDelayMs()).isZero();
  }
}
