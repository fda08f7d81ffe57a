package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Delayed messages and timers get new rows without a request, which must not fill the disk. */
class DelayOnFullDiskTest {
  private static final int MESSAGE_COUNT = 200;
  private static final int BODY_BYTES = 2000;
  private static final int DRAIN_BYTES_PER_MS = 512;
  private static final int TIMER_COUNT = 100;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);

  @Test
  void dueMessagesJoinTheirKeysAtTheDrainRate() {
    sendDelayedMessages();
    fillDisk(DiskReserve.SUFFICIENT);

    cluster.loop.advanceMs(1200);
    assertThat(MESSAGE_COUNT - countDelayed())
        .isBetween(1L, 200L * DRAIN_BYTES_PER_MS / BODY_BYTES + 2);

    cluster.loop.advanceMs(2000);
    assertThat(countDelayed()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dueMessagesWaitForConsumersWhileTheReserveIsLow(boolean failsOver) {
    List<String> bodies = sendDelayedMessages();
    fillDisk(DiskReserve.EXHAUSTED);

    cluster.loop.advanceMs(10_000);
    assertThat(MESSAGE_COUNT - countDelayed()).isBetween(1L, 35L);
    if (failsOver) {
      cluster.failOver(DISPATCH);
      fillDisk(DiskReserve.EXHAUSTED);
    }

    assertThat(consumeMessages(subscribeWorker())).isEqualTo(bodies);
  }

  @Test
  void commitsThatStoreStatesReturnTheAllowanceOfDueMessages() {
    int keyCount = 1000;
    cluster.sendToKeys(DISPATCH, "k", keyCount, 1000);
    fillDisk(DiskReserve.LOW);
    TestWorker worker = subscribeWorker();
    int commitCount = 0;

    for (int round = 0; round < 10_000; round++) {
      for (Grant grant : worker.takeGrants()) {
        Commit.Builder commit =
            TestWorker.createCommit(grant).setState(ByteString.copyFrom(new byte[60]));
        assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();
        commitCount++;
        worker.addCredit(1);
      }
      cluster.loop.advanceMs(5);
    }

    assertThat(commitCount).isEqualTo(keyCount);
  }

  @Test
  void dueMessagesThatWaitForSpaceCanBePurged() {
    sendDelayedMessages();
    fillDisk(DiskReserve.LOW);
    cluster.loop.advanceMs(10_000);

    assertThat(purgeQueue()).isEqualTo(MESSAGE_COUNT);
    assertThat(countRows(Tables.DELAYED_MESSAGE) + countRows(Tables.MESSAGE)).isZero();
  }

  @Test
  void timerThatSetsItsSuccessorContinuesWhileTheReserveIsLow() {
    cluster.sendMessages(DISPATCH, "k", "start");
    fillDisk(DiskReserve.LOW);
    TestWorker worker = subscribeWorker();

    for (int round = 0; round < 100; round++) {
      cluster.loop.advanceMs(200);
      commitTimer(worker, "k", "x".repeat(BODY_BYTES), 100);
    }
  }

  @Test
  void purgeDeletesDistantTimersWithoutIndexingThem() {
    setDistantTimers(subscribeWorker());
    fillDisk(DiskReserve.SUFFICIENT);
    long purgedCount = 0;

    for (ShardAdminResponse step = startPurge(); step.hasNextCursor(); ) {
      step = runPurgeStep(step.getNextCursor());
      purgedCount += step.getPurgedCount();
      assertThat(countRows(Tables.DELAYED_MESSAGE)).isZero();
    }

    assertThat(purgedCount).isEqualTo(TIMER_COUNT);
    assertThat(countRows(Tables.TIMER) + countDelayed()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void purgeOfDistantTimersContinuesAfterASplit(int stepCount) {
    setDistantTimers(subscribeWorker());
    ShardAdminResponse step = startPurge();
    long purgedCount = 0;

    for (int index = 0; step.hasNextCursor(); index++) {
      if (index == stepCount) {
        assertThat(cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 30))).isTrue();
      }
      step = runPurgeStep(step.getNextCursor());
      purgedCount += step.getPurgedCount();
    }

    assertThat(purgedCount).isEqualTo(TIMER_COUNT);
    assertThat(countRows(Tables.TIMER) + countDelayed()).isZero();
  }

  @Test
  void timerThatIsReplacedDuringAStepOfAPurgeStays() {
    TestWorker worker = subscribeWorker();
    cluster.sendMessages(DISPATCH, "k", "m");
    commitTimer(worker, "k", "old", 60_000);
    AdminCursor cursor = startPurge().getNextCursor();
    cluster.getShard(DISPATCH).store.pauseScans(key -> key.table() == Tables.TIMER);
    cluster.submitRequest(cursor.getRouteKey(), createPurgeStep(cursor));

    cluster.sendMessages(DISPATCH, "k", "m");
    commitTimer(worker, "k", "new", 60_000);
    assertThat(cluster.getShard(DISPATCH).store.resumeReads()).isPositive();
    cluster.loop.advanceMs(60_100);

    assertThat(worker.drainMessages()).containsExactly("new");
    assertThat(countDelayed()).isZero();
  }

  @Test
  void splitIndexesNoTimerOnAFullDiskUntilOneIsNearlyDue() {
    setDistantTimers(subscribeWorker());
    cluster.maxBatchesAfterSplit = 0;
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 30));
    fillDisk(DiskReserve.LOW);
    cluster.shards.forEach(TestShard::resumeCommits);

    cluster.loop.advanceMs(30_000);
    assertThat(countRows(Tables.DELAYED_MESSAGE)).isZero();

    cluster.loop.advanceMs(31_000);
    assertThat(consumeMessages(subscribeWorker())).hasSize(TIMER_COUNT);
  }

  @Test
  void fewTimersAreIndexedWithTheLastPartOfTheReserve() {
    TestWorker worker = subscribeWorker();
    setDistantTimersOfOneKey(worker);
    cluster
        .openProducer(DISPATCH)
        .send(1, createMessage(DISPATCH, "k", "m").toBuilder().setDelayMs(61_000).build());
    fillDisk(DiskReserve.EXHAUSTED);
    cluster.loop.advanceMs(62_000);
    AtomicInteger scanCount = new AtomicInteger();
    cluster
        .getShard(DISPATCH)
        .store
        .pauseScans(key -> key.table() == Tables.DELAY_INDEX && scanCount.incrementAndGet() > 100);

    cluster.loop.advanceMs(1000);
    assertThat(countRows(Tables.DELAYED_MESSAGE)).isEqualTo(1 + 8 * TINY_SIZES.pageRows());
    assertThat(scanCount).hasValueLessThan(20);

    fillDisk(DiskReserve.LOW);
    assertThat(consumeMessages(worker)).hasSize(TIMER_COUNT + 1);
  }

  @Test
  void steadyDistantTimersAreDeliveredWithTheLastPartOfTheReserve() {
    TestWorker worker = subscribeWorker();
    for (int index = 0; index < TIMER_COUNT; index++) {
      cluster.sendMessages(DISPATCH, "k" + index, "m");
      commitTimer(worker, "k" + index, "due", 60_000 + 1000L * index);
    }
    fillDisk(DiskReserve.EXHAUSTED);
    cluster.loop.advanceMs(59_000);

    assertThat(IntStream.range(0, 11).map(round -> consumeMessages(worker).size()).sum())
        .isEqualTo(TIMER_COUNT);
  }

  @Test
  void manyDistantTimersReachAConsumerWithTheLastPartOfTheReserve() {
    TestWorker worker = subscribeWorker();
    setDistantTimers(worker);
    fillDisk(DiskReserve.EXHAUSTED);
    cluster.loop.advanceMs(60_000);

    assertThat(consumeMessages(worker)).hasSize(TIMER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysKeepTheirDueOrderWhileTheSweepWaitsForSpace(boolean failsOver) {
    TestWorker worker = subscribeWorker();
    for (int index = 0; index < TIMER_COUNT; index++) {
      String key = "k" + index;
      cluster.sendMessages(DISPATCH, key, "m");
      // The sweep visits a key's timers by name, which is the reverse of their due order.
      commitTimers(
          worker,
          createTimer(key, "a", key + ":3", 63_000),
          createTimer(key, "b", key + ":1", 61_000),
          createTimer(key, "c", key + ":0", 60_000));
    }
    OutgoingMessage[] delayedMessages =
        IntStream.range(0, 5)
            .mapToObj(index -> createMessage(DISPATCH, "k" + index, "k" + index + ":2"))
            .map(message -> message.toBuilder().setDelayMs(62_000).build())
            .toArray(OutgoingMessage[]::new);
    cluster.openProducer(DISPATCH).send(1, delayedMessages);
    fillDisk(DiskReserve.EXHAUSTED);
    cluster.loop.advanceMs(60_000);
    List<String> bodies = consumeMessages(worker);
    if (failsOver) {
      cluster.failOver(DISPATCH);
      fillDisk(DiskReserve.EXHAUSTED);
      worker = subscribeWorker();
    }
    for (int round = 0; round < 5; round++) {
      bodies.addAll(consumeMessages(worker));
    }

    assertThat(bodies).hasSize(3 * TIMER_COUNT + 5).doesNotHaveDuplicates();
    assertThat(bodies.stream().collect(groupingBy(body -> body.replaceAll(":.*", ""))).values())
        .allSatisfy(keyBodies -> assertThat(keyBodies).isSorted());
  }

  @Test
  void stalledSweepWithoutAConsumerStopsAddingRows() {
    TestWorker worker = subscribeWorker();
    for (int index = 0; index < 300; index++) {
      cluster.sendMessages(DISPATCH, "k" + index, "m");
      commitTimer(worker, "k" + index, "x".repeat(400), 60_000);
    }
    fillDisk(DiskReserve.EXHAUSTED);

    cluster.loop.advanceMs(120_000);

    assertThat(countDelayed()).isBetween(150L, 299L);
    assertThat(countRows(Tables.DELAYED_MESSAGE)).isEqualTo(8L * TINY_SIZES.pageRows());
  }

  @Test
  @ExpectedToFail(
      value = "A key's timers are not delivered before all that are due with them are indexed",
      withExceptions = AssertionError.class)
  void manyDistantTimersOfOneKeyReachAConsumerWithTheLastPartOfTheReserve() {
    TestWorker worker = subscribeWorker();
    setDistantTimersOfOneKey(worker);
    fillDisk(DiskReserve.EXHAUSTED);
    cluster.loop.advanceMs(60_000);

    assertThat(consumeMessages(worker)).hasSize(TIMER_COUNT);
  }

  @Test
  void splitBuildsTheDelayIndexAtTheDrainRate() {
    cluster.sendToKeys(DISPATCH, "k", 1000, 60_000);
    cluster.maxBatchesAfterSplit = 0;
    assertThat(cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1))).isTrue();
    for (TestShard shard : cluster.shards) {
      shard.store.setDiskReserve(DiskReserve.EXHAUSTED);
      shard.store.setDrainBytesPerMs(10);
    }
    cluster.shards.forEach(TestShard::resumeCommits);

    cluster.loop.advanceMs(1000);
    assertThat(countRows(Tables.DELAY_INDEX)).isBetween(1L, 250L);

    cluster.loop.advanceMs(10_000);
    assertThat(countRows(Tables.DELAY_INDEX)).isEqualTo(1000);
  }

  private void fillDisk(DiskReserve reserve) {
    for (TestShard shard : cluster.shards) {
      shard.store.setDiskReserve(reserve);
      shard.store.setDrainBytesPerMs(DRAIN_BYTES_PER_MS);
    }
  }

  /** Saves messages of one key that are due in 1 s, and returns their bodies. */
  private List<String> sendDelayedMessages() {
    List<String> bodies =
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(index -> index + "x".repeat(BODY_BYTES))
            .toList();
    OutgoingMessage[] messages =
        bodies.stream()
            .map(body -> createMessage(DISPATCH, "k", body).toBuilder().setDelayMs(1000).build())
            .toArray(OutgoingMessage[]::new);
    assertThat(cluster.openProducer(DISPATCH).send(1, messages).getFinalResponse().hasSend())
        .isTrue();
    return bodies;
  }

  private void setDistantTimers(TestWorker worker) {
    for (int index = 0; index < TIMER_COUNT; index++) {
      cluster.sendMessages(DISPATCH, "k" + index, "m");
      commitTimer(worker, "k" + index, "due", 60_000);
    }
  }

  private void setDistantTimersOfOneKey(TestWorker worker) {
    for (int index = 0; index < TIMER_COUNT; index++) {
      cluster.sendMessages(DISPATCH, "k", "m");
      commitTimers(worker, createTimer("k", "t" + index, "due", 60_000));
    }
  }

  private static void commitTimer(TestWorker worker, String key, String body, long delayMs) {
    commitTimers(worker, createTimer(key, "deadline", body, delayMs));
  }

  private static OutgoingMessage createTimer(String key, String name, String body, long delayMs) {
    return createMessage(DISPATCH, key, body).toBuilder()
        .setDelayMs(delayMs)
        .setOptions(MessageOptions.newBuilder().setTimerName(name))
        .build();
  }

  private static void commitTimers(TestWorker worker, OutgoingMessage... timers) {
    Grant grant = worker.takeOnlyGrant();
    assertThat(worker.commit(grant, timers).getFinalResponse().hasCommit()).isTrue();
    worker.addCredit(1);
  }

  private TestWorker subscribeWorker() {
    return cluster.subscribeWorker(
        Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setAcceptsTimerNames(true));
  }

  /** Returns the bodies that {@code worker} commits in 10 s, since a full disk paces its grants. */
  private List<String> consumeMessages(TestWorker worker) {
    List<String> bodies = new ArrayList<>();
    for (int round = 0; round < 1000; round++) {
      bodies.addAll(worker.drainMessages());
      cluster.loop.advanceMs(10);
    }
    return bodies;
  }

  private long purgeQueue() {
    return cluster
        .callAdmin(
            RouteKeys.getQueueStart(DISPATCH),
            ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()))
        .getShardAdmin()
        .getPurgedCount();
  }

  private ShardAdminResponse startPurge() {
    return runPurgeStep(
        AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH)).build());
  }

  private ShardAdminResponse runPurgeStep(AdminCursor cursor) {
    return cluster
        .submitRequest(cursor.getRouteKey(), createPurgeStep(cursor))
        .getFinalResponse()
        .getShardAdmin();
  }

  private static Request.Builder createPurgeStep(AdminCursor cursor) {
    return Request.newBuilder()
        .setShardAdmin(
            ShardAdminRequest.newBuilder()
                .setCursor(cursor)
                .setPurgeQueue(PurgeQueue.getDefaultInstance()));
  }

  private long countDelayed() {
    return cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount);
  }

  private long countRows(int table) {
    return cluster.shards.stream().mapToLong(shard -> shard.countRows(table)).sum();
  }
}
