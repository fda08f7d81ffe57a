package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import org.junit.jupiter.api.Test;

class StalledReadTest {
  private static final int UNUSED_TABLE = 9;

  @Test
  void leaderWhoseReadHangsReportsItAndHandsOver() {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.readThread.pause();
    leader
        .findService(SHARD_ID)
        .context
        .store()
        .get(new RowKey(UNUSED_TABLE, 0, ByteString.EMPTY), value -> {});

    cluster.advanceMs(2000);
    assertThat(leader.getManager().getFlushDelayMs()).isGreaterThan(1000);
    cluster.advanceMs(5000);
    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);

    leader.readThread.resume();
    cluster.advanceMs(200);
    assertThat(leader.getManager().getFlushDelayMs()).isZero();
  }
}
