package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimerTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);
  private TestWorker worker = subscribeWorker(1);

  @Test
  void replacedTimerIsDeliveredOnceWithItsNameAfterAFailover() {
    commitTimers("k", setTimer("k", "deadline", 1000), setTimer("k", "reminder", 1500));
    commitTimers("k", setTimer("k", "deadline", 3000), cancelTimer("k", "reminder"));
    assertThat(countDelayed()).isEqualTo(1);
    failOver(1);

    cluster.loop.advanceMs(2999);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.loop.advanceMs(20);
    Grant grant = worker.takeOnlyGrant();
    assertThat(grant.getTimerName()).isEqualTo("deadline");
    assertThat(TestWorker.getBodies(List.of(grant))).containsExactly("deadline 3000");

    cluster.failOver(DISPATCH);
    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
    assertNoRowIsLeft();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dueTimerBehindTheMessageThatCancelsOrReplacesItIsNotDelivered(boolean replaces) {
    commitTimers("k", setTimer("k", "deadline", 1000));
    failOver(0);
    cluster.sendMessages(DISPATCH, "k", "confirm");
    cluster.loop.advanceMs(1100);
    cluster.sendMessages(DISPATCH, "k", "later");

    worker.addCredit(1);
    Grant grant = worker.takeOnlyGrant();
    assertThat(TestWorker.getBodies(List.of(grant))).containsExactly("confirm");
    worker.commit(grant, replaces ? setTimer("k", "deadline", 0) : cancelTimer("k", "deadline"));
    cluster.loop.advanceMs(20);
    failOver(1);

    assertThat(worker.drainMessages())
        .isEqualTo(replaces ? List.of("later", "deadline 0") : List.of("later"));
    assertNoRowIsLeft();
  }

  @Test
  void newTimerNeedsNoReadAndStoredOnesAreStillFound() {
    commitTimers("old", setTimer("old", "deadline", 60_000));
    failOver(1);
    commitTimers("first", setTimer("first", "deadline", 60_000));
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseReads(key -> key.table() == Tables.TIMER);

    commitTimers("new", setTimer("new", "deadline", 60_000));

    assertThat(store.resumeReads()).isZero();
    for (String key : List.of("old", "first", "new")) {
      commitTimers(key, cancelTimer(key, "deadline"));
    }
    assertNoRowIsLeft();
  }

  @Test
  void recentTimersAreReplacedAndCancelledWithoutARead() {
    commitTimers("k", setTimer("k", "near", 1000), setTimer("k", "distant", 60_000));
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseReads(key -> key.table() == Tables.TIMER);

    commitTimers("k", setTimer("k", "near", 60_000), setTimer("k", "distant", 1000));
    commitTimers("k", cancelTimer("k", "near"), cancelTimer("k", "distant"));

    assertThat(store.resumeReads()).isZero();
    assertNoRowIsLeft();
  }

  @Test
  void timerCanSetItselfAgain() {
    commitTimers("k", setTimer("k", "poll", 100));
    cluster.loop.advanceMs(120);
    worker.commit(worker.takeOnlyGrant(), setTimer("k", "poll", 200));
    worker.addCredit(1);
    cluster.loop.advanceMs(220);

    assertThat(worker.drainMessages()).containsExactly("poll 200");
    assertNoRowIsLeft();
  }

  @ParameterizedTest
  @ValueSource(ints = {Tables.DELAY_INDEX, Tables.DELAYED_MESSAGE, Tables.TIMER})
  void cancellationThatRacesWithTheDueTimeWins(int pausedTable) {
    commitTimers("k", setTimer("k", "deadline", 1000));
    failOver(1);
    cluster.sendMessages(DISPATCH, "k", "confirm");
    Grant grant = worker.takeOnlyGrant();
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseReads(key -> key.table() == pausedTable);
    store.pauseScans(key -> key.table() == pausedTable);
    if (pausedTable != Tables.TIMER) {
      cluster.loop.advanceMs(1100);
    }

    RecordingCall commit = worker.commit(grant, cancelTimer("k", "deadline"));
    cluster.loop.advanceMs(1100);
    assertThat(store.resumeReads()).isPositive();
    worker.addCredit(1);
    cluster.loop.advanceMs(100);

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(worker.takeGrants()).isEmpty();
    assertNoRowIsLeft();
  }

  @Test
  void timersAreCancelledWhileASplitRebuildsTheirIndex() {
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "k" + index).toList();
    keys.forEach(key -> commitTimers(key, setTimer(key, "deadline", 2000)));
    cluster.maxBatchesAfterSplit = 0;
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 30));
    for (TestShard shard : cluster.shards) {
      shard.store.pauseScans(key -> key.table() == Tables.DELAYED_MESSAGE);
      shard.resumeCommits();
    }
    cluster.loop.runUntilIdle();
    worker = subscribeWorker(1);

    keys.subList(1, keys.size()).forEach(key -> commitTimers(key, cancelTimer(key, "deadline")));
    assertThat(cluster.shards.stream().mapToInt(shard -> shard.store.resumeReads()).sum())
        .isPositive();
    cluster.loop.advanceMs(3000);

    assertThat(worker.drainMessages()).containsExactly("deadline 2000");
    assertNoRowIsLeft();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeAndDeletionRemoveWaitingAndDueTimers(boolean deletes) {
    commitTimers("k", setTimer("k", "a", 100), setTimer("k", "b", 100), setTimer("k", "c", 60_000));
    failOver(0);
    cluster.loop.advanceMs(200);

    if (deletes) {
      cluster.catalog.deleteQueue(DISPATCH);
    } else {
      ShardAdminRequest.Builder purge =
          ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance());
      assertThat(
              cluster
                  .callAdmin(RouteKeys.getQueueStart(DISPATCH), purge)
                  .getShardAdmin()
                  .getPurgedCount())
          .isEqualTo(3);
    }
    cluster.loop.advanceMs(1000);

    assertNoRowIsLeft();
  }

  @Test
  void distantTimerHasOneRowUntilItsDueTimeIsNear() {
    commitTimers("k", setTimer("k", "deadline", 60_000), setTimer("k", "later", 600_000));
    cluster.loop.advanceMs(50_000);
    failOver(1);
    assertThat(List.of(countRows(Tables.TIMER), countRows(Tables.DELAYED_MESSAGE), countDelayed()))
        .containsExactly(2L, 0L, 2L);

    cluster.loop.advanceMs(9999);
    assertThat(List.of(countRows(Tables.DELAYED_MESSAGE), countDelayed())).containsExactly(1L, 2L);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.loop.advanceMs(20);
    assertThat(worker.drainMessages()).containsExactly("deadline 60000");

    cluster.loop.advanceMs(540_000);
    assertThat(worker.drainMessages()).containsExactly("later 600000");
    assertNoRowIsLeft();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitThatRacesWithTheIndexingWins(boolean replaces) {
    commitTimers("k", setTimer("k", "deadline", 60_000));
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseScans(key -> key.table() == Tables.TIMER);
    cluster.loop.advanceMs(56_000);

    commitTimers("k", replaces ? setTimer("k", "deadline", 30_000) : cancelTimer("k", "deadline"));
    assertThat(store.resumeReads()).isPositive();
    cluster.loop.advanceMs(29_999);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.loop.advanceMs(20);

    assertThat(worker.drainMessages()).isEqualTo(replaces ? List.of("deadline 30000") : List.of());
    assertNoRowIsLeft();
  }

  @Test
  void lateIndexingKeepsTheOrderOfDueTimes() {
    commitTimers("k", setTimer("k", "z", 20_000), setTimer("k", "y", 21_000));
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseScans(key -> key.table() == Tables.TIMER);
    cluster.loop.advanceMs(19_000);
    commitTimers(
        "k", setTimer("k", "a", 3000), setTimer("k", "b", 500), setTimer("k", "c", 10_000));
    cluster.loop.advanceMs(20_000);

    assertThat(store.resumeReads()).isPositive();
    cluster.loop.advanceMs(100);

    assertThat(worker.drainMessages())
        .containsExactly("b 500", "z 20000", "y 21000", "a 3000", "c 10000");
    assertNoRowIsLeft();
  }

  @Test
  void distantTimersSurviveASplitAndCountTowardsTheDepthOfTheirShards() {
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "k" + index).toList();
    keys.forEach(key -> commitTimers(key, setTimer(key, "deadline", 60_000)));
    cluster.maxBatchesAfterSplit = 0;
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 30));
    for (TestShard shard : cluster.shards) {
      shard.store.pauseScans(key -> key.table() == Tables.TIMER);
      shard.resumeCommits();
    }
    cluster.loop.advanceMs(100);
    worker = subscribeWorker(1);
    keys.subList(0, 10).forEach(key -> commitTimers(key, cancelTimer(key, "deadline")));
    keys.subList(5, 20).forEach(key -> commitTimers(key, setTimer(key, "deadline", 61_000)));
    cluster.shards.forEach(shard -> shard.store.resumeReads());
    cluster.loop.advanceMs(1000);

    assertThat(countDelayed()).isEqualTo(35);
    assertThat(countRows(Tables.DELAY_INDEX) + sumUnindexedTimerCounts()).isEqualTo(35);
    cluster.loop.advanceMs(60_100);
    assertThat(worker.drainMessages()).hasSize(35);
    assertThat(sumUnindexedTimerCounts()).isZero();
    assertNoRowIsLeft();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersThatASplitIndexesDuringTheIndexBuildGetOneIndexRow(boolean cancels) {
    List<String> keys = IntStream.range(0, 100).mapToObj(index -> "k" + index).toList();
    for (String key : keys) {
      OutgoingMessage delayed =
          createMessage(DISPATCH, key, "delayed").toBuilder().setDelayMs(50_000).build();
      // With more delayed messages than timers, the sweep overtakes the index build.
      commitTimers(key, setTimer(key, "deadline", 60_000), delayed, delayed, delayed);
    }
    cluster.maxBatchesAfterSplit = 0;
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 20));
    InMemoryRowStore store = cluster.shards.get(cluster.shards.size() - 1).store;
    AtomicInteger scanCount = new AtomicInteger();
    store.pauseScans(
        key -> cancels && key.table() == Tables.DELAYED_MESSAGE && scanCount.incrementAndGet() > 4);
    cluster.shards.forEach(TestShard::resumeCommits);
    if (cancels) {
      cluster.loop.advanceMs(100);
      worker = subscribeWorker(1);
      keys.forEach(key -> commitTimers(key, cancelTimer(key, "deadline")));
      assertThat(store.resumeReads()).isPositive();
    }
    cluster.loop.advanceMs(100);
    failOver(0);

    cluster.loop.advanceMs(61_000);

    worker = subscribeWorker(1);
    assertThat(worker.drainMessages()).hasSize(cancels ? 300 : 400);
    assertNoRowIsLeft();
    assertThat(cluster.shards.stream().flatMap(shard -> shard.listValues(Tables.QUEUE).stream()))
        .map(value -> RowCodec.parseRow(QueueRow.parser(), value).getDelayIndexRowCount())
        .containsOnly(0L);
  }

  @Test
  void purgeRemovesDistantTimersOfAllPagesAndShards() {
    commitTimers("first", setTimer("first", "deadline", 60_000));
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31));
    worker = subscribeWorker(1);
    for (int index = 0; index < 80; index++) {
      commitTimers("k" + index, setTimer("k" + index, "deadline", 60_000));
    }
    ShardAdminRequest.Builder purge =
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance());

    assertThat(
            cluster
                .callAdmin(RouteKeys.getQueueStart(DISPATCH), purge)
                .getShardAdmin()
                .getPurgedCount())
        .isEqualTo(81);

    assertThat(sumUnindexedTimerCounts()).isZero();
    assertNoRowIsLeft();
  }

  @Test
  void workerThatKnowsNoTimersIsRefusedAndLeavesTheTimerToOthers() {
    commitTimers("k", setTimer("k", "deadline", 100));
    failOver(0);
    cluster.loop.advanceMs(200);

    TestWorker oldWorker = cluster.subscribeWorker(DISPATCH, 1);

    assertThat(oldWorker.takeGrants()).isEmpty();
    assertThat(getFailureCode(oldWorker.getSubscription()))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);
    worker.addCredit(1);
    Grant grant = worker.takeOnlyGrant();
    assertThat(grant.getTimerName()).isEqualTo("deadline");
    assertThat(grant.getAttempt()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherKeysPassTimersUntilAWorkerAcceptsThem(boolean failsOver) {
    createDueTimers(40);
    cluster.sendToKeys(DISPATCH, "ordinary", 30, 0);
    cluster.sendMessages(DISPATCH, "k7", "behind a timer");

    TestWorker consumer = cluster.subscribeWorker(DISPATCH, 1);
    assertThat(consumer.drainMessages()).hasSize(30).allMatch(body -> body.startsWith("ordinary"));
    if (failsOver) {
      cluster.failOver(DISPATCH);
      consumer.reconnect();
    }
    cluster.sendMessages(DISPATCH, "later", "later");
    assertThat(consumer.drainMessages()).containsExactly("later");
    assertThat(consumer.getSubscription().isEnded()).isFalse();
    consumer.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));

    worker = subscribeWorker(1);
    assertThat(worker.drainMessages()).hasSize(41).containsOnlyOnce("behind a timer");
    assertNoRowIsLeft();
  }

  @Test
  void skippedTimersCauseNoScanAndNoBacklog() {
    createDueTimers(40);
    TestWorker consumer = cluster.subscribeWorker(DISPATCH, 1);
    assertThat(consumer.getLastDeliveries().getBacklog()).isZero();
    cluster.loop.advanceMs(5000);
    AtomicInteger scanCount = new AtomicInteger();
    cluster
        .getShard(DISPATCH)
        .store
        .pauseScans(key -> key.table() == Tables.KEY && scanCount.incrementAndGet() < 0);

    cluster.sendMessages(DISPATCH, "k7", "behind a timer");
    cluster.loop.advanceMs(5000);
    cluster.sendMessages(DISPATCH, "other", "ordinary");

    assertThat(consumer.drainMessages()).containsExactly("ordinary");
    assertThat(scanCount).hasValue(0);
  }

  @Test
  void keyOfASkippedTimerIsDeliveredAfterAPurge() {
    createDueTimers(1);
    TestWorker consumer = cluster.subscribeWorker(DISPATCH, 1);

    cluster.callAdmin(
        RouteKeys.getQueueStart(DISPATCH),
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()));
    cluster.sendMessages(DISPATCH, "k0", "ordinary");

    assertThat(consumer.drainMessages()).containsExactly("ordinary");
    assertNoRowIsLeft();
  }

  @Test
  void timersAreNotSkippedBetweenTheReceivesOfAWorkerThatAcceptsThem() {
    createDueTimers(2);
    worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder()
                .addQueueIds(DISPATCH)
                .setCredit(1)
                .setPolling(true)
                .setAcceptsTimerNames(true));
    Grant grant = worker.takeOnlyGrant();
    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));

    assertThat(getFailureCode(cluster.subscribeWorker(DISPATCH, 1).getSubscription()))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);

    worker.commit(grant);
    cluster.loop.advanceMs(15_000);
    cluster.sendMessages(DISPATCH, "other", "ordinary");
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("ordinary");
  }

  @Test
  void workerOfAnEarlierReleaseIsRefusedAlthoughNoOtherAcceptsTimers() {
    createDueTimers(1);

    TestWorker oldWorker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setConfirmsIsolation(true));

    assertThat(getFailureCode(oldWorker.getSubscription()))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);
  }

  @Test
  @ExpectedToFail(
      value =
          "A timer keeps its turn while a worker that accepts it is subscribed, even a busy one",
      withExceptions = AssertionError.class)
  void workerThatKnowsNoTimersGetsTheMessageOfAKeyBehindOne() {
    for (String key : List.of("a", "b", "c")) {
      commitTimers(key, setTimer(key, "deadline", 100));
    }
    failOver(0);
    cluster.loop.advanceMs(1000);
    cluster.sendMessages(DISPATCH, "other", "ordinary");

    TestWorker oldWorker = cluster.subscribeWorker(DISPATCH, 1);

    assertThat(TestWorker.getBodies(oldWorker.takeGrants())).containsExactly("ordinary");
  }

  @Test
  void invalidTimersAreRefusedAndLeaveTheLeaseValid() {
    cluster.sendMessages(DISPATCH, "k", "m");
    Grant grant = worker.takeOnlyGrant();

    assertThat(getFailureCode(worker.commit(grant, setTimer("other", "a", 1))))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    assertThat(getFailureCode(worker.commit(grant, setTimer("k", "a b", 1))))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    assertThat(getFailureCode(worker.commit(grant, cancelTimer("k", ""))))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    assertThat(getFailureCode(cluster.openProducer(DISPATCH).send(1, setTimer("k", "a", 1))))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    cluster.catalog.featureLevel = FeatureLevel.V3;
    assertThat(getFailureCode(worker.commit(grant, setTimer("k", "a", 1))))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);
    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void timerNeedsOnlyTheConsumeRight() {
    failOver(0);
    Principal consumer =
        new TestPrincipal("consumer", false, (right, queue) -> right == Principal.Right.CONSUME);
    worker =
        new TestWorker(
            cluster,
            Subscribe.newBuilder().setWorkerId(99).addQueueIds(DISPATCH).setCredit(1),
            consumer);

    commitTimers("k", setTimer("k", "deadline", 1000));

    assertThat(countDelayed()).isEqualTo(1);
  }

  private static OutgoingMessage setTimer(String key, String name, long delayMs) {
    return createMessage(DISPATCH, key, name + " " + delayMs).toBuilder()
        .setDelayMs(delayMs)
        .setOptions(MessageOptions.newBuilder().setTimerName(name))
        .build();
  }

  private static OutgoingMessage cancelTimer(String key, String name) {
    return createMessage(DISPATCH, key, "").toBuilder()
        .setOptions(MessageOptions.newBuilder().setTimerName(name).setCancelsTimer(true))
        .build();
  }

  private TestWorker subscribeWorker(int credit) {
    return cluster.subscribeWorker(
        Subscribe.newBuilder()
            .addQueueIds(DISPATCH)
            .setCredit(credit)
            .setMaxRunLength(10)
            .setAcceptsTimerNames(true));
  }

  private void failOver(int credit) {
    cluster.failOver(DISPATCH);
    worker = subscribeWorker(credit);
  }

  /** Leaves a due timer in each of {@code keyCount} keys, and no worker. */
  private void createDueTimers(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      commitTimers("k" + index, setTimer("k" + index, "deadline", 1000));
    }
    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    cluster.loop.advanceMs(1100);
  }

  private void commitTimers(String key, OutgoingMessage... timers) {
    cluster.sendMessages(DISPATCH, key, "m");
    assertThat(worker.commit(worker.takeOnlyGrant(), timers).getFinalResponse().hasCommit())
        .isTrue();
    worker.addCredit(1);
  }

  private long countDelayed() {
    return cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount);
  }

  private long countRows(int table) {
    return cluster.shards.stream().mapToLong(shard -> shard.countRows(table)).sum();
  }

  private long sumUnindexedTimerCounts() {
    return cluster.shards.stream()
        .flatMap(shard -> shard.listValues(Tables.QUEUE).stream())
        .mapToLong(value -> RowCodec.parseRow(QueueRow.parser(), value).getUnindexedTimerCount())
        .sum();
  }

  private void assertNoRowIsLeft() {
    assertThat(countDelayed()).isZero();
    for (int table :
        List.of(Tables.TIMER, Tables.DELAYED_MESSAGE, Tables.DELAY_INDEX, Tables.MESSAGE)) {
      assertThat(countRows(table)).as("rows of table %d", table).isZero();
    }
  }
}
