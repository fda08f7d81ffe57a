package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowReadTest {
  private static final RowKey ABSENT_KEY = RowKey.of(9, 0);
  private static final int ROW_COUNT = 256;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private RowStore leaderStore;
  private int completedReadCount;

  @Test
  void leadershipSettlesWhenReadsAreEquallySlowOnAllBrokers() {
    delayAllReads(3, 12_000);
    RowStore settledStore = leaderStore;
    completedReadCount = 0;

    delayAllReads(10, 12_000);

    assertThat(completedReadCount).isEqualTo(10);
    assertThat(leaderStore).isSameAs(settledStore);
  }

  @Test
  void hangAfterASlowReadTransfersTheLeadershipAfterTheGracePeriod() {
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    delayAllReads(1, 3000);
    leader.readThread.pause();
    startRead();

    cluster.advanceMs(10_000);
    assertThat(cluster.awaitLeader(SHARD_ID)).isSameAs(leader);
    cluster.advanceMs(2000);
    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);
  }

  @Test
  void fastScanKeepsTheLeadership() {
    assertScanKeepsLeadership(1);
  }

  @Test
  void slowScanThatMakesProgressKeepsTheLeadership() {
    assertScanKeepsLeadership(30);
  }

  @Test
  void scanThatHangsAfterSlowProgressTransfersTheLeadership() {
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    List<Integer> leaderIds = new ArrayList<>();

    scanRows(
        leader,
        () -> {
          cluster.advanceMs(leaderIds.size() < ROW_COUNT - 1 ? 30 : 7000);
          leaderIds.add(cluster.awaitLeader(SHARD_ID).id);
        });

    assertThat(leaderIds.subList(0, ROW_COUNT - 1)).containsOnly(leader.id);
    assertThat(leaderIds.get(ROW_COUNT - 1)).isNotEqualTo(leader.id);
  }

  private void assertScanKeepsLeadership(int delayMsPerRow) {
    TestBroker leader = cluster.awaitLeader(SHARD_ID);

    long startMs = scanRows(leader, () -> cluster.advanceMs(delayMsPerRow));
    cluster.waitUntil(() -> cluster.getTimeMs() > startMs + (long) ROW_COUNT * delayMsPerRow);

    assertThat(cluster.awaitLeader(SHARD_ID).id).as("leader ID").isEqualTo(leader.id);
    assertThat(completedReadCount).isEqualTo(1);
  }

  /** Stores and scans {@link #ROW_COUNT} rows, and returns the time at which the scan started. */
  private long scanRows(TestBroker leader, Runnable onRowScanned) {
    RowStore store = leader.findService(SHARD_ID).store;
    for (int index = 0; index < ROW_COUNT; index++) {
      ByteString suffix = ByteString.copyFromUtf8("k" + index);
      store.put(new RowKey(9, 0, suffix), suffix);
      store.requestCommit();
      cluster.advanceMs(10);
    }
    cluster.awaitCheckpoints();
    leader.checkpointThread.pause();
    leader.readThread.pause();
    leader.disk.store().onRowScanned = onRowScanned;
    long startMs = cluster.getTimeMs();

    store.scan(RowKey.of(9, 0), RowKey.of(9, 1), ROW_COUNT, 1 << 20, page -> completedReadCount++);
    leader.readThread.runQueuedTasks();
    return startMs;
  }

  /** Each round has one read, which every new leader repeats. */
  private void delayAllReads(int roundCount, int delayMs) {
    for (int round = 0; round < roundCount; round++) {
      cluster.listBrokers().forEach(broker -> broker.readThread.pause());
      startRead();
      long deadlineMs = cluster.getTimeMs() + delayMs;
      while (cluster.getTimeMs() < deadlineMs) {
        cluster.advanceMs(100);
        if (!cluster.awaitService(SHARD_ID).context.store().equals(leaderStore)) {
          startRead();
        }
      }
      cluster.listBrokers().forEach(broker -> broker.readThread.resume());
      cluster.advanceMs(10);
    }
  }

  private void startRead() {
    leaderStore = cluster.awaitService(SHARD_ID).context.store();
    leaderStore.get(ABSENT_KEY, value -> completedReadCount++);
  }
}
