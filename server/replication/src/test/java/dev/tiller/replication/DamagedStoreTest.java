package dev.tiller.replication;

import static dev.tiller.replication.fixture.CounterService.COUNTER_TABLE;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.KeyValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Broker 1 leads. The durations are simulated time. */
class DamagedStoreTest {
  private static final long SCRUB_MS = SETTINGS.scrub().intervalMs();

  private final TestCluster cluster = new TestCluster(1, 3, 3);

  @BeforeEach
  void storeRows() {
    cluster.assertStoresConverge();
  }

  @Test
  void damageToADifferentShardOnEachBrokerCostsOnlyThoseReplicas() {
    for (TestBroker broker : cluster.listBrokers()) {
      int shardId = 100 + broker.id;
      cluster.createShard(shardId, new KeyRange(shardId, shardId + 1), List.of(1, 2, 3));
      assertThat(incrementCounter(shardId)).isEqualTo(1);
    }
    cluster.awaitCheckpoints();

    cluster.listBrokers().forEach(broker -> damageRow(broker.id, 100 + broker.id));
    awaitRepairs();

    for (TestBroker broker : cluster.listBrokers()) {
      assertThat(broker.getMetric("snapshots.installed")).isEqualTo(1);
      assertThat(broker.disk.store().listRows()).isEqualTo(listRows(1));
      assertThat(incrementCounter(100 + broker.id)).isEqualTo(2);
    }
  }

  @Test
  void leaderThatReadsDamageHandsOverAndIsRebuiltUnderLoad() {
    damageRow(1, 5);

    cluster.waitUntil(
        () -> {
          cluster.startIncrement(5);
          return cluster.getBroker(1).getMetric("snapshots.installed") == 1;
        });

    assertThat(cluster.getTimeMs()).as("before any scrub").isLessThan(SCRUB_MS);
    awaitRepairs();
  }

  @Test
  void damagedReplicaIsKeptUntilAReturnedVoterIsPromoted() {
    TestBroker damaged = cluster.getBroker(2);
    cluster.listBrokers().forEach(broker -> broker.getManager().setFeatureLevel(FeatureLevel.MAX));
    cluster.getBroker(3).isIsolated = true;
    cluster.waitUntil(() -> cluster.getBroker(1).getMetric("demotions") == 1);
    damageRow(2, 5);
    cluster.advanceMs(2 * SCRUB_MS);

    damaged.flushThread.pause();
    cluster.getBroker(3).isIsolated = false;
    for (int tick = 0; tick < 15; tick++) {
      cluster.advanceMs(SETTINGS.tickMs());
      assertThat(damaged.host.listRoutes()).as("the replica that every quorum needs").hasSize(1);
    }

    damaged.flushThread.resume();
    awaitRepairs();
    assertThat(damaged.getMetric("snapshots.installed")).isEqualTo(1);
  }

  @Test
  void damagedReplicaIsKeptAndCountsWhileAnotherIsDown() {
    cluster.getBroker(3).crash();
    damageRow(1, 5);

    cluster.incrementCounters(2);
    cluster.advanceMs(SCRUB_MS);

    assertThat(cluster.getBroker(1).getMetric("replicas.damaged")).isEqualTo(1);
    assertThat(cluster.getBroker(1).host.isReady()).isFalse();
    assertThat(listRows(1)).isEqualTo(listRows(2));
    cluster.getBroker(3).start();
    awaitRepairs();
  }

  @Test
  void damagedLeaderYieldsToAnUnreachableVoterIfItsFollowerNeedsASnapshot() {
    TestBroker leader = cluster.getBroker(1);
    cluster.getBroker(3).isIsolated = true;
    cluster.incrementCounters(20);
    cluster.awaitCheckpoints();
    damageRow(1, 5);
    leader.unreachableBrokerId = 2;
    cluster.getBroker(2).unreachableBrokerId = 1;
    cluster.getBroker(3).isIsolated = false;
    long startMs = cluster.getTimeMs();

    cluster.incrementCounters(1);

    assertThat(cluster.getTimeMs() - startMs).isLessThan(3000);
    assertThat(cluster.findLeader(SHARD_ID).id).isEqualTo(2);
  }

  @Test
  void repairCompletesIfTheVolumeFillsBeforeTheCopyOpens() {
    cluster.getBroker(1).lacksSpaceAfterReplacement = true;
    damageRow(1, 5);

    awaitRepairs();

    assertThat(cluster.getBroker(1).getMetric("stores.replaced")).isEqualTo(1);
  }

  @Test
  void twoDamagedReplicasAreRebuiltOneAtATime() {
    damageRow(1, 5);
    damageRow(2, 9);

    cluster.waitUntil(
        () -> {
          assertThat(List.of(listRows(1), listRows(2))).contains(listRows(3));
          return isRepaired(1) && isRepaired(2);
        });
    awaitRepairs();
  }

  @Test
  void replicasThatAreAllDamagedInDifferentRowsCompleteEachOther() {
    cluster.listBrokers().forEach(broker -> damageRow(broker.id, broker.id));

    cluster.incrementCounters(1);

    awaitRepairs();
  }

  @Test
  void nothingIsDiscardedWhileNoReplicaCanReadARow() {
    List<Row> rows = listRows(1);
    cluster.listBrokers().forEach(broker -> damageRow(broker.id, 5));
    // Its scrub finds the first damage, while that of the others is still unknown.
    cluster.getBroker(3).restart();

    cluster.advanceMs(2 * SCRUB_MS);

    cluster.listBrokers().forEach(broker -> assertThat(listRows(broker.id)).isEqualTo(rows));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rowsThatNoReplicaCanReadAreTakenFromTwoThatCorrectThemAlike(int miscorrectingId) {
    for (TestBroker broker : cluster.listBrokers()) {
      damageRow(broker.id, 5);
      broker.disk.store().correction =
          broker.id == miscorrectingId
              ? row -> new KeyValue(row.key(), ByteString.copyFromUtf8("0"))
              : row -> row;
    }

    awaitRepairs();
  }

  @Test
  void rowsThatOnlyOneReplicaCorrectsAreNotTaken() {
    cluster.listBrokers().forEach(broker -> damageRow(broker.id, 5));
    cluster.getBroker(1).disk.store().correction = row -> row;

    cluster.advanceMs(2 * SCRUB_MS);

    assertThat(cluster.findLeader(SHARD_ID)).isNull();
    assertThat(cluster.listBrokers()).noneMatch(broker -> isRepaired(broker.id));
  }

  /**
   * Without {@code correction}, the stores behave as if each had lost the same bytes of the row.
   */
  @Test
  @ExpectedToFail(
      value = "No replica has the lost bytes, and no command discards the row",
      withExceptions = AssertionFailedError.class)
  void shardResumesAlthoughNoReplicaCanCorrectABlock() {
    cluster.listBrokers().forEach(broker -> damageRow(broker.id, 5));

    cluster.advanceMs(3 * SCRUB_MS);

    assertThat(cluster.findLeader(SHARD_ID) != null).as("the shard has a leader").isTrue();
  }

  @Test
  void damagedLeaderResignsIfTheQuorumNeedsASnapshotFromIt() {
    cluster.listBrokers().forEach(TestBroker::crash);
    damageRow(1, 5);
    cluster.getBroker(3).disk = TestBroker.Disk.createEmpty();

    cluster.listBrokers().forEach(TestBroker::start);

    awaitRepairs();
  }

  @Test
  void repairedLeaderSendsTheSnapshotThatItsUnappliedEntryNeeds() {
    TestBroker leader = cluster.getBroker(1);
    TestBroker lagging = cluster.getBroker(3);
    lagging.isIsolated = true;
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();
    // Broker 2 supplies rows, but can neither commit the entry nor succeed the leader.
    cluster.getBroker(2).flushThread.pause();
    cluster.startIncrement(0);
    cluster.advanceMs(SETTINGS.tickMs());
    damageRow(1, 5);
    cluster.startIncrement(5);
    cluster.waitUntil(() -> leader.getMetric("replicas.damaged") == 1);

    lagging.isIsolated = false;

    cluster.waitUntil(() -> lagging.getMetric("snapshots.installed") == 1);
    cluster.incrementCounters(1);
    cluster.getBroker(2).flushThread.resume();
    awaitRepairs();
  }

  /** A damaged store is not compacted, so only its replacement frees the space of deleted rows. */
  @Test
  void storeIsReplacedOnAFullDiskIfItsLiveRowsFit() {
    cluster.getBroker(2).disk.store().garbageBytes = 1L << 30;
    cluster.getBroker(2).disk.store().freeDiskBytes = SETTINGS.disk().reserveBytes() / 2;
    damageRow(2, 5);

    awaitRepairs();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void damageIsReportedAndTheShardServesWhileTheCopyLacksSpace(int damagedBrokerCount) {
    List<TestBroker> damaged = cluster.listBrokers().subList(3 - damagedBrokerCount, 3);
    damaged.forEach(DamagedStoreTest::damageRowWithoutSpaceForCopy);

    cluster.advanceMs(2 * SCRUB_MS);

    for (TestBroker broker : cluster.listBrokers()) {
      assertDamageReported(broker, damaged.contains(broker));
      assertThat(broker.getMetric("replicas.discarded")).isZero();
    }
    CompletableFuture<Integer> count = new CompletableFuture<>();
    cluster.awaitService(SHARD_ID).incrementCounter(0, count::complete);
    assertThat(cluster.await(count)).isPositive();

    damaged.forEach(broker -> broker.disk.store().freeDiskBytes = 1L << 40);
    awaitRepairs();
    damaged.forEach(broker -> assertDamageReported(broker, false));
  }

  @Test
  void reportOfATransientReadErrorEndsWhileTheCopyLacksSpace() {
    TestBroker broker = cluster.getBroker(2);
    damageRowWithoutSpaceForCopy(broker);
    cluster.waitUntil(() -> broker.getMetric("replicas.damaged") == 1);

    broker.disk.store().clearDamagedRows();
    cluster.advanceMs(2 * SCRUB_MS);

    assertDamageReported(broker, false);
    assertThat(broker.getMetric("replicas.discarded")).isZero();
  }

  @Test
  void laterDamageToAnotherShardIsReportedWhileTheCopyLacksSpace() {
    cluster.createShard(100, new KeyRange(100, 101), List.of(1, 2, 3));
    TestBroker broker = cluster.getBroker(2);
    damageRowWithoutSpaceForCopy(broker);
    cluster.advanceMs(2 * SCRUB_MS);
    assertThat(broker.getMetric("replicas.damaged")).isEqualTo(1);

    damageRow(2, 100);

    cluster.waitUntil(() -> broker.getMetric("replicas.damaged") == 2);
  }

  @Test
  void onlyReplicaServesItsReadableRowsWhileTheCopyLacksSpace() {
    TestCluster single = new TestCluster(1, 1, 1);
    single.assertStoresConverge();
    damageRowWithoutSpaceForCopy(single.getBroker(1));

    single.advanceMs(2 * SCRUB_MS);

    assertDamageReported(single.getBroker(1), true);
    CompletableFuture<Integer> count = new CompletableFuture<>();
    single.awaitService(SHARD_ID).incrementCounter(0, count::complete);
    assertThat(single.await(count)).isPositive();
  }

  @Test
  void fetchedRowIsDurableBeforeItsOnlyOtherCopyIsDiscarded() {
    RowKey key = RowKey.of(COUNTER_TABLE, 5);
    Row row =
        listRows(2).stream().filter(stored -> stored.key().equals(key)).findAny().orElseThrow();
    CheckpointBatch deletion = new CheckpointBatch();
    deletion.delete(RowKeys.encodeKey(key));
    for (int brokerId : List.of(1, 3)) {
      cluster.getBroker(brokerId).disk.store().write(deletion);
      cluster.getBroker(brokerId).disk.store().flush();
      damageRow(brokerId, 5);
      // The copy that receives the row cannot be completed.
      cluster.getBroker(brokerId).disk.store().damageRow(RowKey.of(COUNTER_TABLE, 100));
      cluster.createShard(100 + brokerId, new KeyRange(100, 101), List.of(brokerId));
    }
    damageRow(2, 9);

    cluster.waitUntil(
        () -> {
          assertThat(cluster.listBrokers())
              .anyMatch(
                  broker ->
                      broker.disk.store().listRows().contains(row)
                          && broker.disk.copyDurableState().store().listRows().contains(row));
          return cluster.getBroker(3).getMetric("snapshots.installed") > 0;
        });
  }

  @Test
  void transferRestartsWhenTheSendersStoreIsReopened() {
    TestBroker leader = cluster.getBroker(1);
    cluster.getBroker(3).crash();
    cluster.getBroker(3).disk = TestBroker.Disk.createEmpty();
    cluster.getBroker(3).start();
    cluster.waitUntil(() -> leader.getMetric("snapshot.bytes") > 0);

    leader.disk.store().reopenStore();

    cluster.assertStoresConverge();
    assertThat(leader.getMetric("replicas.discarded")).isZero();
  }

  @Test
  void restartDuringTheRepairLosesNothing() {
    damageRow(2, 5);
    cluster.waitUntil(() -> cluster.getBroker(2).getMetric("replicas.discarded") == 1);

    cluster.listBrokers().forEach(TestBroker::restart);

    awaitRepairs();
  }

  @Test
  void onlyReplicaIsKeptAndHaltsItsBrokerOnlyWhenItsServiceReadsTheDamage() {
    TestCluster single = new TestCluster(1, 1, 1);
    single.assertStoresConverge();
    TestBroker broker = single.getBroker(1);
    List<Row> rows = broker.disk.store().listRows();
    broker.disk.store().damageRow(RowKey.of(COUNTER_TABLE, 0));

    single.advanceMs(2 * SCRUB_MS);

    assertThat(broker.getMetric("stores.damaged")).isEqualTo(1);
    assertThatThrownBy(() -> single.incrementCounters(1))
        .cause()
        .hasMessageContaining("only replica");
    assertThat(broker.disk.store().listRows()).isEqualTo(rows);
  }

  private void damageRow(int brokerId, long routeKey) {
    cluster.getBroker(brokerId).disk.store().damageRow(RowKey.of(COUNTER_TABLE, routeKey));
  }

  private static void damageRowWithoutSpaceForCopy(TestBroker broker) {
    broker.disk.store().garbageBytes = 1L << 30;
    broker.disk.store().freeDiskBytes = SETTINGS.disk().reserveBytes() / 4;
    broker.disk.store().damageRow(RowKey.of(COUNTER_TABLE, broker.id));
  }

  private static void assertDamageReported(TestBroker broker, boolean isExpected) {
    assertThat(broker.getMetric("replicas.damaged")).isEqualTo(isExpected ? 1 : 0);
    assertThat(broker.listReplicas())
        .extracting(ReplicaStatus::damaged)
        .containsExactly(isExpected);
  }

  private boolean isRepaired(int brokerId) {
    return !cluster.getBroker(brokerId).disk.store().hasDamagedRows();
  }

  private List<Row> listRows(int brokerId) {
    return cluster.getBroker(brokerId).disk.store().listRows();
  }

  private int incrementCounter(int shardId) {
    CompletableFuture<Integer> count = new CompletableFuture<>();
    cluster.awaitService(shardId).incrementCounter(shardId, count::complete);
    return cluster.await(count);
  }

  private void awaitRepairs() {
    cluster.waitUntil(
        () -> cluster.listBrokers().stream().allMatch(broker -> isRepaired(broker.id)));
    cluster.assertStoresConverge();
    assertThat(cluster.listBrokers())
        .allSatisfy(
            broker -> {
              assertThat(broker.quarantineCount).isZero();
              assertThat(broker.host.listRoutes())
                  .anyMatch(route -> route.getShardId() == SHARD_ID);
            });
  }
}
