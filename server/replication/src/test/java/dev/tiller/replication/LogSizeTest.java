package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Tests the size of the WAL while consumers lag by less than the interval of checkpoints. */
class LogSizeTest {
  private static final int STEP_MS = 20;
  private static final int VALUE_BYTES = 700;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker follower = cluster.getBroker(2);
  private final List<ArrayDeque<Row>> lists = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final long[] endPositions = new long[lists.size()];

  @Test
  void smallBacklogDoesNotKeepTheLogOfItsWholeLag() {
    int slowValueCount = 1800 / STEP_MS;
    int slowValueBytes = 40;
    long maxArchivedBytes = 0;

    for (int step = 0; step < 1000; step++) {
      appendAndTrim(0, VALUE_BYTES, 5);
      appendAndTrim(0, VALUE_BYTES, 5);
      appendAndTrim(1, slowValueBytes, slowValueCount);
      cluster.advanceMs(STEP_MS / 2);
      maxArchivedBytes = Math.max(maxArchivedBytes, follower.getWal().getUsage().archivedBytes());
    }

    long liveBytes = 5 * VALUE_BYTES + slowValueCount * slowValueBytes;
    long bytesPerTick =
        follower.getWal().getDurablePosition() * SETTINGS.tickMs() / cluster.getTimeMs();
    // A sweep runs in each tick here, and it takes up to five to find, copy and free a segment.
    assertThat(maxArchivedBytes)
        .isLessThan(3 * liveBytes + SETTINGS.checkpoints().walBytes() + 5 * bytesPerTick);
    assertStoredRowsAreWhole();
  }

  @Test
  void backlogThatIsConsumedInOrderIsNotCopied() {
    for (int step = 0; step < 1000; step++) {
      appendAndTrim(0, VALUE_BYTES, 1500 / STEP_MS);
      cluster.advanceMs(STEP_MS);
    }

    assertThat(follower.getMetric("wal.archived.bytes")).isPositive();
    assertThat(follower.getMetric("wal.copied.bytes")).isZero();
    assertStoredRowsAreWhole();
  }

  private void appendAndTrim(int routeKey, int valueBytes, int maxRowCount) {
    byte[] value = new byte[valueBytes];
    cluster.random.nextBytes(value);
    ArrayDeque<Row> list = lists.get(routeKey);
    Row row =
        new Row(
            RowKey.ofListRow(RowKey.FIRST_LIST_TABLE, routeKey, endPositions[routeKey]++),
            ByteString.copyFrom(value));
    list.addLast(row);
    commitBatch(
        store -> {
          if (list.size() > maxRowCount) {
            store.delete(list.removeFirst().key());
          }
          store.insert(row.key(), row.value());
        });
  }

  private void commitBatch(Consumer<RowStore> writer) {
    RowStore store = cluster.awaitService(SHARD_ID).store;
    writer.accept(store);
    long batch = store.requestCommit();
    cluster.waitUntil(() -> store.getCommittedBatch() >= batch);
  }

  private void assertStoredRowsAreWhole() {
    cluster.awaitCheckpoints();
    List<Row> expectedRows = new ArrayList<>();
    lists.forEach(expectedRows::addAll);
    assertThat(follower.disk.listRows()).isEqualTo(expectedRows);
  }
}
