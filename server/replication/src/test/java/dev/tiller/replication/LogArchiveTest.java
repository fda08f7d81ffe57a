package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the log that is kept for an absent replica, beyond the limits of the replayed WAL. */
class LogArchiveTest {
  private static final int VALUE_BYTES = 2000;
  private static final int STORED_ROW_COUNT = 60;

  private final TestCluster cluster = new TestCluster(1, 3, 3);

  @BeforeEach
  void storeRows() {
    for (int index = 0; index < STORED_ROW_COUNT; index++) {
      putRow(index);
    }
    cluster.advanceMs(10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicaThatMissedLessThanItsRowsCatchesUpFromTheLog(boolean isLeader) {
    TestBroker absent = isLeader ? cluster.awaitLeader(SHARD_ID) : cluster.getBroker(2);
    // Its peers notice no reset, so they offer entries that it must reject.
    absent.pause();
    overwriteRow(40);
    assertThat(getArchivedBytes()).isGreaterThan(35 * VALUE_BYTES);

    // The leader then ticks between the restart and the first acknowledgement.
    cluster.networkDelayMs = 120;
    absent.disk = absent.disk.copyDurableState();
    absent.isIsolated = false;
    absent.start();
    cluster.awaitReadiness();
    cluster.awaitCheckpoints();

    assertThat(absent.getMetric("snapshots.installed")).isZero();
    assertThat(absent.disk.listRows()).isEqualTo(cluster.getBroker(3).disk.listRows());
    assertThat(getArchivedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logIsDroppedOnceASnapshotIsSmaller(boolean isLeader) {
    TestBroker absent = isLeader ? cluster.awaitLeader(SHARD_ID) : cluster.getBroker(2);
    absent.crash();
    overwriteRow(STORED_ROW_COUNT + 20);
    assertThat(getArchivedBytes()).isZero();

    absent.start();
    cluster.awaitReadiness();

    assertThat(absent.getMetric("snapshots.installed")).isOne();
  }

  @Test
  void logIsDroppedOnceTheDiskIsFull() {
    cluster.getBroker(2).crash();
    overwriteRow(40);

    cluster.awaitLeader(SHARD_ID).disk.store().freeDiskBytes = 10_000;
    cluster.advanceMs(1000);

    assertThat(getArchivedBytes()).isZero();
  }

  private long getArchivedBytes() {
    return cluster.awaitLeader(SHARD_ID).getMetric("wal.archived.bytes");
  }

  private void overwriteRow(int count) {
    for (int index = 0; index < count; index++) {
      putRow(0);
      cluster.advanceMs(500);
    }
    cluster.awaitCheckpoints();
  }

  private void putRow(int number) {
    RowStore store = cluster.awaitService(SHARD_ID).store;
    byte[] value = new byte[VALUE_BYTES];
    cluster.random.nextBytes(value);
    store.put(new RowKey(2, 0, ByteString.copyFromUtf8("" + number)), ByteString.copyFrom(value));
    long batch = store.requestCommit();
    cluster.waitUntil(() -> store.getCommittedBatch() >= batch);
  }
}
