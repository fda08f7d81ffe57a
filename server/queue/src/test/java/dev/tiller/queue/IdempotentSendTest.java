package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.Idempotency;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.queue.idempotency.IdempotencyTables;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdempotentSendTest {
  private static final long WINDOW_MS = 10_000;
  private static final long YEAR_MS = 365L * 24 * 3_600_000;

  private final TestCluster cluster = new TestCluster(TestCluster.TINY_SIZES, 16 << 20);
  private long createdAtMs;

  @BeforeEach
  void configureWindow() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setIdempotencyWindowMs(WINDOW_MS));
    cluster.loop.advanceMs(WINDOW_MS);
    createdAtMs = cluster.loop.getWallClockMs();
  }

  @Test
  void repeatReturnsTheDeliveredIdAfterConsumptionAndFailover() {
    IdempotentResult first = sendMessage(createSend("key", "order-1"));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    worker.commit(grant);
    cluster.failOver(DISPATCH);

    assertThat(first.getDuplicate()).isFalse();
    assertThat(grant.getMessages(0).getOriginShardId()).isEqualTo(first.getShardId());
    assertThat(grant.getMessages(0).getNumber()).isEqualTo(first.getNumber());
    assertThat(sendMessage(createSend("key", "order-1")))
        .isEqualTo(first.toBuilder().setDuplicate(true).build());
    assertThat(drainQueue()).isEmpty();
  }

  @Test
  void delayedUnkeyedMessageKeepsItsId() {
    OutgoingMessage.Builder message = createSend("", "order-1").setDelayMs(1000);
    IdempotentResult result = sendMessage(message);
    assertThat(sendMessage(message).getDuplicate()).isTrue();
    cluster.loop.advanceMs(1100);

    Grant grant = cluster.subscribeWorker(DISPATCH, 2).takeOnlyGrant();
    assertThat(grant.getMessages(0).getNumber()).isEqualTo(result.getNumber());
  }

  @Test
  void repeatsWithinARequestAndBeforeTheCommitAreStoredOnce() {
    TestShard shard = cluster.getShard(DISPATCH);
    shard.store.setCommitsPaused(true);
    RecordingCall first =
        submitSend(createSend("key", "a"), createSend("key", "b"), createSend("key", "a"));
    RecordingCall second = submitSend(createSend("key", "b"), createSend("key", "c"));
    assertThat(second.isEnded()).isFalse();
    shard.resumeCommits();
    cluster.loop.runUntilIdle();

    assertThat(getResults(first))
        .extracting(IdempotentResult::getDuplicate)
        .containsExactly(false, false, true);
    assertThat(getResults(second))
        .extracting(IdempotentResult::getDuplicate)
        .containsExactly(true, false);
    assertThat(drainQueue()).containsExactly("a", "b", "c");
  }

  @Test
  void recordIsScopedByKeyAndNamespace() {
    OutgoingMessage.Builder otherNamespace = createSend("key", "a");
    editIdempotency(otherNamespace).setNamespace(Idempotency.Namespace.SQS_INVOCATION);

    submitSend(createSend("key", "a"), createSend("other", "a"), otherNamespace);

    assertThat(drainQueue()).hasSize(3);
  }

  @Test
  void otherContentConflictsButHeaderOrderAndTraceContextDoNot() {
    Header.Builder region = Header.newBuilder().setName("region").setValue("eu");
    Header.Builder type = Header.newBuilder().setName("type").setValue("order");
    Header.Builder trace = Header.newBuilder().setName("traceparent").setValue("1");
    OutgoingMessage.Builder message = createSend("key", "a").addHeaders(region).addHeaders(type);
    sendMessage(message);

    assertThat(
            getResults(
                submitSend(
                    message.clone().setBody(ByteString.copyFromUtf8("b")),
                    message.clone().removeHeaders(1),
                    message.clone().setDelayMs(1))))
        .extracting(result -> result.getFailure().getCode())
        .containsOnly(FailureCode.CONFLICT);
    assertThat(
            sendMessage(
                    createSend("key", "a").addHeaders(type).addHeaders(trace).addHeaders(region))
                .getDuplicate())
        .isTrue();
    assertThat(drainQueue()).containsExactly("a");
  }

  @Test
  void trimmedRecordsAreRefusedAfterAFailoverAndInBothPartsOfASplit() {
    List<OutgoingMessage.Builder> messages =
        IntStream.range(0, 20).mapToObj(index -> createSend("key" + index, "a")).toList();
    messages.forEach(this::sendMessage);
    cluster.loop.advanceMs(WINDOW_MS);
    assertThat(countRecords()).isEqualTo(20);
    cluster.loop.advanceMs(WINDOW_MS / 2);
    assertThat(countRecords()).isZero();
    cluster.failOver(DISPATCH);
    assertThat(cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31))).isTrue();

    assertThat(messages)
        .extracting(message -> sendMessage(message).getFailure().getCode())
        .containsOnly(FailureCode.IDEMPOTENCY_KEY_EXPIRED);
    assertThat(drainQueue()).hasSize(20);
    createdAtMs = cluster.loop.getWallClockMs();
    assertThat(sendMessage(createSend("key0", "a")).hasFailure()).isFalse();
  }

  @Test
  void bothPartsOfASplitKeepAndLaterTrimTheirRecords() {
    List<OutgoingMessage.Builder> messages =
        IntStream.range(0, 20).mapToObj(index -> createSend("key" + index, "a")).toList();
    messages.forEach(this::sendMessage);
    assertThat(cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31))).isTrue();

    assertThat(messages).allMatch(message -> sendMessage(message).getDuplicate());
    cluster.loop.advanceMs(2 * WINDOW_MS);
    assertThat(countRecords()).isZero();
  }

  @Test
  void clockJumpTrimsNothingEarlyAndRefusesNoLaterSend() {
    cluster.loop.shiftWallClock(YEAR_MS);
    sendMessage(createSend("key", "a"));
    cluster.loop.shiftWallClock(YEAR_MS);
    cluster.loop.advanceMs(WINDOW_MS);
    assertThat(countRecords()).isOne();
    cluster.loop.advanceMs(WINDOW_MS);
    assertThat(countRecords()).isZero();
    cluster.loop.shiftWallClock(-2 * YEAR_MS);

    createdAtMs = cluster.loop.getWallClockMs();
    assertThat(sendMessage(createSend("key", "b")).hasFailure()).isFalse();
  }

  @Test
  void horizonOfClocksThatWereAheadRefusesOnlyTheTrimmedTimes() {
    OutgoingMessage.Builder before = createSend("key", "before");
    sendMessage(before);
    cluster.loop.shiftWallClock(YEAR_MS);
    createdAtMs = cluster.loop.getWallClockMs();
    OutgoingMessage.Builder ahead = createSend("key", "ahead");
    sendMessage(ahead);
    cluster.loop.advanceMs(2 * WINDOW_MS);
    cluster.loop.shiftWallClock(-YEAR_MS);
    cluster.failOver(DISPATCH);

    List<OutgoingMessage.Builder> stored = new ArrayList<>(List.of(before, ahead));
    for (int index = 0; index < 3; index++) {
      createdAtMs = cluster.loop.getWallClockMs() - WINDOW_MS / 2;
      OutgoingMessage.Builder after = createSend("key", "after" + index);
      assertThat(sendMessage(after).hasFailure()).isFalse();
      stored.add(after);
      cluster.loop.advanceMs(2 * WINDOW_MS);
    }

    assertThat(countRecords()).isZero();
    assertThat(stored)
        .extracting(message -> sendMessage(message).getFailure().getCode())
        .containsOnly(FailureCode.IDEMPOTENCY_KEY_EXPIRED);
  }

  @Test
  void creationTimeMayBeOneWindowAheadAndThenProlongsTheRecord() {
    createdAtMs += WINDOW_MS + 1;
    assertThat(sendMessage(createSend("key", "a")).getFailure().getCode())
        .isEqualTo(FailureCode.INVALID_REQUEST);
    createdAtMs--;
    sendMessage(createSend("key", "a"));
    cluster.loop.advanceMs(2 * WINDOW_MS);

    assertThat(sendMessage(createSend("key", "a")).getDuplicate()).isTrue();
  }

  @Test
  void exactWindowIgnoresContentAndEndsOnTimeButNotForALateCopy() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.clearIdempotencyWindowMs());
    OutgoingMessage.Builder first = createSend("key", "a");
    editIdempotency(first).setExactWindowMs(5000);
    OutgoingMessage.Builder second = first.clone().setBody(ByteString.copyFromUtf8("b"));
    editIdempotency(second).clearCreatedAtMs();
    sendMessage(first);

    cluster.loop.advanceMs(4900);
    assertThat(sendMessage(second).getDuplicate()).isTrue();
    cluster.loop.advanceMs(1100);
    assertThat(sendMessage(first).getDuplicate()).isTrue();
    assertThat(sendMessage(second).getDuplicate()).isFalse();
    assertThat(drainQueue()).containsExactly("a", "b");
  }

  @Test
  void exactWindowEndsDuringAnOutageButNotByOneFastClock() {
    OutgoingMessage.Builder message = createSend("key", "a");
    editIdempotency(message).setExactWindowMs(5000);
    sendMessage(message);

    editIdempotency(message).setCreatedAtMs(createdAtMs + 6000);
    assertThat(sendMessage(message).getDuplicate()).isTrue();
    cluster.getShard(DISPATCH).stopLeader();
    cluster.loop.advanceMs(6000);
    cluster.getShard(DISPATCH).startLeader();
    editIdempotency(message).setCreatedAtMs(createdAtMs + 1000);
    assertThat(sendMessage(message).getDuplicate()).isTrue();

    editIdempotency(message).setCreatedAtMs(createdAtMs + 6000);
    assertThat(sendMessage(message).getDuplicate()).isFalse();
    assertThat(sendMessage(message).getDuplicate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockJumpThatTheSenderAdoptsDoesNotEndAnExactWindow(boolean failsOver) {
    OutgoingMessage.Builder message = createSend("key", "a");
    editIdempotency(message).setExactWindowMs(5000);
    sendMessage(message);
    if (failsOver) {
      cluster.failOver(DISPATCH);
    }

    cluster.loop.shiftWallClock(6000);
    editIdempotency(message).setCreatedAtMs(cluster.loop.getWallClockMs());

    assertThat(sendMessage(message).getDuplicate()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A new leader cannot tell a fast clock from an outage",
      withExceptions = AssertionError.class)
  void fastClockOfANewLeaderThatTheSenderAdoptsDoesNotEndAnExactWindow() {
    OutgoingMessage.Builder message = createSend("key", "a");
    editIdempotency(message).setExactWindowMs(5000);
    sendMessage(message);

    cluster.loop.shiftWallClock(6000);
    cluster.failOver(DISPATCH);
    editIdempotency(message).setCreatedAtMs(cluster.loop.getWallClockMs());

    assertThat(sendMessage(message).getDuplicate()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "The records of that time are trimmed, so a first send looks like a repeat",
      withExceptions = AssertionError.class)
  void firstSendIsStoredWhenTheTrueTimeReachesThatOfClocksThatWereAhead() {
    cluster.loop.shiftWallClock(YEAR_MS);
    createdAtMs = cluster.loop.getWallClockMs();
    sendMessage(createSend("key", "ahead"));
    cluster.loop.advanceMs(2 * WINDOW_MS);
    cluster.loop.shiftWallClock(-YEAR_MS);
    cluster.failOver(DISPATCH);

    cluster.loop.shiftWallClock(createdAtMs - cluster.loop.getWallClockMs());

    assertThat(sendMessage(createSend("key", "first")).hasFailure()).isFalse();
  }

  @Test
  void slowSenderDoesNotShortenAnExactWindowThatExceedsTheQueuesWindow() {
    OutgoingMessage.Builder message = createSend("key", "a");
    cluster.loop.advanceMs(240_000);
    editIdempotency(message).setExactWindowMs(300_000);
    sendMessage(message);
    cluster.loop.advanceMs(100_000);
    cluster.failOver(DISPATCH);

    editIdempotency(message).setCreatedAtMs(cluster.loop.getWallClockMs());

    assertThat(sendMessage(message).getDuplicate()).isTrue();
  }

  @Test
  void fastSenderIsAcceptedWithinAnExactWindowThatExceedsTheQueuesWindow() {
    OutgoingMessage.Builder message = createSend("key", "a");
    editIdempotency(message).setExactWindowMs(300_000).setCreatedAtMs(createdAtMs + 200_000);

    assertThat(sendMessage(message).hasFailure()).isFalse();
    cluster.loop.advanceMs(10_000);
    assertThat(sendMessage(message).getDuplicate()).isTrue();
    cluster.loop.advanceMs(400_000);
    assertThat(sendMessage(message).getFailure().getCode())
        .isEqualTo(FailureCode.IDEMPOTENCY_KEY_EXPIRED);
    createdAtMs = cluster.loop.getWallClockMs();
    assertThat(sendMessage(createSend("key", "b")).hasFailure()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A queue has one horizon, which the records of its short window raise",
      withExceptions = AssertionError.class)
  void slowSenderIsAcceptedWithinAnExactWindowAfterAnotherRecordWasTrimmed() {
    sendMessage(createSend("key", "native"));
    cluster.loop.advanceMs(2L * WINDOW_MS);
    OutgoingMessage.Builder message = createSend("key", "a");
    editIdempotency(message).setExactWindowMs(300_000).setCreatedAtMs(createdAtMs - 1000);

    assertThat(sendMessage(message).hasFailure()).isFalse();
  }

  @Test
  void entriesOfABatchShareARecordAndAreEachStoredOnce() {
    List<IdempotentResult> first = getResults(submitSend(createEntry(0), createEntry(9)));
    IdempotentResult other = sendMessage(createSend("key", "other"));
    cluster.failOver(DISPATCH);

    List<IdempotentResult> repeat =
        getResults(submitSend(createEntry(0), createEntry(1), createEntry(9), createEntry(1)));

    assertThat(repeat).map(IdempotentResult::getDuplicate).containsExactly(true, false, true, true);
    long number = first.get(0).getNumber();
    assertThat(first.get(1).getNumber()).isEqualTo(number + 9).isLessThan(other.getNumber());
    assertThat(repeat)
        .map(IdempotentResult::getNumber)
        .containsExactly(number, number + 1, number + 9, number + 1);
    assertThat(countRecords()).isEqualTo(2);
    assertThat(drainQueue()).containsExactlyInAnyOrder("0", "1", "9", "other");
    assertThat(submitSend(createEntry(10)).getFinalResponse().getFailure().getDetail())
        .contains("entry_index");
  }

  @Test
  void fullQueueAnswersRepeatsAndAdmitsTheMessagesOfAKeyTogether() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(1));

    List<IdempotentResult> results =
        getResults(
            submitSend(
                createSend("key", "a"),
                createSend("key", "b"),
                createSend("other", "c"),
                createSend("key", "a"),
                createSend("key", "d")));

    assertThat(results)
        .extracting(result -> result.getFailure().getCode() == FailureCode.OVERLOADED)
        .containsExactly(false, false, true, false, true);
    assertThat(drainQueue()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2"})
  void refusedAttemptIsStoredOnlyByItsOwnExecutionOrTheNextAttempt(
      long attemptId, long executionId) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(1));
    sendMessage(createSend("other", "stored"));
    assertThat(sendAttempt(1, 1).getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
    assertThat(drainQueue()).containsExactly("stored");

    assertThat(sendAttempt(1, 2).getFailure().getCode()).isEqualTo(FailureCode.CONFLICT);

    assertThat(sendAttempt(attemptId, executionId).hasFailure()).isFalse();
    assertThat(sendAttempt(1, 2).getDuplicate()).isTrue();
  }

  @Test
  void purgeKeepsRecordsAndDeletionRemovesThem() {
    sendMessage(createSend("key", "a"));
    cluster.callAdmin(
        RouteKeys.getQueueStart(DISPATCH),
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()));
    assertThat(sendMessage(createSend("key", "a")).getDuplicate()).isTrue();

    cluster.catalog.deleteQueue(DISPATCH);
    cluster.loop.advanceMs(1000);

    assertThat(countRecords()).isZero();
    assertThat(cluster.getShard(DISPATCH).countRows(IdempotencyTables.QUEUES.id())).isZero();
    assertThat(getFailureCode(submitSend(createSend("key", "a"))))
        .isEqualTo(FailureCode.QUEUE_NOT_FOUND);
  }

  @Test
  void invalidRequestsStoreNothing() {
    OutgoingMessage.Builder valid = createSend("key", "a");
    for (OutgoingMessage.Builder invalid :
        List.of(
            createSend("key", "a".repeat(IdempotentSends.MAX_KEY_BYTES + 1)),
            createSend("", "a").setRouteKey(RouteKeys.getQueueStart(DISPATCH)),
            createSend("key", "b").setRouteKey(TestCluster.getRouteKey(AUDIT, "key")),
            createMessage(DISPATCH, "key", "b").toBuilder())) {
      assertThat(getFailureCode(submitSend(valid, invalid))).isEqualTo(FailureCode.INVALID_REQUEST);
    }
    RecordingCall producerSend =
        cluster.openProducer(BILLING).send(1, createMessage(DISPATCH, "key", "b"), valid.build());
    assertThat(getFailureCode(producerSend)).isEqualTo(FailureCode.INVALID_REQUEST);
    cluster.catalog.featureLevel = FeatureLevel.V3;
    assertThat(getFailureCode(submitSend(valid))).isEqualTo(FailureCode.UNSUPPORTED_VERSION);
    assertThat(drainQueue()).isEmpty();
  }

  /** The body is the idempotency key. */
  private OutgoingMessage.Builder createSend(String key, String idempotencyKey) {
    OutgoingMessage.Builder message = createMessage(DISPATCH, key, idempotencyKey).toBuilder();
    editIdempotency(message)
        .setKey(ByteString.copyFromUtf8(idempotencyKey))
        .setCreatedAtMs(createdAtMs);
    return message.setRouteKey(
        IdempotentSends.computeRouteKey(DISPATCH, MessageView.copyOf(message.build())));
  }

  private OutgoingMessage.Builder createEntry(int entryIndex) {
    OutgoingMessage.Builder message = createSend("", "batch");
    editIdempotency(message)
        .setNamespace(Idempotency.Namespace.SQS_BATCH_INVOCATION)
        .setExactWindowMs(5000)
        .setEntryIndex(entryIndex);
    return message.setBody(ByteString.copyFromUtf8(Integer.toString(entryIndex)));
  }

  private IdempotentResult sendAttempt(long attemptId, long executionId) {
    OutgoingMessage.Builder message = createSend("key", "call");
    editIdempotency(message).setAttemptId(attemptId).setExecutionId(executionId);
    return sendMessage(message);
  }

  private static Idempotency.Builder editIdempotency(OutgoingMessage.Builder message) {
    return message.getOptionsBuilder().getIdempotencyBuilder();
  }

  private RecordingCall submitSend(OutgoingMessage.Builder... messages) {
    return cluster.sendIdempotent(messages);
  }

  private IdempotentResult sendMessage(OutgoingMessage.Builder message) {
    return getResults(submitSend(message)).get(0);
  }

  private static List<IdempotentResult> getResults(RecordingCall call) {
    return call.getFinalResponse().getSend().getIdempotentResultsList();
  }

  private List<String> drainQueue() {
    return cluster.subscribeWorker(DISPATCH, 100).drainMessages();
  }

  private long countRecords() {
    return cluster.shards.stream()
        .mapToLong(shard -> shard.countRows(IdempotencyTables.RECORDS.id()))
        .sum();
  }
}
