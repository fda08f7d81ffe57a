package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.KeyStatus;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that wait in a queue's tail, and every operation that must see them. */
class TailTest {
  /** Several chunks of the index. */
  private static final int KEY_COUNT = 700;

  private static final long SPLIT_KEY = RouteKeys.ofHash(DISPATCH, Integer.MIN_VALUE);

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);
  private final TestShard shard = cluster.getShard(DISPATCH);

  @Test
  void waitingMessagesHaveNoKeyRowsAndAreDeliveredInOrderOfArrivalWithoutACopy() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    assertThat(shard.countRows(Tables.KEY)).isEqualTo(TINY_SIZES.maxReadyKeys());
    assertThat(countMessages()).isEqualTo(KEY_COUNT);

    TestWorker worker = cluster.subscribeWorker(DISPATCH, 20);
    assertThat(shard.countRows(Tables.MESSAGE)).isEqualTo(TINY_SIZES.maxReadyKeys());

    assertThat(worker.drainMessages()).isEqualTo(listBodies("k", KEY_COUNT));
    assertNoMessageRows();
  }

  @Test
  void noTailStartsBeforeFeatureLevel4() {
    cluster.catalog.featureLevel = FeatureLevel.V3;

    cluster.sendToKeys(DISPATCH, "k", 20, 0);

    assertThat(shard.countRows(Tables.TAIL)).isZero();
  }

  @Test
  void shortBurstStartsNoTailButALagDoes() {
    TestCluster defaults = new TestCluster();
    defaults.sendToKeys(DISPATCH, "burst", KEY_COUNT, 0);
    assertThat(defaults.getShard(DISPATCH).countRows(Tables.TAIL)).isZero();

    defaults.loop.advanceMs(TestCluster.TIMING.tickMs());
    defaults.sendToKeys(DISPATCH, "late", 10, 0);

    assertThat(defaults.getShard(DISPATCH).countRows(Tables.TAIL)).isEqualTo(10);
  }

  @Test
  void queueWithRecentGrantsStartsATailOnlyAfterSixTicks() {
    TestCluster defaults = new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 256 << 20);
    TestWorker worker = defaults.subscribeWorker(DISPATCH, 0);
    for (int tick = 0; tick < 6; tick++) {
      defaults.sendToKeys(DISPATCH, "tick" + tick, 300, 0);
      worker.addCredit(1);
      assertThat(defaults.getShard(DISPATCH).countRows(Tables.TAIL)).isZero();
      defaults.loop.advanceMs(TestCluster.TIMING.tickMs());
    }

    defaults.sendToKeys(DISPATCH, "late", 10, 0);

    assertThat(defaults.getShard(DISPATCH).countRows(Tables.TAIL)).isEqualTo(10);
  }

  @Test
  void queueWhoseGrantsStoppedStartsATailAfterOneTick() {
    TestCluster defaults = new TestCluster();
    defaults.sendToKeys(DISPATCH, "consumed", 1, 0);
    assertThat(defaults.subscribeWorker(DISPATCH, 1).takeGrants()).hasSize(1);
    defaults.loop.advanceMs(TestCluster.TIMING.tickMs());
    defaults.sendToKeys(DISPATCH, "early", KEY_COUNT, 0);
    defaults.loop.advanceMs(TestCluster.TIMING.tickMs());

    defaults.sendToKeys(DISPATCH, "late", 10, 0);

    assertThat(defaults.getShard(DISPATCH).countRows(Tables.TAIL)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"300, 1", "700, 2", "3000, 8"})
  void slowerTailHasFewerPartitions(int earlyCount, int partitionCount) {
    TestCluster defaults = new TestCluster();
    defaults.sendToKeys(DISPATCH, "early", earlyCount, 0);
    defaults.loop.advanceMs(TestCluster.TIMING.tickMs());

    defaults.sendToKeys(DISPATCH, "late", 100, 0);

    assertThat(
            defaults.getShard(DISPATCH).rows.keySet().stream()
                .filter(key -> key.table() == Tables.TAIL)
                .map(RowKey::routeKey)
                .distinct())
        .hasSize(partitionCount);
  }

  @Test
  void onlyPartitionIsDividedInItsMiddle() {
    TestCluster defaults = new TestCluster();
    defaults.sendToKeys(DISPATCH, "early", 300, 0);
    defaults.loop.advanceMs(TestCluster.TIMING.tickMs());
    defaults.sendToKeys(DISPATCH, "late", 100, 0);
    long startKey = RouteKeys.getQueueStart(DISPATCH);

    assertThat(defaults.getShard(DISPATCH).service.divideRowsOf(startKey))
        .containsExactly(SPLIT_KEY);
    assertThat(defaults.getShard(DISPATCH).service.divideRowsOf(startKey + 1)).isEmpty();
  }

  @Test
  void backlogOfFewKeysLeavesItsTailAndIsDeliveredInLongRuns() {
    TestCluster defaults = new TestCluster();
    for (int round = 0; round < 20; round++) {
      defaults.sendToKeys(DISPATCH, "k", 300, 0);
      defaults.loop.advanceMs(TestCluster.TIMING.tickMs());
      assertThat(defaults.getShard(DISPATCH).countRows(Tables.TAIL))
          .isEqualTo(round < 4 ? 300L * round : 0);
    }

    TestWorker worker =
        defaults.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setMaxRunLength(100));

    assertThat(worker.takeOnlyGrant().getMessagesCount()).isEqualTo(20);
  }

  @Test
  void parkedKeyKeepsItsOrderAndStopsNoOtherKey() {
    cluster.sendMessages(DISPATCH, "parked", "first");
    cluster.sendToKeys(DISPATCH, "a", 10, 0);
    cluster.sendMessages(DISPATCH, "parked", "second", "third");
    cluster.sendToKeys(DISPATCH, "b", 10, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.nack(worker.takeOnlyGrant(), Nack.newBuilder().setAction(Nack.Action.PARK));
    worker.addCredit(1);

    assertThat(worker.drainMessages()).hasSize(20);
    assertThat(peekBodies("parked")).containsExactly("first", "second", "third");
    assertThat(shard.countRows(Tables.TAIL)).isZero();
  }

  @Test
  void newLeaderDeliversTheAdmittedAndTheWaitingMessagesOnce() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.sendMessages(DISPATCH, "", "unkeyed");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);

    cluster.failOver(DISPATCH);
    worker.takeGrants();
    worker.reconnect();
    cluster.loop.advanceMs(2000);

    assertThat(worker.drainMessages()).hasSize(KEY_COUNT + 1).doesNotHaveDuplicates();
    assertNoMessageRows();
  }

  @Test
  void inspectionSeesTheTailAcrossAChangeOfLeaderAndAdmitsNothing() {
    cluster.sendMessages(DISPATCH, "key", "1");
    cluster.sendToKeys(DISPATCH, "a", KEY_COUNT, 0);
    cluster.sendMessages(DISPATCH, "key", "2", "3", "4");
    cluster.failOver(DISPATCH);
    cluster.sendToKeys(DISPATCH, "b", KEY_COUNT, 0);
    cluster.sendMessages(DISPATCH, "key", "5");
    cluster.sendMessages(DISPATCH, "b7", "again");

    assertThat(peekBodies("key")).containsExactly("1", "2", "3", "4", "5");
    assertThat(peekBodies("b7")).containsExactly("b7", "again");
    assertThat(peekBodies("absent")).isEmpty();
    assertThat(peekBodies("")).hasSize(2 * KEY_COUNT + 6).doesNotHaveDuplicates();
    assertThat(describeKey("key").getMessageCount()).isEqualTo(5);
    assertThat(describeKey("b7").getMessageCount()).isEqualTo(2);
    assertThat(describeKey("b7").getStatus()).isEqualTo(KeyStatus.KEY_STATUS_READY);
    assertThat(describeKey("absent").getStatus()).isEqualTo(KeyStatus.KEY_STATUS_EMPTY);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDeliverableKeyCount))
        .isEqualTo(2 * KEY_COUNT + 1);
    assertThat(shard.countRows(Tables.KEY)).isEqualTo(TINY_SIZES.maxReadyKeys());
  }

  @Test
  void concurrentRequestsAllCountTheKeysOfTheTail() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    Request.Builder request =
        Request.newBuilder()
            .setShardAdmin(
                ShardAdminRequest.newBuilder()
                    .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(DISPATCH)));
    List<RecordingCall> calls =
        Stream.generate(() -> new RecordingCall(ProtobufRequest.of(request), TestPrincipal.ADMIN))
            .limit(10)
            .toList();

    calls.forEach(shard.service::onCall);
    cluster.loop.runUntilIdle();

    assertThat(calls)
        .extracting(call -> call.getFinalResponse().getShardAdmin().getQueueStats(0))
        .allMatch(ShardQueueStats::getDeliverableKeyCountExact)
        .allMatch(stats -> stats.getDeliverableKeyCount() == KEY_COUNT);
  }

  @Test
  void listingHasEachKeyOnceWithAllItsMessages() {
    cluster.sendToKeys(DISPATCH, "k", 20, 0);
    cluster.sendToKeys(DISPATCH, "k", 20, 0);

    List<KeyDescription> keys =
        callAdmin("", ShardAdminRequest.newBuilder().setListKeys(ListKeys.newBuilder()))
            .getKeysList();

    assertThat(keys.stream().map(key -> key.getKey().toStringUtf8()))
        .containsExactlyInAnyOrderElementsOf(listBodies("k", 20));
    assertThat(keys).allMatch(key -> key.getMessageCount() == 2 && key.getHeadNumber() != 0);
  }

  @Test
  void peekOfAKeyContinuesAfterItsMessagesHaveBeenAdmitted() {
    cluster.sendToKeys(DISPATCH, "k", 10, 0);
    cluster.sendMessages(DISPATCH, "key", "1", "2", "3", "4", "5");
    long routeKey = TestCluster.getRouteKey(DISPATCH, "key");
    ShardAdminRequest.Builder request =
        createPeek("key").setCursor(AdminCursor.newBuilder().setRouteKey(routeKey));
    ShardAdminResponse firstPage = readPage(request);
    cluster.subscribeWorker(DISPATCH, 20);
    assertThat(shard.countRows(Tables.MESSAGE)).isGreaterThan(TINY_SIZES.maxReadyKeys());

    List<String> bodies = new ArrayList<>(getBodies(firstPage));
    for (ShardAdminResponse page = firstPage; page.hasNextCursor(); ) {
      page = readPage(request.setCursor(page.getNextCursor()));
      bodies.addAll(getBodies(page));
    }

    assertThat(bodies).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void peekAndListingMissNothingThatIsAdmittedBetweenTheirPages() {
    cluster.sendToKeys(DISPATCH, "k", 40, 0);
    cluster.sendToKeys(DISPATCH, "k", 40, 0);
    AdminCursor start =
        AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH)).build();
    ShardAdminRequest.Builder peek = createPeek("").setCursor(start);
    ShardAdminRequest.Builder listing =
        ShardAdminRequest.newBuilder().setListKeys(ListKeys.getDefaultInstance()).setCursor(start);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);
    List<String> bodies = new ArrayList<>();
    List<String> keys = new ArrayList<>();

    while (peek.hasCursor() || listing.hasCursor()) {
      bodies.addAll(getBodies(readNextPage(peek)));
      readNextPage(listing).getKeysList().forEach(key -> keys.add(key.getKey().toStringUtf8()));
      worker.addCredit(5);
    }

    assertThat(shard.countRows(Tables.KEY)).isEqualTo(40);
    assertThat(keys).containsExactlyInAnyOrderElementsOf(listBodies("k", 40));
    assertThat(bodies).isEqualTo(keys.stream().flatMap(key -> Stream.of(key, key)).toList());
  }

  @Test
  void pagesOfAPeekShareScansOfTheIndexAndSeeLaterMessages() {
    int keyCount = 4000;
    cluster.sendToKeys(DISPATCH, "k", keyCount, 0);
    AtomicInteger scanCount = new AtomicInteger();
    shard.store.pauseScans(
        key -> key.table() == Tables.TAIL_INDEX && scanCount.incrementAndGet() < 0);
    ShardAdminRequest.Builder peek = createPeek("");
    peek.getCursorBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH));
    List<String> sortedKeys =
        listBodies("k", keyCount).stream()
            .sorted(Comparator.comparing(key -> TestCluster.getRouteKey(DISPATCH, key)))
            .toList();
    List<String> expectedBodies = new ArrayList<>(sortedKeys);
    List<String> bodies = new ArrayList<>();

    int pageCount = 0;
    for (; peek.hasCursor(); pageCount++) {
      bodies.addAll(getBodies(readNextPage(peek)));
      if (pageCount % 100 == 0 && bodies.size() + 10 < expectedBodies.size()) {
        String laterKey = expectedBodies.get(bodies.size() + 10);
        cluster.sendMessages(DISPATCH, laterKey, "later");
        expectedBodies.add(bodies.size() + 11, "later");
      }
    }

    assertThat(bodies).isEqualTo(expectedBodies);
    assertThat(scanCount.get()).isLessThan(pageCount / 10);
  }

  @Test
  void slowMessageIsCopiedSoThatTheRowsAfterItAreTrimmed() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.subscribeWorker(DISPATCH, 10);
    assertThat(cluster.subscribeWorker(DISPATCH, 10).drainMessages()).hasSize(KEY_COUNT - 10);
    cluster.loop.advanceMs(1000);
    assertThat(shard.countRows(Tables.TAIL)).isGreaterThan(100);

    cluster.loop.advanceMs(20_000);

    assertThat(shard.countRows(Tables.TAIL)).isZero();
    assertThat(peekBodies("")).containsExactlyInAnyOrderElementsOf(listBodies("k", 10));
  }

  @Test
  void newLeaderTrimsTheRowsOfCommittedMessages() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.subscribeWorker(DISPATCH, 10);
    cluster.subscribeWorker(DISPATCH, 10).drainMessages();
    cluster.failOver(DISPATCH);

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getLeasedCount)).isEqualTo(10);
    cluster.loop.advanceMs(21_000);

    assertThat(shard.countRows(Tables.TAIL)).isZero();
    assertThat(peekBodies("")).containsExactlyInAnyOrderElementsOf(listBodies("k", 10));
  }

  @Test
  void splitBetweenPartitionsCopiesNothing() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
    long rowCount = shard.countRows(Tables.MESSAGE);

    assertThat(shard.service.alignSplitKeys(List.of(SPLIT_KEY - 5, SPLIT_KEY + 5)))
        .containsExactly(SPLIT_KEY);
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();

    assertThat(cluster.shards.stream().mapToLong(part -> part.countRows(Tables.MESSAGE)).sum())
        .isEqualTo(rowCount);
    assertAllDelivered(worker);
  }

  @Test
  void splitInsideAPartitionIsRefusedUntilThatPartitionHasBeenCopied() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);

    assertThat(cluster.splitShard(SPLIT_KEY + (1 << 28))).isFalse();
    cluster.loop.advanceMs(1000);
    assertThat(shard.countRows(Tables.MESSAGE)).isBetween(KEY_COUNT / 16L, KEY_COUNT / 4L);
    assertThat(cluster.splitShard(SPLIT_KEY + (1 << 28))).isTrue();

    assertThat(countMessages()).isEqualTo(KEY_COUNT - 10);
    assertAllDelivered(worker);
  }

  @Test
  void purgeEndsAlthoughMessagesKeepArrivingAndLeavesNoEarlierOne() {
    cluster.sendToKeys(DISPATCH, "old", KEY_COUNT, 0);
    cluster.subscribeWorker(DISPATCH, 10);
    ShardAdminRequest.Builder purge =
        ShardAdminRequest.newBuilder()
            .setPurgeQueue(PurgeQueue.getDefaultInstance())
            .setCursor(AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH)));
    long purgedCount = 0;
    int stepCount = 0;

    while (purge.hasCursor()) {
      assertThat(++stepCount).isLessThan(200);
      purgedCount += readNextPage(purge).getPurgedCount();
      cluster.sendToKeys(DISPATCH, "new", 20, 0);
    }

    assertThat(peekBodies(""))
        .hasSize((int) (KEY_COUNT + 20 * stepCount - purgedCount))
        .allMatch(body -> body.startsWith("new"));
  }

  @Test
  void deletionOfTheQueueRemovesItsTail() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.subscribeWorker(DISPATCH, 10);

    cluster.catalog.deleteQueue(DISPATCH);
    cluster.loop.advanceMs(5000);

    assertNoMessageRows();
  }

  @Test
  void oldestMessageIsFoundWhenOnlyTheTailHasMessages() {
    cluster.sendToKeys(DISPATCH, "k", 20, 0);
    cluster.loop.advanceMs(7000);
    cluster.failOver(DISPATCH);
    shard.store.pauseScans(key -> key.table() == Tables.TAIL);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).hasSize(3);

    RecordingCall call =
        cluster.submitRequest(
            0,
            Request.newBuilder()
                .setShardAdmin(
                    ShardAdminRequest.newBuilder()
                        .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(DISPATCH))));
    cluster.loop.advanceMs(2000);

    ShardQueueStats stats = call.getFinalResponse().getShardAdmin().getQueueStats(0);
    assertThat(stats.getOldestAgeMs()).isEqualTo(9000);
    assertThat(stats.getDeliverableKeyCountExact()).isFalse();
  }

  @Test
  void messagesExpireInTheTailWithoutAWorker() {
    cluster.sendToKeys(DISPATCH, "k", 50, 0);

    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMessageTtlMs(10_000));
    cluster.loop.advanceMs(9000);
    assertThat(countMessages()).isEqualTo(50);
    cluster.loop.advanceMs(10_000);

    assertThat(countMessages()).isZero();
    assertNoMessageRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryNeverHasKeyRowsForMoreThanAFewPagesOfTheTail(boolean diskFull) {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.loop.advanceMs(20_000);
    shard.store.setDiskFull(diskFull);
    LongSummaryStatistics keyRowCounts = new LongSummaryStatistics();
    shard.store.setOnBatchCommitted(batch -> keyRowCounts.accept(shard.countRows(Tables.KEY)));

    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMessageTtlMs(10_000));
    cluster.loop.advanceMs(20_000);

    assertThat(countMessages()).isZero();
    assertThat(keyRowCounts.getMax()).isLessThan(10);
  }

  @Test
  void messageWithAShortTtlGivesEarlierOnesNoKeyRowsWhileTheDiskIsFull() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    OutgoingMessage.Builder message = createMessage(DISPATCH, "short", "").toBuilder();
    message.getOptionsBuilder().setTtlMs(1000);
    cluster.openProducer(DISPATCH).send(1, message.build());
    shard.store.setDiskFull(true);

    cluster.loop.advanceMs(10_000);
    assertThat(shard.countRows(Tables.KEY)).isEqualTo(TINY_SIZES.maxReadyKeys());

    shard.store.setDiskFull(false);
    cluster.loop.advanceMs(10_000);
    assertThat(countMessages()).isEqualTo(KEY_COUNT);
  }

  @Test
  void stateOfAKeyWithAMessageInTheTailOutlivesItsTtl() {
    cluster.sendToKeys(DISPATCH, "state", 2, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    for (Grant grant : worker.takeGrants()) {
      worker.commit(TestWorker.createCommit(grant).setState(ByteString.copyFromUtf8("value")));
    }
    cluster.sendToKeys(DISPATCH, "k", 20, 0);
    cluster.sendMessages(DISPATCH, "state0", "waiting");

    cluster.catalog.editSettings(DISPATCH, settings -> settings.setStateTtlMs(10_000));
    cluster.loop.advanceMs(60_000);

    assertThat(shard.rows.keySet().stream().filter(key -> key.table() == Tables.STATE))
        .extracting(key -> key.suffix().toStringUtf8())
        .containsExactly("state0");
  }

  private void assertAllDelivered(TestWorker worker) {
    worker.takeGrants();
    worker.reconnect();
    cluster.loop.advanceMs(2000);
    assertThat(worker.drainMessages())
        .containsExactlyInAnyOrderElementsOf(listBodies("k", KEY_COUNT));
    assertNoMessageRows();
  }

  /** Moves the cursor of {@code request}, and clears it after the last page. */
  private ShardAdminResponse readNextPage(ShardAdminRequest.Builder request) {
    if (!request.hasCursor()) {
      return ShardAdminResponse.getDefaultInstance();
    }
    ShardAdminResponse page = readPage(request);
    request.clearCursor();
    if (page.hasNextCursor()) {
      request.setCursor(page.getNextCursor());
    }
    return page;
  }

  private long countMessages() {
    return cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount);
  }

  private void assertNoMessageRows() {
    for (int table : List.of(Tables.TAIL, Tables.TAIL_INDEX, Tables.KEY, Tables.MESSAGE)) {
      assertThat(cluster.shards).as("table %d", table).allMatch(part -> part.countRows(table) == 0);
    }
  }

  private List<String> peekBodies(String key) {
    return getBodies(callAdmin(key, createPeek(key)));
  }

  private KeyDescription describeKey(String key) {
    DescribeKey.Builder request = DescribeKey.newBuilder().setKey(ByteString.copyFromUtf8(key));
    return callAdmin(key, ShardAdminRequest.newBuilder().setDescribeKey(request)).getKeys(0);
  }

  private ShardAdminResponse callAdmin(String key, ShardAdminRequest.Builder request) {
    long routeKey =
        key.isEmpty() ? RouteKeys.getQueueStart(DISPATCH) : TestCluster.getRouteKey(DISPATCH, key);
    return cluster.callAdmin(routeKey, request).getShardAdmin();
  }

  private ShardAdminResponse readPage(ShardAdminRequest.Builder request) {
    return cluster
        .submitRequest(0, Request.newBuilder().setShardAdmin(request))
        .getFinalResponse()
        .getShardAdmin();
  }

  private static ShardAdminRequest.Builder createPeek(String key) {
    return ShardAdminRequest.newBuilder()
        .setPeekMessages(PeekMessages.newBuilder().setKey(ByteString.copyFromUtf8(key)));
  }

  private static List<String> getBodies(ShardAdminResponse response) {
    return response.getMessagesList().stream()
        .map(message -> message.getMessage().getBody().toStringUtf8())
        .toList();
  }

  private static List<String> listBodies(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
