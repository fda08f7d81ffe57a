package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import org.junit.jupiter.api.Test;

class StorageHangDetectorTest {
  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);

  @Test
  void leaderWhoseStoreHangsWithSmallBuffersHandsOver() {
    leader.checkpointThread.pause();
    cluster.startIncrement(0);

    cluster.advanceMs(15_000);

    assertThat(leader.getManager().getStorageHangMs()).isBetween(10_000L, 15_000L);
    assertThat(cluster.awaitLeader(SHARD_ID).id).isNotEqualTo(leader.id);
    leader.checkpointThread.resume();
    cluster.advanceMs(500);
    assertThat(leader.getManager().getStorageHangMs()).isZero();
  }

  @Test
  void longFlushThatAdvancesIsNoHang() {
    leader.checkpointThread.pause();
    cluster.startIncrement(0);

    for (int stepIndex = 0; stepIndex < 10; stepIndex++) {
      cluster.advanceMs(9000);
      assertThat(leader.getManager().getStorageHangMs()).isZero();
      leader.disk.store().writeProgress++;
    }

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(leader.id);
  }

  @Test
  void storeThatWaitsForSpaceIsNoHang() {
    leader.checkpointThread.pause();
    cluster.startIncrement(0);
    leader.disk.store().freeDiskBytes = 0;

    cluster.advanceMs(40_000);

    assertThat(leader.getManager().getStorageHangMs()).isZero();
  }

  @Test
  void freeSpaceIsMeasuredWhileReadsHang() {
    TestBroker follower = cluster.getBroker(3);
    follower.readThread.pause();
    long initialBytes = follower.getManager().getFreeDiskBytes();

    follower.disk.store().freeDiskBytes *= 2;
    cluster.advanceMs(500);

    assertThat(follower.getManager().getFreeDiskBytes()).isGreaterThan(initialBytes * 3 / 2);
  }
}
