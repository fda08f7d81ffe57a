package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowLookup;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ScanResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderRowStoreTest {
  private static final RowKey KEY = RowKey.of(2, 5);
  private static final ByteString VALUE = ByteString.copyFrom(new byte[200]);

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);
  private final CounterService service = cluster.awaitService(SHARD_ID);
  private final RowStore store = service.store;

  @Test
  void actionsRunInOrderOnlyAfterAMajorityHasFlushed() {
    List<Integer> actions = new ArrayList<>();
    cluster.getBroker(2).flushThread.pause();
    cluster.getBroker(3).flushThread.pause();
    long batch = store.getOpenBatch();
    store.put(KEY, VALUE);
    store.afterCommit(() -> actions.add(1));
    store.afterCommit(() -> actions.add(2));
    cluster.advanceMs(200);
    assertThat(actions).isEmpty();
    assertThat(readRow(KEY)).isNull();

    cluster.getBroker(3).flushThread.resume();
    cluster.waitUntil(() -> store.getCommittedBatch() == batch);

    assertThat(actions).containsExactly(1, 2);
    assertThat(readRow(KEY)).isEqualTo(VALUE);
  }

  @Test
  void isolatedLeaderStopsWithoutRunningAnActionThatHasNoWrites() {
    CompletableFuture<Void> action = new CompletableFuture<>();
    leader.isIsolated = true;
    store.afterCommit(() -> action.complete(null));

    cluster.waitUntil(() -> service.isStopped);
    leader.isIsolated = false;
    cluster.assertStoresConverge();

    assertThat(action).isNotDone();
  }

  @Test
  void scanMergesBufferedRowsWithCheckpointedOnes() {
    store.put(RowKey.of(2, 1), VALUE);
    store.put(RowKey.of(2, 2), VALUE);
    cluster.awaitCheckpoints();
    store.delete(RowKey.of(2, 1));
    store.insert(RowKey.of(2, 3), VALUE);
    cluster.advanceMs(10);

    CompletableFuture<ScanResult> page = new CompletableFuture<>();
    store.scan(RowKey.of(2, -100), RowKey.of(2, 100), 10, 10_000, page::complete);

    assertThat(cluster.await(page).rows())
        .extracting(Row::key)
        .containsExactly(RowKey.of(2, 2), RowKey.of(2, 3));
  }

  @Test
  void lookupSeesTheNewestWriteFromTheOpenBatchToTheCheckpoint() {
    long position = store.insert(KEY, VALUE);
    assertThat(lookUpRow(KEY)).isEqualTo(RowLookup.FOUND);
    cluster.advanceMs(4 * SETTINGS.tickMs());
    assertThat(store.readValue(position).copyToByteString()).isEqualTo(VALUE);

    cluster.advanceMs(3 * SETTINGS.tickMs());
    assertThat(store.readValue(position)).isNull();
    assertThat(lookUpRow(KEY)).isEqualTo(RowLookup.FOUND);
    assertThat(store.getFoundValue().copyToByteString()).isEqualTo(VALUE);

    cluster.awaitCheckpoints();
    assertThat(lookUpRow(KEY)).isEqualTo(RowLookup.NOT_IN_MEMORY);
    store.delete(KEY);
    assertThat(lookUpRow(KEY)).isEqualTo(RowLookup.ABSENT);
  }

  @Test
  void scanAppliesOnlyTheHeldEntriesUpToTheLastOneOfItsTable() {
    store.insert(KEY, VALUE);
    cluster.advanceMs(10);
    store.insert(KEY.withTable(3), ByteString.copyFrom(new byte[900]));
    cluster.advanceMs(10);

    CompletableFuture<ScanResult> page = new CompletableFuture<>();
    store.scan(KEY, KEY.getSuccessor(), 10, 10_000, page::complete);

    assertThat(cluster.await(page).rows()).containsExactly(new Row(KEY, VALUE));
    assertThat(leader.getMetric("buffer.bytes") - leader.getMetric("held.bytes")).isLessThan(900);
  }

  @Test
  void batchWaitsForAStalledReadForOnlyAMillisecond() {
    long batch = store.getOpenBatch();
    leader.readThread.pause();
    store.put(KEY, VALUE);
    store.getBeforeSeal(RowKey.of(2, 6), value -> {});

    cluster.advanceMs(1);
    assertThat(store.getOpenBatch()).isEqualTo(batch);
    store.getBeforeSeal(RowKey.of(2, 7), value -> {});

    cluster.advanceMs(1);
    assertThat(store.getOpenBatch()).isEqualTo(batch + 1);
  }

  @Test
  void finishedReadEndsTheWaitOfItsBatch() {
    store.put(KEY, VALUE);
    cluster.advanceMs(10);
    long batch = store.getOpenBatch();

    store.getBeforeSeal(KEY, value -> store.delete(KEY));
    cluster.advanceMs(1);

    assertThat(store.getOpenBatch()).isEqualTo(batch + 1);
  }

  @Test
  void writeOutsideTheRangeIsAnError() {
    assertThatThrownBy(() -> store.put(RowKey.of(1, KEY_COUNT), VALUE))
        .hasMessageContaining("outside");
  }

  @Test
  void largeBatchIsSealedBeforeTheNextCall() {
    long batch = store.getOpenBatch();
    store.put(KEY, ByteString.copyFrom(new byte[SETTINGS.maxBatchBytes()]));

    leader.findService(SHARD_ID);

    assertThat(store.getOpenBatch()).isEqualTo(batch + 1);
    cluster.waitUntil(() -> store.getCommittedBatch() == batch);
  }

  @Test
  void batchMemoryIsFullUntilTheBatchesCommit() {
    long lastBatch = fillBatchMemory(leader, store);

    cluster.waitUntil(() -> store.getCommittedBatch() >= lastBatch);
    store.put(KEY, ByteString.copyFrom(new byte[SETTINGS.maxBatchBytes()]));

    assertThat(store.isBatchMemoryFull()).isFalse();
  }

  @Test
  void batchesOfAnEndedLeadershipDoNotCount() {
    TestCluster single = new TestCluster(1, 1, 1);
    CounterService first = single.awaitService(SHARD_ID);
    fillBatchMemory(single.getBroker(1), first.store);

    first.store.stepDown("test");
    single.waitUntil(() -> first.isStopped);
    RowStore nextStore = single.awaitService(SHARD_ID).store;
    nextStore.put(KEY, ByteString.copyFrom(new byte[SETTINGS.maxBatchBytes()]));

    assertThat(nextStore.isBatchMemoryFull()).isFalse();
  }

  /** Returns the last batch that it wrote. */
  private static long fillBatchMemory(TestBroker leader, RowStore store) {
    long batchCount = SETTINGS.checkpoints().maxBufferBytes() / 2 / SETTINGS.maxBatchBytes();
    for (int index = 0; index < batchCount; index++) {
      assertThat(store.isBatchMemoryFull()).isFalse();
      store.put(KEY, ByteString.copyFrom(new byte[SETTINGS.maxBatchBytes()]));
      leader.findService(SHARD_ID);
    }
    assertThat(store.isBatchMemoryFull()).isTrue();
    return store.getOpenBatch() - 1;
  }

  @Test
  void reservedBytesFillABatchUntilItIsSealed() {
    long batch = store.requestCommit();
    store.reserveBytes(SETTINGS.maxBatchBytes());
    assertThat(store.isBatchFull()).isTrue();

    leader.findService(SHARD_ID);

    assertThat(store.getOpenBatch()).isEqualTo(batch + 1);
    assertThat(store.isBatchFull()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void leaderStepsDownInsteadOfProposingAnOversizedEntry(int replicaCount) {
    TestCluster otherCluster = new TestCluster(1, replicaCount, replicaCount);
    CounterService oldService = otherCluster.awaitService(SHARD_ID);
    ByteString value = ByteString.copyFrom(new byte[1 << 20]);
    for (int index = 0; index < LeaderRowStore.MAX_ENTRY_BYTES / value.size(); index++) {
      oldService.store.put(KEY, value);
    }
    CompletableFuture<Void> commit = new CompletableFuture<>();
    oldService.store.afterCommit(() -> commit.complete(null));

    otherCluster.waitUntil(() -> oldService.isStopped || commit.isDone());

    assertThat(commit).isNotDone();
    List<Integer> counts = new ArrayList<>();
    otherCluster.awaitService(SHARD_ID).incrementCounter(KEY.routeKey(), counts::add);
    otherCluster.waitUntil(() -> counts.contains(1));
  }

  @Test
  void batchAndItsSuccessorsWaitForItsPrecondition() {
    CompletableFuture<Void> precondition = new CompletableFuture<>();
    long batch = store.getOpenBatch();
    store.put(KEY, VALUE);
    store.addPrecondition(precondition);
    cluster.advanceMs(200);
    store.requestCommit();
    cluster.advanceMs(200);
    assertThat(store.getCommittedBatch()).isLessThan(batch);

    precondition.complete(null);
    cluster.waitUntil(() -> store.getCommittedBatch() == batch + 1);

    assertThat(readRow(KEY)).isEqualTo(VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void leaderDiscardsABatchWhosePreconditionFails(int replicaCount) {
    TestCluster otherCluster = new TestCluster(1, replicaCount, replicaCount);
    CounterService oldService = otherCluster.awaitService(SHARD_ID);
    CompletableFuture<Void> precondition = new CompletableFuture<>();
    List<Integer> counts = new ArrayList<>();
    oldService.store.addPrecondition(precondition);
    oldService.incrementCounter(KEY.routeKey(), counts::add);
    otherCluster.advanceMs(200);

    precondition.completeExceptionally(new IllegalStateException("scripted"));
    otherCluster.waitUntil(() -> oldService.isStopped);

    otherCluster.awaitService(SHARD_ID).incrementCounter(KEY.routeKey(), counts::add);
    otherCluster.waitUntil(() -> !counts.isEmpty());
    assertThat(counts).containsExactly(1);
  }

  @Test
  void stalledCheckpointsOnTheLeaderOverloadItUntilTheyResume() {
    leader.checkpointThread.pause();

    insertRowsUntilOverloaded();
    assertThat(leader.getMetric("buffer.bytes"))
        .isLessThan(SETTINGS.checkpoints().maxBufferBytes());

    leader.checkpointThread.resume();
    cluster.waitUntil(() -> !store.isOverloaded());
  }

  @Test
  void stalledCheckpointsOnBothFollowersOverloadTheLeaderAndBoundTheirMemory() {
    TestBroker follower = cluster.getBroker(2);
    follower.checkpointThread.pause();
    cluster.getBroker(3).checkpointThread.pause();

    insertRowsUntilOverloaded();
    // The deferred follower reaches its limit only after the leader has stopped deferring it.
    cluster.advanceMs(2 * SETTINGS.tickMs());
    insertRowsUntilOverloaded();
    cluster.advanceMs(5000);
    assertThat(store.isOverloaded()).isTrue();
    for (TestBroker stalled : List.of(follower, cluster.getBroker(3))) {
      assertThat(stalled.getMetric("buffer.bytes"))
          .isLessThan(2 * SETTINGS.checkpoints().maxBufferBytes());
    }

    follower.checkpointThread.resume();
    cluster.waitUntil(() -> !store.isOverloaded());
  }

  @Test
  void fullDiskOfAFollowerIsReportedWhileWritesContinue() {
    cluster.getBroker(3).disk.store().freeDiskBytes = 0;
    cluster.waitUntil(store::isDiskFull);
    cluster.incrementCounters(2);

    cluster.getBroker(3).disk.store().freeDiskBytes = 1L << 40;
    cluster.waitUntil(() -> !store.isDiskFull());
    cluster.assertStoresConverge();
  }

  private void insertRowsUntilOverloaded() {
    cluster.waitUntil(
        () -> {
          store.insert(new RowKey(2, 0, ByteString.copyFromUtf8("" + cluster.getTimeMs())), VALUE);
          cluster.advanceMs(2);
          return store.isOverloaded();
        });
  }

  private ByteString readRow(RowKey key) {
    CompletableFuture<ByteString> value = new CompletableFuture<>();
    store.get(key, value::complete);
    return cluster.await(value);
  }

  private RowLookup lookUpRow(RowKey key) {
    store.beginLookup(key.table(), key.routeKey()).writeBytes(key.suffix());
    return store.endLookup();
  }
}
