package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledCheckpointTest {
  private static final int UNUSED_TABLE = 9;

  /** Flow control can keep the pressure below 1 for minutes. */
  @ParameterizedTest
  @ValueSource(doubles = {0.7, 1})
  void leaderThatRefusesSendsForAStalledCheckpointReportsItAndHandsOver(double pressure) {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.checkpointThread.pause();
    RowStore store = leader.findService(SHARD_ID).context.store();
    for (int index = 0; index < 500 && store.getWritePressure() < pressure; index++) {
      store.put(
          new RowKey(UNUSED_TABLE, 0, ByteString.copyFromUtf8("row" + index)),
          ByteString.copyFrom(new byte[100]));
      cluster.advanceMs(100);
    }
    assertThat(store.getWritePressure()).isGreaterThanOrEqualTo(pressure);
    assertThat(store.isOverloaded()).isEqualTo(pressure == 1);

    cluster.advanceMs(2000);
    assertThat(leader.getManager().getFlushDelayMs()).isGreaterThan(1000);
    cluster.advanceMs(5000);
    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);

    leader.checkpointThread.resume();
    cluster.awaitCheckpoints();
    assertThat(leader.getManager().getFlushDelayMs()).isZero();
  }
}
