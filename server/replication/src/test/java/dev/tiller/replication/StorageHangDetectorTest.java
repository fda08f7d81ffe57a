package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.replica.ReplicaStatus;
import org.junit.jupiter.api.Test;

class StorageHangDetectorTest {
  private static final int UNUSED_TABLE = 9;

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
  void leaderThatCannotReadItsUncommittedEntriesStepsDown() {
    stallReadOfNewEntry(leader);

    cluster.advanceMs(500);
    assertThat(leader.listReplicas().get(0).leaderId()).isEqualTo(leader.id);
    cluster.advanceMs(4000);

    assertThat(leader.listReplicas().get(0).leaderId()).isIn(2, 3);
  }

  /** Raft lets a read take twice as long as the previous one, which outlasts the hang timeout. */
  @Test
  void leaderWhoseReadHangsAfterASlowOneReportsTheStallAndStepsDown() {
    stallReadOfNewEntry(cluster.getBroker(3));
    cluster.advanceMs(9000);
    leader.readThread.resume();
    cluster.advanceMs(2000);

    stallReadOfNewEntry(leader);
    cluster.advanceMs(9000);
    assertThat(leader.listReplicas().get(0).stall()).isEqualTo(ReplicaStatus.Stall.COMMIT);
    cluster.advanceMs(5000);

    assertThat(leader.listReplicas().get(0).leaderId()).isIn(2, 3);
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

  /** Proposes an entry that exceeds the leader's cache, while {@code isolated} is cut off. */
  private void stallReadOfNewEntry(TestBroker isolated) {
    isolated.isIsolated = true;
    leader.readThread.pause();
    RowStore store = leader.findService(SHARD_ID).context.store();
    int uncachedBytes = 2 * (int) TestCluster.SETTINGS.raft().maxCachedBytes();
    store.put(RowKey.of(UNUSED_TABLE, 0), ByteString.copyFrom(new byte[uncachedBytes]));
    store.requestCommit();
    cluster.advanceMs(150);
    isolated.isIsolated = false;
  }
}
