package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.queue.idempotency.IdempotencyTables;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Quotas;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopicTest {
  /** Shares the first shard with DISPATCH and AUDIT. */
  private static final int EVENTS = 12;

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void createTopic() {
    subscribeQueues(AUDIT, BILLING, TRACKING);
  }

  @Test
  void sendGivesEachQueueOneCopyInOrderWithDirectMessages() {
    RecordingCall call =
        cluster
            .openProducer(EVENTS)
            .send(
                1,
                createMessage(BILLING, "k", "direct-1"),
                createEvent("a"),
                createMessage(BILLING, "k", "direct-2"),
                createEvent("b"),
                createEvent("c"));

    assertThat(call.getFinalResponse().hasSend()).isTrue();
    assertThat(drainQueue(BILLING)).containsExactly("direct-1", "a", "direct-2", "b", "c");
    assertThat(drainQueue(AUDIT)).containsExactly("a", "b", "c");
    assertThat(drainQueue(TRACKING)).containsExactly("a", "b", "c");
    assertThat(cluster.metrics.topicCopies.count()).isEqualTo(9);
  }

  @Test
  void filterNeedsAllItsHeaders() {
    Header region = Header.newBuilder().setName("region").setValue("eu").build();
    Header type = Header.newBuilder().setName("type").setValue("arrived").build();
    cluster.catalog.putTopic(
        EVENTS,
        "events",
        List.of(
            createSubscription(BILLING).addHeaderEquals(region).addHeaderEquals(type).build(),
            createSubscription(AUDIT).addHeaderEquals(type).build()));

    cluster
        .openProducer(EVENTS)
        .send(
            1,
            createEvent("both").toBuilder().addHeaders(type).addHeaders(region).build(),
            createEvent("type").toBuilder().addHeaders(type).build(),
            createEvent("other").toBuilder().addHeaders(type.toBuilder().setValue("left")).build());

    assertThat(drainQueue(BILLING)).containsExactly("both");
    assertThat(drainQueue(AUDIT)).containsExactly("both", "type");
    assertThat(cluster.metrics.unmatchedTopicMessages.count()).isOne();
  }

  @Test
  void retryAfterAFailoverAndAChangeOfSubscriptionsNeitherRepeatsNorOmitsACopy() {
    subscribeQueues(AUDIT, BILLING);
    cluster.getShard(BILLING).setReachable(false);
    TestProducer producer = cluster.openProducer(EVENTS);
    assertThat(producer.send(1, createEvent("a")).isEnded()).isFalse();
    cluster.failOver(EVENTS);
    subscribeQueues(AUDIT, TRACKING);

    RecordingCall retry = producer.send(1, createEvent("a"), createEvent("b"));
    assertThat(retry.isEnded()).isFalse();
    assertThat(drainQueue(AUDIT)).as("copies before all are stored").isEmpty();
    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(2000);

    assertThat(retry.getFinalResponse().getSend().getDuplicateCount()).isOne();
    assertThat(cluster.sumStatistic(AUDIT, stats -> stats.getStoredTotal())).isEqualTo(2);
    assertThat(drainQueue(BILLING)).containsExactly("a");
    assertThat(drainQueue(TRACKING)).containsExactly("b");
  }

  @Test
  void commitNeedsOnlyTheRightOnTheTopicAndIsCopiedOnce() {
    cluster.sendMessages(DISPATCH, "k", "input");
    TestPrincipal principal =
        new TestPrincipal(
            "admin", false, (right, name) -> name.equals("dispatch") || name.startsWith("events"));
    TestWorker worker =
        new TestWorker(
            cluster, Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1), principal);
    Grant grant = worker.takeOnlyGrant();

    assertThat(worker.commit(grant, createEvent("a")).getFinalResponse().hasCommit()).isTrue();
    assertThat(worker.commit(grant, createEvent("a")).getFinalResponse().getCommit().getDuplicate())
        .isTrue();

    for (int queueId : List.of(AUDIT, BILLING, TRACKING)) {
      assertThat(drainQueue(queueId)).containsExactly("a");
    }
    TestPrincipal queuesOnly =
        new TestPrincipal("admin", false, (right, name) -> !Topics.isTopic(name));
    assertThat(getFailureCode(cluster.openProducer(EVENTS).sendAs(queuesOnly, 1, createEvent("b"))))
        .isEqualTo(FailureCode.PERMISSION_DENIED);
  }

  @Test
  void commitThatWaitedWhileItsTopicBecameKnownIsRetried() {
    int laterTopicId = 13;
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();

    RecordingCall commit =
        startWaitingCall(
            PackedForms.packCommit(
                TestWorker.createCommit(grant, createMessage(laterTopicId, "k", "a"))));
    cluster.catalog.putTopic(laterTopicId, "later", List.of(createSubscription(BILLING).build()));
    cluster.loop.runUntilIdle();

    assertThat(getFailureCode(commit)).isEqualTo(FailureCode.STALE_METADATA);
    worker.commit(grant, createMessage(laterTopicId, "k", "a"));
    assertThat(drainQueue(BILLING)).containsExactly("a");
  }

  @Test
  void fullOrDeletedSubscriberStopsNoOtherAndRaisesTheGauge() {
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(1));
    cluster.catalog.editSettings(AUDIT, settings -> settings.setMaxDepth(1));
    cluster.catalog.deleteQueue(TRACKING);
    cluster.openProducer(EVENTS).send(1, createMessage(BILLING, "k", "direct"));
    cluster.loop.advanceMs(100);

    TestProducer producer = cluster.openProducer(EVENTS);
    for (int sequence = 1; sequence <= 3; sequence++) {
      assertThat(producer.send(sequence, createEvent("a")).getFinalResponse().hasSend()).isTrue();
    }
    cluster.loop.advanceMs(6000);

    assertThat(cluster.metrics.queuesAboveMaxDepth.sum()).isEqualTo(2);
    assertThat(cluster.getShard(TRACKING).countRows(Tables.MESSAGE)).isZero();
    assertThat(drainQueue(AUDIT)).hasSize(3);
    assertThat(drainQueue(BILLING)).hasSize(4);
  }

  @Test
  void subscriberThatIsDeletedWhileASendWaitsGetsNoRow() {
    TestProducer producer = cluster.openProducer(EVENTS);
    startWaitingCall(
        new SendView(
            List.of(MessageView.copyOf(createEvent("a"))),
            producer.getOpened().getSession(),
            producer.getOpened().getEpoch(),
            1,
            0));

    cluster.catalog.deleteQueue(AUDIT);
    cluster.loop.runUntilIdle();

    assertThat(cluster.getShard(AUDIT).countRows(Tables.MESSAGE)).isZero();
    assertThat(drainQueue(BILLING)).containsExactly("a");
  }

  @Test
  void repeatOfAnIdempotentSendWaitsForTheCopiesWhichHaveItsId() {
    OutgoingMessage.Builder event = createEvent("a").toBuilder();
    event.getOptionsBuilder().getIdempotencyBuilder().setKey(ByteString.copyFromUtf8("event-1"));
    cluster.getShard(BILLING).setReachable(false);
    assertThat(cluster.sendIdempotent(event).isEnded()).isFalse();
    cluster.failOver(EVENTS);
    subscribeQueues(DISPATCH);

    RecordingCall repeat = cluster.sendIdempotent(event);
    assertThat(repeat.isEnded()).isFalse();
    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(2000);

    IdempotentResult result = repeat.getFinalResponse().getSend().getIdempotentResults(0);
    assertThat(result.getDuplicate()).isTrue();
    for (int queueId : List.of(AUDIT, BILLING, TRACKING)) {
      assertThat(cluster.subscribeWorker(queueId, 2).takeOnlyGrant().getMessages(0).getNumber())
          .isEqualTo(result.getNumber());
    }
    assertThat(drainQueue(DISPATCH)).isEmpty();
    cluster.catalog.deleteQueue(EVENTS);
    cluster.loop.advanceMs(1000);
    assertThat(cluster.getShard(EVENTS).countRows(IdempotencyTables.RECORDS.id())).isZero();
  }

  @Test
  void tooManyCopiesAreRefusedUnlessTheSendIsADuplicate() {
    OutgoingMessage[] events =
        Collections.nCopies(1001, createEvent("a")).toArray(OutgoingMessage[]::new);
    subscribeQueues(AUDIT);
    TestProducer producer = cluster.openProducer(EVENTS);
    producer.send(1, events);
    int[] queueIds = IntStream.range(100, 100 + Topics.MAX_SUBSCRIPTION_COUNT).toArray();
    subscribeQueues(queueIds);

    assertThat(producer.send(1, events).getFinalResponse().getSend().getDuplicateCount())
        .isEqualTo(events.length);
    assertThat(getFailureCode(producer.send(events.length + 1, events)))
        .isEqualTo(FailureCode.TOO_LARGE);
    assertThat(cluster.metrics.topicCopies.count()).isEqualTo(events.length);
  }

  @Test
  void copiesWhoseKeyRowsWouldExceedALogEntryAreRefused() {
    subscribeQueues(IntStream.range(100, 100 + Topics.MAX_SUBSCRIPTION_COUNT).toArray());
    OutgoingMessage[] events =
        IntStream.range(1000, 2000)
            .mapToObj(index -> createMessage(EVENTS, "k".repeat(1000) + index, ""))
            .toArray(OutgoingMessage[]::new);

    assertThat(getFailureCode(cluster.openProducer(EVENTS).send(1, events)))
        .isEqualTo(FailureCode.TOO_LARGE);
  }

  @Test
  void manyCopiesRewriteNoRowsOfKeysWithLongErrors() {
    TestCluster largeCluster = new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 256 << 20);
    List<Integer> queueIds = IntStream.range(100, 120).boxed().toList();
    for (int queueId : queueIds) {
      largeCluster.catalog.putQueue(queueId, "queue-" + queueId);
      largeCluster.sendToKeys(queueId, "k", 501, 0);
      TestWorker worker = largeCluster.subscribeWorker(queueId, 501);
      Nack.Builder nack = Nack.newBuilder().setAction(Nack.Action.PARK).setError("e".repeat(1024));
      worker.takeGrants().forEach(grant -> worker.nack(grant, nack));
    }
    int topicId = 99;
    largeCluster.catalog.putTopic(
        topicId,
        "events",
        queueIds.stream()
            .map(queueId -> TopicSubscription.newBuilder().setQueueId(queueId).build())
            .toList());
    TestShard shard = largeCluster.getShard(topicId);
    shard.store.setMaxBatchBytes(1 << 20);
    shard.store.takeLargestBatchBytes();

    largeCluster.sendToKeys(topicId, "k", 501, 0);

    assertThat(shard.store.takeLargestBatchBytes()).isLessThan(2 << 20);
    assertThat(largeCluster.sumStatistic(queueIds.get(0), ShardQueueStats::getStoredTotal))
        .isEqualTo(2 * 501);
  }

  @Test
  void largeCopiesWaitForThoseOfAnotherShardToCommit() {
    OutgoingMessage event = createEvent("a".repeat(1 << 20));
    TestProducer first = cluster.openProducer(EVENTS);
    TestProducer second = cluster.openProducer(BILLING);
    cluster.getShard(EVENTS).store.setCommitsPaused(true);
    first.send(1, event);

    assertThat(getFailureCode(second.send(1, event))).isEqualTo(FailureCode.OVERLOADED);

    cluster.getShard(EVENTS).resumeCommits();
    cluster.loop.advanceMs(1000);
    assertThat(second.send(1, event).getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void commitUnderAQuotaIsRefusedWhileTheMemoryForCopiesIsFull() {
    cluster.catalog.quotas =
        Quotas.NONE.withQuota("e", Quota.newBuilder().setPrefix("e").setMaxBytes(1L << 40).build());
    cluster.sendMessages(BILLING, "k", "input");
    TestWorker worker = cluster.subscribeWorker(BILLING, 1);
    Grant grant = worker.takeOnlyGrant();
    fillMemoryForCopies();

    RecordingCall commit =
        worker.commit(
            grant, createEvent("a".repeat(100_000)), createMessage(BILLING, "other", "b"));

    assertThat(getFailureCode(commit)).isEqualTo(FailureCode.OVERLOADED);
  }

  @Test
  void resendWithADuplicateEventIsRefusedWhileTheMemoryForCopiesIsFull() {
    TestProducer producer = cluster.openProducer(BILLING);
    OutgoingMessage event = createEvent("a".repeat(100_000));
    OutgoingMessage direct = createMessage(BILLING, "other", "direct");
    producer.send(1, event);
    cluster.failOver(BILLING);
    fillMemoryForCopies();

    assertThat(getFailureCode(producer.send(1, event, direct))).isEqualTo(FailureCode.OVERLOADED);

    cluster.getShard(EVENTS).resumeCommits();
    cluster.loop.advanceMs(1000);
    assertThat(producer.send(1, event, direct).getFinalResponse().getSend().getDuplicateCount())
        .isEqualTo(1);
  }

  @Test
  void topicIsNoTargetOfARedrive() {
    cluster.sendMessages(DISPATCH, "k", "input");

    assertThat(
            cluster
                .callAdmin(
                    RouteKeys.getQueueStart(DISPATCH),
                    ShardAdminRequest.newBuilder()
                        .setRedriveMessages(RedriveMessages.newBuilder().setTargetQueueId(EVENTS)))
                .hasFailure())
        .isTrue();
    assertThat(drainQueue(DISPATCH)).containsExactly("input");
  }

  private void fillMemoryForCopies() {
    TestProducer producer = cluster.openProducer(EVENTS);
    cluster.getShard(EVENTS).store.setCommitsPaused(true);
    producer.send(1, createEvent("a".repeat(1 << 20)));
  }

  /** Starts a call that waits for the first read of a queue until the loop runs. */
  private RecordingCall startWaitingCall(RequestBody request) {
    TestShard shard = cluster.getShard(EVENTS);
    shard.store.setInlineReads(false);
    RecordingCall call = new RecordingCall(request, TestPrincipal.ADMIN);
    shard.service.onCall(call);
    return call;
  }

  private void subscribeQueues(int... queueIds) {
    cluster.catalog.putTopic(
        EVENTS,
        "events",
        Arrays.stream(queueIds).mapToObj(queueId -> createSubscription(queueId).build()).toList());
  }

  private static TopicSubscription.Builder createSubscription(int queueId) {
    return TopicSubscription.newBuilder().setQueueId(queueId);
  }

  private static OutgoingMessage createEvent(String body) {
    return createMessage(EVENTS, "k", body);
  }

  private List<String> drainQueue(int queueId) {
    return cluster.subscribeWorker(queueId, 100).drainMessages();
  }
}
