package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.replica.ReplicaStatus.Stall;
import org.junit.jupiter.api.Test;

class StalledReadTest {
  private static final int UNUSED_TABLE = 9;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);

  @Test
  void leaderWhoseReadHangsReportsItAndHandsOver() {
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

  @Test
  void leaderWhoseScanHangsReportsAStall() {
    stallScan();

    cluster.advanceMs(3000);

    assertThat(leader.listReplicas().get(0).stall()).isEqualTo(Stall.READ);
  }

  @Test
  void leaderWhoseScanHangsTransfersLeadership() {
    stallScan();

    cluster.advanceMs(30_000);

    assertThat(cluster.awaitLeader(SHARD_ID).id == leader.id)
        .as("broker %d still leads", leader.id)
        .isFalse();
  }

  private void stallScan() {
    leader.readThread.pause();
    leader
        .findService(SHARD_ID)
        .context
        .store()
        .scan(RowKey.of(UNUSED_TABLE, 0), RowKey.of(UNUSED_TABLE, 1), 1, 1024, page -> {});
  }
}
