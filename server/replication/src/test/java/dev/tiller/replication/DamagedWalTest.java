package dev.tiller.replication;

import static dev.tiller.replication.fixture.CounterService.COUNTER_TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.MemoryFileSystem;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.format.StoredEntry;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.replication.recovery.Recovery;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.storage.wal.WalAppender;
import dev.tiller.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Each of three shards has three rows that are only in the WAL, one per entry. */
class DamagedWalTest {
  private static final List<Integer> SHARD_IDS = List.of(101, 102, 103);
  private static final int ROW_COUNT = 3;
  private static final int SECTOR_BYTES = 32;
  private static final byte SHARD_ID_TAG = 8;

  @ParameterizedTest
  @ValueSource(ints = {0, ROW_COUNT - 1})
  void damageToADifferentShardOnEachBrokerLosesNothing(int rowIndex) {
    TestCluster cluster = writeRowsAndCrash(3);

    for (TestBroker broker : cluster.listBrokers()) {
      damageRow(broker, 100 + broker.id, rowIndex);
      broker.start();
      assertThat(broker.quarantineCount).isZero();
    }

    SHARD_IDS.forEach(shardId -> assertRowsArePresent(cluster, shardId));
    cluster.awaitReadiness();
    cluster.listBrokers().forEach(TestBroker::crash);
    cluster.getBroker(1).disk = TestBroker.Disk.createEmpty();
    cluster.listBrokers().forEach(TestBroker::start);
    SHARD_IDS.forEach(shardId -> assertRowsArePresent(cluster, shardId));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ROW_COUNT - 1})
  void shardThatLostAnEntryEverywhereWaitsEvenAfterTheWalIsReused(int rowIndex) {
    TestCluster cluster = writeRowsAndCrash(3);
    cluster.listBrokers().forEach(broker -> damageRow(broker, 101, rowIndex));
    cluster.listBrokers().forEach(TestBroker::start);

    cluster.incrementCounters(50);
    cluster.awaitCheckpoints();
    cluster.listBrokers().forEach(TestBroker::restart);
    for (TestBroker broker : cluster.listBrokers()) {
      assertThat(broker.getMetric("wal.batches.damaged")).as("found by one start").isEqualTo(1);
      assertThat(cluster.await(broker.getManager().vouchForReplica(101))).isFalse();
    }
    cluster.advanceMs(5000);

    assertThat(cluster.findLeader(101)).isNull();
    assertRowsArePresent(cluster, 102);
  }

  @Test
  void oneFlippedBitInAShardIdOnTwoBrokersStopsNoShard() {
    verifyRecoveryFromDamagedShardIds(0x40, 0);
  }

  @Test
  void twoFlippedBitsInAShardIdOnTwoBrokersStopNoShard() {
    verifyRecoveryFromDamagedShardIds(0x60, 0);
  }

  @Test
  @ExpectedToFail(
      value = "The salvage corrects two bits only within one field",
      withExceptions = AssertionFailedError.class)
  void flippedBitsInASizeAndAShardIdOnTwoBrokersStopNoShard() {
    verifyRecoveryFromDamagedShardIds(0x40, 0x01);
  }

  @Test
  @ExpectedToFail(
      value = "The salvage corrects at most two bits",
      withExceptions = AssertionFailedError.class)
  void threeFlippedBitsInAShardIdOnTwoBrokersStopNoShard() {
    verifyRecoveryFromDamagedShardIds(0x70, 0);
  }

  @Test
  void damagedEntryBeforeTheCopyOfItsPredecessorEmptiesOnlyItsShard() {
    assertThat(findLossesAfterRelocation(101, 0, 0)).containsExactly(101);
  }

  @ParameterizedTest
  @CsvSource({"102, 0, 0", "101, 1, 0", "101, 0, 1"})
  void damagedEntryThatFollowsNoRelocatedCopyEmptiesAllIdleShards(
      int namedShardId, int indexOffset, int termOffset) {
    assertThat(findLossesAfterRelocation(namedShardId, indexOffset, termOffset))
        .containsExactly(TestCluster.SHARD_ID, 101, 102, 103);
  }

  @Test
  void temporaryReadErrorsAtTheStartQuarantineNothing() {
    TestCluster cluster = writeRowsAndCrash(3);

    for (TestBroker broker : cluster.listBrokers()) {
      broker.failsReadsAtStart = true;
      assertThatThrownBy(broker::start).hasMessageContaining("the disk failed a read");
      broker.failsReadsAtStart = false;
      broker.start();
    }

    SHARD_IDS.forEach(shardId -> assertRowsArePresent(cluster, shardId));
  }

  @Test
  void onlyReplicaDoesNotStartWithoutAnEntry() {
    TestBroker broker = writeRowsAndCrash(1).getBroker(1);
    damageRow(broker, 101, 1);

    assertThatThrownBy(broker::start).hasMessageContaining("only replica");
    assertThat(broker.quarantineCount).isZero();
  }

  @Test
  void onlyReplicaStartsDespiteAFlippedBitInAnEntryOfAReplicatedShard() {
    TestCluster cluster = writeRowsAndCrash(new TestCluster(1, 3, 1));
    damageRow(cluster.getBroker(1), 101, ROW_COUNT - 1);

    cluster.listBrokers().forEach(TestBroker::start);

    assertRowsArePresent(cluster, 101);
    cluster.awaitLeader(TestCluster.SHARD_ID);
  }

  @Test
  void onlyReplicaDoesNotStartIfItsDamagedLastEntryNamesAnotherShard() {
    TestCluster cluster = new TestCluster(1, 1, 1);
    for (int entryCount = 0; entryCount < 10 * ROW_COUNT; entryCount++) {
      cluster.incrementCounters(1);
    }
    TestBroker broker = writeRowsAndCrash(cluster).getBroker(1);
    byte[] shardIdField = {SHARD_ID_TAG, 101};
    String label = createLabel(101, ROW_COUNT - 1);

    broker.disk.files().flipBitsBefore(label, shardIdField, 1, 101 ^ TestCluster.SHARD_ID);

    assertThatThrownBy(broker::start).hasMessageContaining("only replica");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyReplicaDoesNotStartWithoutASectorOfItsLastCommit(boolean wasRestarted) {
    TestBroker broker = commitRowAndCrash(wasRestarted);

    broker.disk.files().zeroSectorOf(createLabel(1, 0), SECTOR_BYTES);

    assertThatThrownBy(broker::start).hasMessageContaining("only replica");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyReplicaDoesNotStartWithoutTheEndOfItsLog(boolean wasRestarted) {
    TestBroker broker = commitRowAndCrash(wasRestarted);

    broker.disk.files().zeroFromBlockOf(createLabel(1, 0), SECTOR_BYTES);

    assertThatThrownBy(broker::start).hasMessageContaining("only replica");
  }

  /**
   * XORs {@code mask} into the ID, and {@code sizeMask} into the size, of the last entry of shard
   * 101 on broker 1, and 102 on 2.
   */
  private static void verifyRecoveryFromDamagedShardIds(int mask, int sizeMask) {
    TestCluster cluster = writeRowsAndCrash(3);
    for (int brokerId : List.of(1, 2)) {
      int shardId = 100 + brokerId;
      byte[] shardIdField = {SHARD_ID_TAG, (byte) shardId};
      MemoryFileSystem files = cluster.getBroker(brokerId).disk.files();
      String label = createLabel(shardId, ROW_COUNT - 1);
      files.flipBitsBefore(label, shardIdField, -1, sizeMask);
      files.flipBitsBefore(label, shardIdField, 1, mask);
    }

    cluster.listBrokers().forEach(TestBroker::start);
    cluster.advanceMs(30_000);

    assertThat(List.of(1, 2))
        .allMatch(id -> cluster.getBroker(id).getMetric("wal.batches.damaged") == 1);
    List<Integer> expectedIds = List.of(TestCluster.SHARD_ID, 101, 102, 103);
    assertThat(expectedIds.stream().filter(id -> cluster.findLeader(id) != null).toList())
        .as("IDs of the shards with a leader")
        .isEqualTo(expectedIds);
    SHARD_IDS.forEach(shardId -> assertRowsArePresent(cluster, shardId));
  }

  /**
   * Ends a WAL with a damaged entry of {@code namedShardId} and a relocated entry of shard 101,
   * which is its predecessor if both offsets are 0. Returns the IDs of the shards with a loss.
   */
  private static List<Integer> findLossesAfterRelocation(
      int namedShardId, int indexOffset, int termOffset) {
    TestCluster cluster = writeRowsAndCrash(3);
    TestBroker broker = cluster.getBroker(1);
    ArrayDeque<WalRecord> records = new ArrayDeque<>();
    try (WriteAheadLog wal =
        broker.openWal(
            broker.disk.files(),
            (position, payload) -> records.add(Records.parseRecord(WalRecord.parser(), payload)))) {
      records.removeIf(record -> record.getShardId() != 101 || !record.hasEntry());
      WalRecord lastRecord = records.getLast();
      StoredEntry last = lastRecord.getEntry();
      StoredEntry copy = last.toBuilder().setIndex(last.getIndex() + 1).build();
      StoredEntry.Builder damaged =
          StoredEntry.newBuilder()
              .setIndex(copy.getIndex() + 1 + indexOffset)
              .setTerm(copy.getTerm() + termOffset)
              .setPreviousTerm(copy.getTerm() + termOffset)
              .setPayload(createValue(101, ROW_COUNT));
      WalAppender appender = wal.newAppender(task -> {}, position -> {});
      appender.append(lastRecord.toBuilder().setShardId(namedShardId).setEntry(damaged).build());
      long copyPosition = appender.append(lastRecord.toBuilder().setRelocatedEntry(copy).build());
      broker.flushThread.resume();
      cluster.waitUntil(() -> wal.getDurablePosition() > copyPosition);
    }
    damageRow(broker, 101, ROW_COUNT);
    return Recovery.recoverData(broker, 1, Long.MAX_VALUE, localRecords -> {}).shards().stream()
        .filter(shard -> shard.getHardState().getLostRecords())
        .map(RecoveredShard::getShardId)
        .toList();
  }

  private static TestBroker commitRowAndCrash(boolean wasRestarted) {
    TestCluster cluster = new TestCluster(1, 1, 1);
    TestBroker broker = cluster.getBroker(1);
    if (wasRestarted) {
      broker.restart();
    }
    RowStore store = cluster.awaitService(TestCluster.SHARD_ID).store;
    CompletableFuture<Boolean> commit = new CompletableFuture<>();
    store.put(createKey(1, 0), createValue(1, 0));
    store.afterCommit(() -> commit.complete(true));
    cluster.await(commit);
    broker.crash();
    return broker;
  }

  private static TestCluster writeRowsAndCrash(int brokerCount) {
    return writeRowsAndCrash(new TestCluster(1, brokerCount, brokerCount));
  }

  private static TestCluster writeRowsAndCrash(TestCluster cluster) {
    List<Integer> voterIds = cluster.listBrokers().stream().map(broker -> broker.id).toList();
    SHARD_IDS.forEach(id -> cluster.createShard(id, new KeyRange(id, id + 1), voterIds));
    cluster.listBrokers().forEach(broker -> broker.checkpointThread.pause());
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      for (int shardId : SHARD_IDS) {
        cluster
            .awaitService(shardId)
            .store
            .put(createKey(shardId, rowIndex), createValue(shardId, rowIndex));
      }
      cluster.advanceMs(200);
    }
    cluster.listBrokers().forEach(TestBroker::crash);
    return cluster;
  }

  private static void damageRow(TestBroker broker, int shardId, int rowIndex) {
    broker.disk.files().flipBitIn(createLabel(shardId, rowIndex));
  }

  private static void assertRowsArePresent(TestCluster cluster, int shardId) {
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      CompletableFuture<ByteString> value = new CompletableFuture<>();
      cluster.awaitService(shardId).store.get(createKey(shardId, rowIndex), value::complete);
      assertThat(cluster.await(value)).isEqualTo(createValue(shardId, rowIndex));
    }
  }

  private static RowKey createKey(int shardId, int rowIndex) {
    return new RowKey(COUNTER_TABLE, shardId, ByteString.copyFromUtf8("" + rowIndex));
  }

  /** A sector's stamp may interrupt one of the repetitions. */
  private static ByteString createValue(int shardId, int rowIndex) {
    return ByteString.copyFromUtf8(createLabel(shardId, rowIndex).repeat(2));
  }

  private static String createLabel(int shardId, int rowIndex) {
    return "<" + shardId + ":" + rowIndex + ">";
  }
}
