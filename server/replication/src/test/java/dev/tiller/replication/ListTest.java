package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.recovery.ReplicaReplacement;
import dev.tiller.replication.recovery.StoppedBroker;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ScanResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests lists, whose values stay in the WAL. */
class ListTest {
  private static final int TABLE = RowKey.FIRST_LIST_TABLE;
  private static final int VALUE_BYTES = 700;
  private static final List<Row> ROWS =
      IntStream.range(0, 100).mapToObj(ListTest::createRow).toList();

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);
  private final TestBroker follower = cluster.getBroker(2);

  /** Otherwise the first values of each test would be copied. */
  @BeforeEach
  void makeLogsDense() {
    cluster.listBrokers().forEach(broker -> broker.getWal().recordValueBytes(4 * VALUE_BYTES));
  }

  @Test
  void rareValuesKeepNoSegmentAndFrequentOnesAreReferencedAgain() {
    List<Row> rareRows = ROWS.subList(0, 5);
    for (Row row : rareRows) {
      overwriteReleasedSegments();
      insertRows(List.of(row));
    }
    cluster.awaitCheckpoints();
    assertThat(countStoredBytes(follower)).isGreaterThan(rareRows.size() * VALUE_BYTES);
    overwriteReleasedSegments();
    assertThat(follower.getMetric("wal.archived.bytes")).isZero();
    assertThat(follower.getMetric("wal.copied.bytes")).isZero();

    insertRows(ROWS.subList(rareRows.size(), ROWS.size()));
    cluster.awaitCheckpoints();

    assertThat(countStoredBytes(follower)).isLessThan(ROWS.size() * VALUE_BYTES / 6);
    assertThat(scanRows()).isEqualTo(ROWS);
  }

  @Test
  void valuesAreWrittenOnceAndSurviveRestarts() {
    storeBacklog();
    for (TestBroker broker : cluster.listBrokers()) {
      assertThat(broker.disk.store().listRows()).hasSizeLessThan(ROWS.size() / 3);
      assertThat(countStoredBytes(broker)).isEqualTo(ROWS.size() * 20);
    }

    cluster.listBrokers().forEach(TestBroker::restart);
    overwriteReleasedSegments();

    assertThat(scanRows()).isEqualTo(ROWS);
    assertThat(cluster.await(readRow(ROWS.get(7)))).isEqualTo(ROWS.get(7).value());
    assertNoRepairs();
  }

  @Test
  void deletionOfAStoppedReplicaFreesItsSegments() {
    storeBacklog();
    long archivedBytes = follower.getWal().getUsage().archivedBytes();
    follower.crash();

    try (ReplicaReplacement replacement = new ReplicaReplacement(follower)) {
      long keptEstimate = replacement.estimateFreedBytes(Set.of(SHARD_ID));
      replacement.deleteReplicas(Set.of(SHARD_ID), "record", ByteString.EMPTY);
      assertThat(keptEstimate).isZero();
      assertThat(follower.getWal().getUsage().archivedBytes())
          .isPositive()
          .isEqualTo(archivedBytes);

      assertThat(replacement.estimateFreedBytes(Set.of())).isGreaterThanOrEqualTo(archivedBytes);
      replacement.deleteReplicas(Set.of(), "record", ByteString.EMPTY);
      assertThat(follower.getWal().getUsage().archivedBytes()).isZero();
    }
  }

  @Test
  void bufferedReferencesAreReadWholeAndCountTowardThePageSize() {
    leader.checkpointThread.pause();
    insertRows(ROWS.subList(0, 5));
    cluster.advanceMs(1000);

    assertThat(cluster.await(readRow(ROWS.get(3)))).isEqualTo(ROWS.get(3).value());
    assertThat(scanPage(ROWS.get(0).key()).rows()).isEqualTo(ROWS.subList(0, 3));
  }

  @Test
  void trimFreesTheSegmentsAndSurvivorsAreCopiedOnce() {
    List<Row> survivors = new ArrayList<>();
    for (int index = 0; index < ROWS.size(); index += 5) {
      insertRows(ROWS.subList(index, index + 5));
      survivors.add(new Row(RowKey.ofListRow(TABLE, 1, index), ByteString.copyFrom(new byte[50])));
      insertRows(List.of(survivors.get(survivors.size() - 1)));
    }
    cluster.awaitCheckpoints();
    assertThat(follower.disk.files().getSizeBytes()).isGreaterThan(ROWS.size() * VALUE_BYTES);

    trimList(ROWS.get(ROWS.size() - 1));
    overwriteReleasedSegments();
    overwriteReleasedSegments();

    assertThat(follower.getMetric("wal.archived.bytes")).isZero();
    assertThat(follower.getMetric("wal.copied.bytes")).isEqualTo(50L * survivors.size());
    assertThat(follower.disk.listRows()).isEqualTo(survivors);
    assertThat(scanRows()).isEqualTo(survivors);
  }

  @Test
  void survivorsAreNotCopiedWhileTheBacklogDrains() {
    Row survivor = new Row(RowKey.ofListRow(TABLE, 1, 0), ByteString.copyFrom(new byte[50]));
    insertRows(ROWS.subList(0, 2));
    insertRows(List.of(survivor));
    insertRows(ROWS.subList(2, ROWS.size()));
    overwriteReleasedSegments();
    cluster.advanceMs(3 * TestCluster.SETTINGS.checkpoints().intervalMs());
    double archivedBytes = follower.getMetric("wal.archived.bytes");

    trimList(ROWS.get(50));
    cluster.waitUntil(() -> follower.getMetric("wal.archived.bytes") < 0.75 * archivedBytes);
    cluster.advanceMs(300);
    assertThat(follower.getMetric("wal.copied.bytes")).isZero();

    cluster.waitUntil(() -> follower.getMetric("wal.copied.bytes") > 0);
  }

  @Test
  void slowSweepDoesNotPostponeTheNext() {
    storeBacklog();
    follower.readThread.pause();
    overwriteReleasedSegments();
    cluster.advanceMs(60_000);
    follower.readThread.resume();
    cluster.advanceMs(1000);
    assertThat(follower.getMetric("wal.archived.bytes")).isPositive();

    trimList(ROWS.get(ROWS.size() - 1));
    overwriteReleasedSegments();

    assertThat(follower.getMetric("wal.archived.bytes")).isZero();
  }

  @Test
  void pagesOfOneListShareSeeksAndSeeLaterCheckpoints() {
    insertRows(ROWS.subList(0, 50));
    cluster.awaitCheckpoints();
    int chunkCount = leader.disk.store().listRows().size();
    AtomicInteger scannedCount = new AtomicInteger();
    leader.disk.store().onRowScanned = scannedCount::incrementAndGet;

    ROWS.subList(0, 50)
        .forEach(row -> assertThat(cluster.await(readRow(row))).isEqualTo(row.value()));
    assertThat(scannedCount).hasValue(chunkCount);

    insertRows(ROWS.subList(50, 51));
    cluster.awaitCheckpoints();
    assertThat(cluster.await(readRow(ROWS.get(50)))).isEqualTo(ROWS.get(50).value());
  }

  @Test
  void checkpointOfAnotherListKeepsTheCachedChunks() {
    storeBacklog();
    cluster.await(readRow(ROWS.get(0)));
    insertRows(List.of(new Row(RowKey.ofListRow(TABLE, 1, 0), ROWS.get(0).value())));
    cluster.awaitCheckpoints();
    AtomicInteger scannedCount = new AtomicInteger();
    leader.disk.store().onRowScanned = scannedCount::incrementAndGet;

    assertThat(cluster.await(readRow(ROWS.get(1)))).isEqualTo(ROWS.get(1).value());

    assertThat(scannedCount).hasValue(0);
  }

  @Test
  void trimHidesStoredRowsAtOnceAndAnEmptyListRestartsAnywhere() {
    storeBacklog();
    leader.checkpointThread.pause();

    trimList(ROWS.get(41));
    assertThat(scanRows()).isEqualTo(ROWS.subList(42, ROWS.size()));
    commitBatch(store -> store.delete(RowKey.ofListRow(TABLE, 0, Long.MAX_VALUE)));
    insertRows(ROWS.subList(3, 5));

    assertThat(scanRows()).isEqualTo(ROWS.subList(3, 5));
    leader.checkpointThread.resume();
    cluster.awaitCheckpoints();
    assertThat(leader.disk.listRows()).isEqualTo(ROWS.subList(3, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void replicasMatchAModelThroughRestartsSnapshotsAndDamage(int seed) {
    Random random = new Random(seed);
    NavigableMap<RowKey, Row> model = new TreeMap<>();
    long[] endPositions = new long[4];
    for (int step = 1; step <= 600; step++) {
      int routeKey = random.nextInt(1 + random.nextInt(endPositions.length));
      if (random.nextInt(25) == 0) {
        RowKey key =
            RowKey.ofListRow(
                TABLE, routeKey, Math.max(0, endPositions[routeKey] - random.nextInt(30)));
        model.subMap(RowKey.of(TABLE, routeKey), true, key, true).clear();
        commitBatch(store -> store.delete(key));
      } else {
        endPositions[routeKey] += random.nextInt(20) == 0 ? 3 : 1;
        String value = "<%04d>".formatted(step).repeat(1 + random.nextInt(40));
        RowKey key = RowKey.ofListRow(TABLE, routeKey, endPositions[routeKey]);
        Row row = new Row(key, ByteString.copyFromUtf8(value));
        model.put(key, row);
        insertRows(List.of(row));
      }
      if (step % 40 == 0) {
        assertThat(scanRows()).containsExactlyElementsOf(model.values());
        injectFault(random, step);
      }
    }

    cluster.advanceMs(2 * TestCluster.SETTINGS.scrub().intervalMs());
    for (TestBroker broker : cluster.listBrokers()) {
      assertThat(broker.disk.store().hasDamagedRows()).isFalse();
      assertThat(broker.disk.listRows()).containsExactlyElementsOf(model.values());
    }
  }

  /** Only the follower loses data. Its repair runs while the lists change. */
  private void injectFault(Random random, int step) {
    switch (random.nextInt(5)) {
      case 0 -> cluster.awaitCheckpoints();
      case 1 -> {
        cluster.awaitReadiness();
        cluster.getBroker(1 + random.nextInt(3)).restart();
        cluster.awaitReadiness();
      }
      case 2 -> {
        follower.crash();
        follower.disk = TestBroker.Disk.createEmpty();
        follower.start();
      }
      case 3 -> {
        cluster.awaitReadiness();
        cluster.awaitCheckpoints();
        List<Row> chunks = follower.disk.store().listRows();
        if (!chunks.isEmpty() && cluster.findLeader(SHARD_ID) != follower) {
          follower.disk.store().damageRow(chunks.get(step % chunks.size()).key());
        }
      }
      default -> cluster.advanceMs(500);
    }
  }

  @Test
  void checkpointDoesNotReferToARecordThatIsNotFlushed() {
    follower.flushThread.pause();
    insertRows(ROWS.subList(0, 1));
    cluster.advanceMs(1000);
    // A cut checkpoints the applied state, whatever the WAL has flushed.
    commitBatch(store -> store.getCutClock().raiseNumber(1));
    cluster.waitUntil(() -> !follower.disk.store().listRows().isEmpty());

    assertThat(countStoredBytes(follower)).isGreaterThan(VALUE_BYTES);
  }

  @Test
  void valuesThatAreFlushedLateAreReadableAndNotCopied() {
    cluster.awaitCheckpoints();
    leader.flushThread.pause();
    insertRows(ROWS.subList(0, 2));
    assertThat(scanRows()).isEqualTo(ROWS.subList(0, 2));

    leader.flushThread.resume();
    cluster.awaitCheckpoints();

    assertThat(countStoredBytes(leader)).isEqualTo(2 * 20);
  }

  @Test
  void cutKeepsTheValuesThatAreDeletedLater() throws IOException {
    storeBacklog();
    commitBatch(store -> store.getCutClock().raiseNumber(1));
    trimList(ROWS.get(ROWS.size() - 1));
    overwriteReleasedSegments();

    List<Row> cutRows = new ArrayList<>();
    var cursor = follower.host.getCutSource().listCuts(1).get(0).openRows();
    for (List<Row> page = cursor.readRows(); !page.isEmpty(); page = cursor.readRows()) {
      cutRows.addAll(page);
    }
    assertThat(cutRows).isEqualTo(ROWS);

    long pinnedBytes = follower.disk.files().getSizeBytes();
    follower.host.getCutSource().releaseCuts(1);
    cluster.awaitCheckpoints();
    assertThat(follower.disk.files().getSizeBytes()).isLessThan(pinnedBytes / 2);
  }

  @Test
  void stoppedBrokerHasWholeValues() {
    storeBacklog();
    follower.crash();

    try (StoppedBroker broker = new StoppedBroker(follower.disk.store(), follower.disk.files())) {
      assertThat(broker.readRows(SHARD_ID).scanTable(TABLE, broker.listReplicas().get(0).range()))
          .containsExactlyElementsOf(ROWS);
    }
  }

  @Test
  void scrubFindsADamagedValueAndTheReplicaIsRebuilt() {
    storeBacklog();

    follower.disk.files().flipBitIn("<0007>");

    cluster.waitUntil(() -> follower.getMetric("stores.replaced") == 1);
    cluster.awaitReadiness();
    cluster.awaitCheckpoints();
    assertThat(follower.disk.listRows()).isEqualTo(ROWS);
    assertThat(follower.getMetric("stores.damaged")).isZero();
    assertThat(follower.getMetric("wal.archived.bytes")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatAllHaveADamagedValueRepairEachOther(boolean isSameBit) {
    storeBacklog();

    cluster
        .listBrokers()
        .forEach(
            broker -> broker.disk.files().flipBitIn("<00" + (isSameBit ? 1 : broker.id) + "0>"));

    cluster.waitUntil(
        () ->
            cluster.listBrokers().stream()
                .allMatch(broker -> broker.getMetric("stores.replaced") > 0));
    cluster.awaitReadiness();
    assertThat(scanRows()).isEqualTo(ROWS);
  }

  @Test
  void valuesAreCopiedOnceTheDiskIsNearlyFull() {
    follower.disk.store().freeDiskBytes = 3 * TestCluster.SETTINGS.disk().reserveBytes() / 8;
    long capacityBytes = follower.disk.store().freeDiskBytes;
    follower.disk.store().garbageBytes = 2 * capacityBytes;
    cluster.advanceMs(300);

    storeBacklog();

    assertThat(countStoredBytes(follower)).isGreaterThan(ROWS.size() * VALUE_BYTES);
  }

  private void storeBacklog() {
    insertRows(ROWS);
    cluster.awaitCheckpoints();
  }

  private void insertRows(List<Row> rows) {
    rows.forEach(row -> commitBatch(store -> store.insert(row.key(), row.value())));
  }

  private void trimList(Row lastRow) {
    commitBatch(store -> store.delete(lastRow.key()));
  }

  private static int countStoredBytes(TestBroker broker) {
    return broker.disk.store().listRows().stream().mapToInt(row -> row.value().size()).sum();
  }

  /** Logs more than the spare capacity twice, in a table without references. */
  private void overwriteReleasedSegments() {
    RowKey key = RowKey.of(2, 0);
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 20; index++) {
        commitBatch(store -> store.put(key, ByteString.copyFrom(new byte[VALUE_BYTES])));
      }
      commitBatch(store -> store.delete(key));
      cluster.awaitCheckpoints();
    }
  }

  private void commitBatch(Consumer<RowStore> writer) {
    RowStore store = cluster.awaitService(SHARD_ID).store;
    writer.accept(store);
    long batch = store.requestCommit();
    cluster.waitUntil(() -> store.getCommittedBatch() >= batch);
  }

  private CompletableFuture<ByteString> readRow(Row row) {
    CompletableFuture<ByteString> value = new CompletableFuture<>();
    cluster.awaitService(SHARD_ID).store.get(row.key(), value::complete);
    return value;
  }

  private List<Row> scanRows() {
    List<Row> rows = new ArrayList<>();
    for (RowKey key = RowKey.of(TABLE, 0); key != null; ) {
      ScanResult page = scanPage(key);
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(10);
      rows.addAll(page.rows());
      key = page.nextKey();
    }
    return rows;
  }

  private ScanResult scanPage(RowKey startKey) {
    CompletableFuture<ScanResult> page = new CompletableFuture<>();
    cluster
        .awaitService(SHARD_ID)
        .store
        .scan(startKey, RowKey.of(TABLE, KEY_COUNT), 10, 3 * VALUE_BYTES, page::complete);
    return cluster.await(page);
  }

  private void assertNoRepairs() {
    assertThat(cluster.listBrokers()).allMatch(broker -> broker.getMetric("stores.replaced") == 0);
  }

  private static Row createRow(int number) {
    String label = "<%04d>".formatted(number);
    return new Row(
        RowKey.ofListRow(TABLE, 0, number),
        ByteString.copyFromUtf8(label.repeat(VALUE_BYTES).substring(0, VALUE_BYTES)));
  }
}
