package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Catalog;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageTtlTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @Test
  void expiredMessagesAreSkippedAtAnyPositionOfTheirKey() {
    sendMessages(
        createExpiring("k", "a", 100),
        createExpiring("k", "b", 0),
        createExpiring("k", "c", 100),
        createExpiring("k", "d", 101));
    cluster.loop.advanceMs(101);

    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setMaxRunLength(10));

    assertThat(worker.drainMessages()).containsExactly("b", "d");
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getExpiredTotal)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {AUDIT, BILLING})
  void messagesWithoutAWorkerMoveToTheDeadLetterQueueInOrderAfterAFailoverAndASplit(
      int deadLetterQueueId) {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setDeadLetterQueueId(deadLetterQueueId));
    List<String> bodies =
        IntStream.range(0, 60).mapToObj(index -> index % 6 + " " + index).toList();
    bodies.forEach(body -> sendMessages(createExpiring(body.substring(0, 1), body, 4000)));
    cluster.failOver(DISPATCH);
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31));

    cluster.loop.advanceMs(3900);
    assertThat(countReady()).isEqualTo(60);
    cluster.loop.advanceMs(2200);

    assertThat(countReady()).isZero();
    assertThat(groupByKey(cluster.subscribeWorker(deadLetterQueueId, 1).drainMessages()))
        .isEqualTo(groupByKey(bodies));
  }

  /** A new leader sweeps at once, so a failover shortly before the expiry delays it the most. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 12_000, 33_000, 44_000, 44_900})
  void messageWithoutAWorkerLeavesWithinAQuarterTtlWheneverItsLeaderFails(int failoverMs) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setDeadLetterQueueId(AUDIT));
    sendMessages(createExpiring("a", "short", 45_000), createExpiring("b", "long", 86_400_000));
    cluster.loop.advanceMs(failoverMs);
    cluster.failOver(DISPATCH);

    cluster.loop.advanceMs(44_900 - failoverMs);
    assertThat(countReady()).isEqualTo(2);
    cluster.loop.advanceMs(45_000 / 4 + 1500);

    assertThat(countReady()).isEqualTo(1);
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages()).containsExactly("short");
  }

  @Test
  void queueTtlOfWaitingMessagesStartsWhenItIsSet() {
    cluster.sendMessages(DISPATCH, "k", "old");
    cluster.loop.advanceMs(60_000);
    setQueueTtlMs(4000);

    cluster.loop.advanceMs(3900);
    assertThat(countReady()).isEqualTo(1);
    cluster.loop.advanceMs(2000);
    assertThat(countReady()).isZero();
  }

  @Test
  void messageStoredWhileTheTtlWasOffGetsAWholeTtl() {
    cluster.sendMessages(DISPATCH, "a", "first");
    setQueueTtlMs(4000);
    cluster.loop.advanceMs(1000);
    setQueueTtlMs(0);
    cluster.loop.advanceMs(60_000);
    cluster.sendMessages(DISPATCH, "b", "second");
    setQueueTtlMs(4000);
    cluster.loop.advanceMs(3900);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).contains("second");
  }

  @Test
  void queueTtlOfAMessageWithItsOwnTtlStartsWhenItIsSet() {
    sendMessages(createExpiring("k", "m", 3_600_000));
    cluster.loop.advanceMs(60_000);

    assertQueueTtlStartsNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queueTtlThatIsSetAgainStartsAgain(boolean storedWithTtl) {
    cluster.catalog.featureLevel = FeatureLevel.V4;
    setQueueTtlMs(storedWithTtl ? 3_600_000 : 0);
    cluster.sendMessages(DISPATCH, "k", "m");
    setQueueTtlMs(3_600_000);
    cluster.loop.advanceMs(1000);
    setQueueTtlMs(0);
    cluster.loop.advanceMs(60_000);

    assertQueueTtlStartsNow();
  }

  @Test
  void newLeaderConfirmsTheRemovalOfATtlOnlyWithItsEffect() {
    setQueueTtlMs(3_600_000);
    cluster.sendMessages(DISPATCH, "k", "m");
    cluster.loop.advanceMs(60_000);
    cluster.sendMessages(AUDIT, "k", "logs the clock");
    cluster.failOver(DISPATCH);
    setQueueTtlMs(0);

    Request.Builder confirmation =
        Request.newBuilder().setLogCatalogVersion(LogCatalogVersion.newBuilder().setVersion(1));
    assertThat(
            cluster
                .submitRequest(0, confirmation, TestPrincipal.BROKER)
                .getFinalResponse()
                .hasCatalogVersionLogged())
        .isTrue();
    cluster.failOver(DISPATCH);

    assertQueueTtlStartsNow();
  }

  @Test
  void shorteningTheQueueTtlCountsTheTimeAlreadyWaited() {
    setQueueTtlMs(3_600_000);
    cluster.sendMessages(DISPATCH, "k", "m");
    cluster.loop.advanceMs(5000);
    setQueueTtlMs(4000);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleTimeOfEarlierLeadersCountsTowardsTheTtl(boolean isQueueTtl) {
    setQueueTtlMs(isQueueTtl ? 60_000 : 0);
    sendMessages(createExpiring("k", "m", isQueueTtl ? 0 : 60_000));
    for (int leaderIndex = 0; leaderIndex < 3; leaderIndex++) {
      cluster.loop.advanceMs(20_600);
      cluster.failOver(DISPATCH);
    }

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyQueueWithATtlWritesNothing(boolean splits) {
    setQueueTtlMs(60_000);
    cluster.sendMessages(DISPATCH, "k", "m");
    cluster.subscribeWorker(DISPATCH, 1).drainMessages();
    if (splits) {
      cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31));
      sendMessages(createExpiring("k", "expires", 1));
    }
    cluster.loop.advanceMs(5000);
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    long committedBatch = store.getCommittedBatch();

    cluster.loop.advanceMs(10_000);

    assertThat(store.getCommittedBatch()).isEqualTo(committedBatch);
  }

  @Test
  void messageThatExpiredBehindItsHeadLeavesWithoutAWorker() {
    sendMessages(createExpiring("k", "head", 0), createExpiring("k", "expired", 100));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    cluster.loop.advanceMs(4000);

    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
    cluster.loop.advanceMs(1000);

    assertThat(countReady()).isZero();
  }

  @Test
  void outputForADeletedQueueDoesNotExpireInTheSystemDeadLetterQueue() {
    cluster.sendMessages(DISPATCH, "k", "m");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    cluster.getShard(BILLING).setReachable(false);
    worker.commit(
        worker.takeOnlyGrant(),
        createMessage(BILLING, "k", "invoice").toBuilder()
            .setOptions(MessageOptions.newBuilder().setTtlMs(100))
            .build());
    cluster.catalog.deleteQueue(BILLING);
    cluster.getShard(BILLING).setReachable(true);

    cluster.loop.advanceMs(10_000);

    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 1).drainMessages())
        .containsExactly("invoice");
  }

  @Test
  void timeInWhichAWorkerWaitsForAHeldOutputDoesNotCountTowardsItsKeysTtls() {
    cluster.catalog.editSettings(AUDIT, settings -> settings.setMessageTtlMs(1000));
    TestWorker auditor = cluster.subscribeWorker(AUDIT, 1);
    commitHeldOutput();
    cluster.sendMessages(AUDIT, "k", "later");

    cluster.loop.advanceMs(3000);
    cluster.getShard(BILLING).setReachable(true);
    List<String> bodies = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      cluster.loop.advanceMs(100);
      bodies.addAll(auditor.drainMessages());
    }

    assertThat(bodies).containsExactly("audit", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderKeepsTheTimeInWhichAWorkerWaitedForAHeldOutput(boolean isReleasedBefore) {
    TestWorker auditor = waitForHeldOutput(3000);
    auditor.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    cluster.getShard(BILLING).setReachable(isReleasedBefore);
    cluster.loop.advanceMs(1200);

    cluster.failOver(AUDIT);
    cluster.getShard(BILLING).setReachable(true);

    TestWorker successor = cluster.subscribeWorker(AUDIT, 1);
    cluster.loop.advanceMs(3000);
    assertThat(successor.drainMessages()).containsExactly("audit");
  }

  @Test
  void pauseOfAHeldOutputEndsWithItsLeaderIfNoWorkerReturns() {
    waitForHeldOutput(3000);

    for (int count = 0; count < 3; count++) {
      cluster.failOver(AUDIT);
      cluster.loop.advanceMs(1000);
    }
    cluster.getShard(BILLING).setReachable(true);
    TestWorker auditor = cluster.subscribeWorker(AUDIT, 1);
    cluster.loop.advanceMs(3000);

    assertThat(auditor.drainMessages()).isEmpty();
    assertThat(cluster.sumStatistic(AUDIT, ShardQueueStats::getExpiredTotal)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseBeforeAMessagesArrivalDoesNotExtendItsTtl(boolean failsOver) {
    cluster.catalog.editSettings(
        AUDIT, settings -> settings.setMessageTtlMs(10_000).setLeaseMs(15_000));
    TestWorker auditor = cluster.subscribeWorker(AUDIT, 1);
    commitHeldOutput();
    cluster.loop.advanceMs(20_000);
    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(3000);
    // The lease keeps the key from emptying.
    Grant grant = auditor.takeOnlyGrant();
    commitHeldOutput();
    cluster.sendMessages(AUDIT, "k", "later");
    cluster.loop.advanceMs(7000);
    assertThat(auditor.commit(grant).getFinalResponse().hasCommit()).isTrue();

    TestWorker waiter = cluster.subscribeWorker(AUDIT, 1);
    cluster.loop.advanceMs(1000);
    waiter.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(2000);
    if (failsOver) {
      cluster.failOver(AUDIT);
    }
    cluster.loop.advanceMs(5000);

    TestWorker successor = cluster.subscribeWorker(AUDIT, 1);
    cluster.loop.advanceMs(1000);
    assertThat(successor.drainMessages()).isEmpty();
    assertThat(cluster.sumStatistic(AUDIT, ShardQueueStats::getExpiredTotal)).isEqualTo(2);
  }

  @Test
  void heldOutputThatExpiredWithoutAWorkerIsNotDelivered() {
    cluster.catalog.editSettings(AUDIT, settings -> settings.setMessageTtlMs(1000));
    commitHeldOutput();
    cluster.loop.advanceMs(2000);
    TestWorker auditor = cluster.subscribeWorker(AUDIT, 1);

    cluster.loop.advanceMs(2000);
    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(3000);

    assertThat(auditor.drainMessages()).isEmpty();
    assertThat(cluster.sumStatistic(AUDIT, ShardQueueStats::getExpiredTotal)).isEqualTo(1);
  }

  @Test
  void raisingTheQueueTtlKeepsWaitingMessages() {
    setQueueTtlMs(1000);
    cluster.sendMessages(DISPATCH, "k", "m");
    setQueueTtlMs(10_000);
    cluster.loop.advanceMs(9000);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("m");
  }

  @Test
  void leadersThatLastLessThanATickCountTowardsTheTtl() {
    sendMessages(createExpiring("k", "m", 1500));
    for (int leaderIndex = 0; leaderIndex < 10; leaderIndex++) {
      cluster.loop.advanceMs(300);
      sendMessages(createExpiring("other", "kept", 0));
      cluster.failOver(DISPATCH);
    }

    assertThat(cluster.subscribeWorker(DISPATCH, 2).drainMessages()).containsOnly("kept");
  }

  @Test
  void clockJumpExpiresNothing() {
    setQueueTtlMs(10_000);
    cluster.sendMessages(DISPATCH, "k", "m");
    cluster.loop.shiftWallClock(Limits.MAX_DELAY_MS);
    cluster.loop.advanceMs(6000);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("m");
  }

  @Test
  void leasedMessageCanBeCommittedAfterItsTtlButIsNotDeliveredAgain() {
    sendMessages(createExpiring("a", "a", 100), createExpiring("b", "b", 100));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    List<Grant> grants = worker.takeGrants();
    cluster.loop.advanceMs(3000);

    assertThat(worker.commit(grants.get(0)).getFinalResponse().hasCommit()).isTrue();
    worker.nack(grants.get(1), Nack.newBuilder().setAction(Nack.Action.PARK));
    cluster.loop.advanceMs(1000);

    assertThat(countReady()).isZero();
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getExpiredTotal)).isEqualTo(1);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isZero();
  }

  @Test
  void ttlOfAForwardedDelayedMessageStartsWhenItIsDue() {
    cluster
        .openProducer(BILLING)
        .send(1, createExpiring("k", "m", 1000).toBuilder().setDelayMs(5000).build());

    cluster.loop.advanceMs(5900);
    assertThat(countReady()).isEqualTo(1);
    cluster.loop.advanceMs(1000);
    assertThat(countReady()).isZero();
  }

  @Test
  void heldOutputDoesNotExpireBeforeItsCommitIsComplete() {
    cluster.catalog.editSettings(
        AUDIT, settings -> settings.setMessageTtlMs(100).setDeadLetterQueueId(TRACKING));
    cluster.sendMessages(DISPATCH, "k", "m");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    cluster.getShard(BILLING).setReachable(false);
    worker.commit(
        worker.takeOnlyGrant(),
        createMessage(AUDIT, "k", "audit"),
        createMessage(BILLING, "k", "invoice"));
    TestWorker deadLetters = cluster.subscribeWorker(TRACKING, 1);

    cluster.loop.advanceMs(3000);
    assertThat(cluster.sumStatistic(AUDIT, ShardQueueStats::getExpiredTotal)).isZero();
    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(3000);
    assertThat(deadLetters.drainMessages()).containsExactly("audit");
  }

  @Test
  void messageWhoseBatchCommitsAfterItsTtlIsRemoved() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.setCommitsPaused(true);
    producer.send(1, createExpiring("k", "m", 100));
    cluster.loop.advanceMs(3000);
    store.setCommitsPaused(false);

    cluster.loop.advanceMs(3000);

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getExpiredTotal)).isEqualTo(1);
  }

  @Test
  void sweepsEndAfterTheLastTtl() {
    sendMessages(createExpiring("a", "a", 100), createExpiring("b", "b", 0));
    cluster.loop.advanceMs(3000);
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseScans(key -> key.table() == Tables.KEY);

    cluster.loop.advanceMs(10_000);

    assertThat(store.resumeReads()).isZero();
    assertThat(countReady()).isEqualTo(1);
  }

  @Test
  void sweepsRestWhileNoHeadLeavesThatCouldHideAnExpiredMessage() {
    sendMessages(
        createExpiring("k", "a", 0),
        createExpiring("k", "b", 0),
        createExpiring("other", "c", 100));
    cluster.loop.advanceMs(3000);
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.pauseScans(key -> key.table() == Tables.KEY);
    long committedBatch = store.getCommittedBatch();

    cluster.loop.advanceMs(10_000);

    assertThat(store.getCommittedBatch()).isEqualTo(committedBatch);
    assertThat(store.resumeReads()).isZero();
  }

  @Test
  void ttlNeedsAValidValueAndFeatureLevel4() {
    TestProducer producer = cluster.openProducer(DISPATCH);

    assertThat(getFailureCode(producer.send(1, createExpiring("k", "m", Limits.MAX_TTL_MS + 1))))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    cluster.catalog.featureLevel = FeatureLevel.V3;
    assertThat(getFailureCode(producer.send(1, createExpiring("k", "m", 1))))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);
  }

  private static OutgoingMessage createExpiring(String key, String body, long ttlMs) {
    return createMessage(DISPATCH, key, body).toBuilder()
        .setOptions(MessageOptions.newBuilder().setTtlMs(ttlMs))
        .build();
  }

  private static Map<Character, List<String>> groupByKey(List<String> bodies) {
    return bodies.stream().collect(Collectors.groupingBy(body -> body.charAt(0)));
  }

  private void sendMessages(OutgoingMessage... messages) {
    assertThat(cluster.openProducer(DISPATCH).send(1, messages).getFinalResponse().hasSend())
        .isTrue();
  }

  /** Leaves an output in {@code AUDIT} whose commit waits for the shard of {@code BILLING}. */
  /** The output has a TTL of 2 s. */
  private TestWorker waitForHeldOutput(long durationMs) {
    cluster.catalog.editSettings(AUDIT, settings -> settings.setMessageTtlMs(2000));
    TestWorker auditor = cluster.subscribeWorker(AUDIT, 1);
    commitHeldOutput();
    cluster.loop.advanceMs(durationMs);
    return auditor;
  }

  private void commitHeldOutput() {
    cluster.sendMessages(DISPATCH, "k", "m");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    cluster.getShard(BILLING).setReachable(false);
    worker.commit(
        worker.takeOnlyGrant(),
        createMessage(AUDIT, "k", "audit"),
        createMessage(BILLING, "k", "invoice"));
  }

  private void assertQueueTtlStartsNow() {
    setQueueTtlMs(4000);
    cluster.loop.advanceMs(3900);
    assertThat(countReady()).isEqualTo(1);
    cluster.loop.advanceMs(2000);
    assertThat(countReady()).isZero();
  }

  private void setQueueTtlMs(long ttlMs) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMessageTtlMs(ttlMs));
  }

  private long countReady() {
    return cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount);
  }
}
