package dev.tiller.client;

import static dev.tiller.protocol.packed.RequestType.SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.ClientSettings;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private Producer producer = cluster.client.openProducer();

  @Test
  void batchesSendsAndFlagsDuplicates() {
    var first = sendText("a", "1");
    var second = sendText("a", "2");
    Call call = cluster.takeCall(SEND);
    assertThat(getBodies(call)).containsExactly("1", "2");
    assertThat(first).isNotDone();

    cluster.answerCall(
        call, Response.newBuilder().setSend(SendResult.newBuilder().setDuplicateCount(1)));

    assertThat(first.getNow(null).duplicate()).isTrue();
    assertThat(second.getNow(null).duplicate()).isFalse();
    assertThat(second.getNow(null).sequence()).isEqualTo(2);
  }

  @Test
  void opensOneSessionPerShardAndDeletesThemOnClose() {
    sendText("a", "1");
    sendText("c", "2");
    var closed = producer.closeAsync(Duration.ofSeconds(5));
    Map<Integer, Call> calls = cluster.takeCallsByShard(SEND);
    assertThat(getBodies(calls.get(1))).containsExactly("1");
    assertThat(getBodies(calls.get(2))).containsExactly("2");
    assertThat(closed).isNotDone();

    calls.values().forEach(cluster::acceptCall);

    assertThat(closed).isDone();
    assertThat(cluster.closedSessions).hasSize(2);
    assertThat(cluster.getErrorCode(sendText("a", "3"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void unansweredBatchesKeepTheirIdentityAndOrder() {
    Send first = getSend(sendAndTake("a", "1"));
    Send second = getSend(sendAndTake("a", "2"));
    cluster.resetConnections();
    sendText("a", "3");

    Call probe = cluster.takeCall(SEND);
    assertThat(getSend(probe)).isEqualTo(first);
    cluster.acceptCall(probe);

    List<Call> remainingCalls = cluster.takeCalls(SEND);
    assertThat(getSend(remainingCalls.get(0))).isEqualTo(second);
    assertThat(getSend(remainingCalls.get(1)).getFirstSequence()).isEqualTo(3);
  }

  @Test
  void gapBehindRefusedBatchIsRetried() {
    Call first = sendAndTake("a", "1");
    Call second = sendAndTake("a", "2");
    cluster.refuseCall(first, FailureCode.OVERLOADED);
    cluster.refuseCall(second, FailureCode.SEQUENCE_GAP);
    cluster.skipBackoff();

    Call retry = cluster.takeCall(SEND);
    assertThat(getBodies(retry)).containsExactly("1", "2");
    assertThat(getSend(retry).getFirstSequence()).isEqualTo(1);
  }

  @Test
  void retriesOfClosedProducersDoNotDelayThatOfAnOpenOne() {
    for (int count = 0; count < 1000; count++) {
      Producer shortLived = cluster.client.openProducer();
      shortLived.send("a", "k", new byte[0]);
      cluster.refuseCall(cluster.takeCall(SEND), FailureCode.OVERLOADED);
      shortLived.closeAsync(Duration.ZERO);
    }
    cluster.skipBackoff();

    cluster.refuseCall(sendAndTake("a", "1"), FailureCode.OVERLOADED);
    cluster.skipBackoff();

    assertThat(cluster.takeCalls(SEND)).hasSize(1);
  }

  @Test
  void overloadHalvesTheWindow() {
    cluster.refuseCall(sendAndTake("a", "1"), FailureCode.OVERLOADED);
    cluster.skipBackoff();
    cluster.acceptCall(cluster.takeCall(SEND));

    assertWindowIsHalved();
  }

  @Test
  void throttledSendHalvesTheWindow() {
    cluster.answerCall(
        sendAndTake("a", "1"),
        Response.newBuilder().setSend(SendResult.newBuilder().setThrottled(true)));

    assertWindowIsHalved();
  }

  private void assertWindowIsHalved() {
    int windowBytes = ClientSettings.Tuning.DEFAULT.maxSendWindowBytes() / 2;
    // Each session stays within its own limit of batches.
    int requestCount = (int) (windowBytes / WorkCost.computeCost(2, 0));
    for (int count = 0; count < requestCount + 100; count++) {
      producer = count % 50 == 0 ? cluster.client.openProducer() : producer;
      sendText("a", "");
      cluster.loop.runUntilIdle();
    }
    assertThat(cluster.takeCalls(SEND)).hasSizeBetween(requestCount - 10, requestCount + 10);

    producer = cluster.client.openProducer();
    assertThat(getBodies(sendAndTake("a", "other"))).containsExactly("other");
  }

  @Test
  void sendThatIsAlwaysRefusedEndsWithDefiniteRefusal() {
    var send = sendText("a", "1");
    while (!send.isDone()) {
      List<Call> calls = cluster.takeCalls(SEND);
      cluster.skipBackoff();
      calls.forEach(call -> cluster.refuseCall(call, FailureCode.OVERLOADED));
    }

    assertThat(cluster.getErrorCode(send)).isEqualTo(ErrorCode.OVERLOADED);
    cluster.skipBackoff();
    assertThat(cluster.takeCalls(SEND)).isEmpty();
  }

  @Test
  void timedOutSendStillPrecedesItsSuccessor() {
    var timedOut = sendText("a", "1");
    cluster.loop.advanceMs(ScriptedCluster.SEND_TIMEOUT_MS);
    assertThat(cluster.getErrorCode(timedOut)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    sendText("a", "2");
    cluster.resetConnections();

    Call retry = cluster.takeCall(SEND);
    assertThat(getBodies(retry)).containsExactly("1");
    cluster.acceptCall(retry);
    assertThat(getSend(cluster.takeCall(SEND)).getFirstSequence()).isEqualTo(2);
  }

  @Test
  void sendReportedUnavailableIsNeverTransmitted() {
    cluster.acceptCall(sendAndTake("a", "1"));
    cluster.stopBroker();
    var refused = sendText("a", "2");
    cluster.loop.advanceMs(ScriptedCluster.SEND_TIMEOUT_MS);
    assertThat(cluster.getErrorCode(refused)).isEqualTo(ErrorCode.UNAVAILABLE);

    cluster.startBroker();
    sendText("a", "3");
    cluster.skipBackoff();

    Call call = cluster.takeCall(SEND);
    assertThat(getBodies(call)).containsExactly("3");
    assertThat(getSend(call).getFirstSequence()).isEqualTo(2);
  }

  @Test
  void expiredSessionReopensSilentlyWhenNothingIsUnresolved() {
    var send = sendText("a", "1");
    Call expired = cluster.takeCall(SEND);
    cluster.refuseCall(expired, FailureCode.SESSION_EXPIRED);

    Call retry = cluster.takeCall(SEND);
    assertThat(getSend(retry).getSession()).isNotEqualTo(getSend(expired).getSession());
    cluster.acceptCall(retry);
    assertThat(send).isCompleted();
  }

  @Test
  void unansweredSendIsNeverResentUnderNewSession() {
    var unanswered = sendText("a", "1");
    cluster.resetConnections();
    sendText("a", "2");
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.SESSION_EXPIRED);

    assertThat(cluster.getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("2");
  }

  @Test
  void refusalAfterUnansweredAttemptDeletesSessionInsteadOfReusingSequences() {
    var unanswered = sendText("a", "1");
    cluster.resetConnections();
    Call retry = cluster.takeCall(SEND);
    cluster.refuseCall(retry, FailureCode.PERMISSION_DENIED);

    assertThat(cluster.getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.closedSessions).containsExactly(getSend(retry).getSession());
    assertThat(getSend(sendAndTake("a", "2")).getSession()).isNotIn(cluster.closedSessions);
  }

  @Test
  void refusedQueueDoesNotFailOtherQueuesOfItsBatch() {
    var forbidden = sendText("a", "1");
    var allowed = sendText("b", "2");
    Call mixed = cluster.takeCall(SEND);
    assertThat(getBodies(mixed)).containsExactly("1", "2");
    cluster.refuseCall(mixed, FailureCode.PERMISSION_DENIED);
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.PERMISSION_DENIED);
    cluster.acceptCall(cluster.takeCall(SEND));

    assertThat(cluster.getErrorCode(forbidden)).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(allowed.getNow(null).sequence()).isEqualTo(1);
  }

  @Test
  void sendsToARecreatedQueueOnAnotherShardKeepTheirOrder() {
    var first = sendText("a", "1");
    Call stale = cluster.takeCall(SEND);
    int newQueueId = ScriptedCluster.QUEUE_C + 1;
    cluster.queueIds.put("a", newQueueId);
    cluster.client.getLowLevelClient().readState("a", "updates-the-cache");
    cluster.loop.runUntilIdle();
    sendText("a", "2");
    assertThat(cluster.takeCalls(SEND)).isEmpty();

    cluster.refuseCall(stale, FailureCode.QUEUE_NOT_FOUND);
    Call rerouted = cluster.takeCall(SEND);
    assertThat(RouteKeys.getQueueId(getSend(rerouted).getMessages(0).getRouteKey()))
        .isEqualTo(newQueueId);
    cluster.acceptCall(rerouted);
    cluster.skipBackoff();

    assertThat(first).isCompleted();
    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("2");
  }

  @Test
  void resolvesRecreatedQueueAfterItsOldIdIsRefused() {
    var stale = sendText("a", "1");
    Call refused = cluster.takeCall(SEND);
    cluster.queueIds.remove("a");
    cluster.refuseCall(refused, FailureCode.QUEUE_NOT_FOUND);
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.QUEUE_NOT_FOUND);
    assertThat(cluster.getErrorCode(stale)).isEqualTo(ErrorCode.QUEUE_NOT_FOUND);
    cluster.queueIds.put("a", 11);

    Send resend = getSend(sendAndTake("a", "1"));
    assertThat(resend.getFirstSequence()).isEqualTo(1);
    assertThat(RouteKeys.getQueueId(resend.getMessages(0).getRouteKey())).isEqualTo(11);
  }

  @Test
  void sendFollowsARecreatedQueueWithoutTheController() {
    Call stale = sendAndTake("a", "1");
    cluster.queueIds.put("a", 11);
    cluster.controllerDown = true;

    cluster.refuseCall(stale, FailureCode.QUEUE_NOT_FOUND);

    assertThat(RouteKeys.getQueueId(getSend(cluster.takeCall(SEND)).getMessages(0).getRouteKey()))
        .isEqualTo(11);
  }

  @Test
  void sendToADeletedQueueHoldsBackNoOtherQueueWithoutTheController() {
    cluster.acceptCall(sendAndTake("b", "1"));
    Call stale = sendAndTake("a", "2");
    cluster.queueIds.remove("a");
    cluster.controllerDown = true;
    cluster.refuseCall(stale, FailureCode.QUEUE_NOT_FOUND);

    sendText("b", "3");
    cluster.skipBackoff();

    assertThat(cluster.takeCalls(SEND)).anyMatch(call -> getBodies(call).equals(List.of("3")));
  }

  @Test
  void sendThatTimesOutDropsTheIdOfItsQueue() {
    sendAndTake("a", "1");
    cluster.loop.advanceMs(ScriptedCluster.SEND_TIMEOUT_MS);
    cluster.takeCalls(SEND);
    cluster.manualLookups = true;

    sendText("a", "2");

    assertThat(cluster.takeCalls(Request.BodyCase.LOOKUP_QUEUE)).hasSize(1);
  }

  @Test
  void drainsKeyRangeBeforeMovingItAfterSplit() {
    Call beforeSplit = sendAndTake("b", "1");
    cluster.splitAtQueue(ScriptedCluster.QUEUE_B);
    cluster.refuseCall(beforeSplit, FailureCode.NOT_LEADER);
    cluster.skipBackoff();
    Call forwarded = cluster.takeCall(SEND);

    sendText("b", "2");
    assertThat(cluster.takeCalls(SEND)).isEmpty();
    cluster.acceptCall(forwarded);

    assertThat(cluster.takeCall(SEND).getShardId()).isEqualTo(3);
  }

  @Test
  void movesUntransmittedSendsToTheNewShardInOrderAfterSplit() {
    Call beforeSplit = sendAndTake("b", "1");
    cluster.splitAtQueue(ScriptedCluster.QUEUE_B);
    cluster.refuseCall(beforeSplit, FailureCode.NOT_LEADER);
    cluster.skipBackoff();
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.OVERLOADED);

    Call moved = sendAndTake("b", "2");

    assertThat(moved.getShardId()).isEqualTo(3);
    assertThat(getSend(moved).getMessagesList())
        .extracting(message -> message.getBody().toStringUtf8())
        .containsExactly("1", "2");
    cluster.skipBackoff();
    assertThat(cluster.takeCalls(SEND)).isEmpty();
  }

  @Test
  void invalidSendsFailWithoutConsumingSequences() {
    assertThat(cluster.getErrorCode(sendText("missing", "1"))).isEqualTo(ErrorCode.QUEUE_NOT_FOUND);
    assertThat(cluster.getErrorCode(sendText("no spaces", "1")))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(cluster.getErrorCode(producer.send("a", "", new byte[0])))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(cluster.getErrorCode(producer.send("a", "k", new byte[Limits.MAX_BODY_BYTES + 1])))
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(getSend(sendAndTake("a", "2")).getFirstSequence()).isEqualTo(1);
  }

  @Test
  void fullBufferRefusesSendsUntilEarlierOnesResolve() {
    byte[] body = new byte[ScriptedCluster.SEND_BUFFER_BYTES / 2];
    producer.send("a", "k", body);
    assertThat(cluster.getErrorCode(producer.send("a", "k", body))).isEqualTo(ErrorCode.OVERLOADED);

    cluster.acceptCall(cluster.takeCall(SEND));
    var accepted = producer.send("a", "k", body);
    cluster.acceptCall(cluster.takeCall(SEND));
    assertThat(accepted).isCompleted();
  }

  @Test
  void blockedProducerLeavesBufferSpaceForOthers() {
    CompletableFuture<SendReceipt> lastSend;
    do {
      lastSend = sendText("a", "1");
    } while (!lastSend.isDone());
    assertThat(cluster.getErrorCode(lastSend)).isEqualTo(ErrorCode.OVERLOADED);

    producer = cluster.client.openProducer();
    var otherSend = sendText("c", "2");
    cluster.takeCalls(SEND).stream()
        .filter(call -> call.getShardId() == 2)
        .forEach(cluster::acceptCall);

    assertThat(otherSend).isCompleted();
  }

  @Test
  void clientCloseMeetsItsTimeoutAndResolvesEverySend() {
    var unanswered = sendText("a", "1");
    cluster.stopBroker();
    var neverWritten = sendText("a", "2");
    var closed = cluster.client.closeAsync(Duration.ofSeconds(1));
    cluster.loop.advanceMs(1000);

    assertThat(closed).isCompleted();
    assertThat(cluster.getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getErrorCode(neverWritten)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void fencingAfterUnansweredAttemptIsOutcomeUnknown() {
    producer = openNamedProducer();
    var unanswered = sendText("a", "1");
    cluster.resetConnections();
    var neverWritten = sendText("a", "2");
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.FENCED_EPOCH);

    assertThat(cluster.getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getErrorCode(neverWritten)).isEqualTo(ErrorCode.FENCED_EPOCH);
    assertThat(cluster.getErrorCode(sendText("a", "3"))).isEqualTo(ErrorCode.FENCED_EPOCH);
  }

  @ParameterizedTest
  @CsvSource({"missing, 1, QUEUE_NOT_FOUND", "a, 1048577, TOO_LARGE"})
  void namedProducerStopsAtASendThatTheClientRefuses(String queue, int bodyBytes, ErrorCode code) {
    producer = openNamedProducer();
    var earlier = sendText("a", "1");
    var refused = producer.send(queue, "key", new byte[bodyBytes]);
    var later = sendText("a", "3");

    Call call = cluster.takeCall(SEND);
    assertThat(getBodies(call)).containsExactly("1");
    cluster.acceptCall(call);

    assertThat(earlier).isCompleted();
    assertThat(cluster.getErrorCode(refused)).isEqualTo(code);
    assertThat(cluster.getErrorCode(later)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(cluster.takeCalls(SEND)).isEmpty();
  }

  @Test
  void namedProducerStopsAtASendThatTheShardRefuses() {
    producer = openNamedProducer();
    Call forbidden = sendAndTake("a", "1");
    var pipelined = sendText("b", "2");
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.SEQUENCE_GAP);
    cluster.refuseCall(forbidden, FailureCode.PERMISSION_DENIED);

    assertThat(cluster.takeCalls(SEND)).isEmpty();
    assertThat(cluster.getErrorCode(pipelined)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(cluster.getErrorCode(sendText("b", "3"))).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void sendToAClosingNamedProducerDoesNotStopEarlierSends() {
    producer = openNamedProducer();
    var earlier = sendText("a", "1");
    producer.closeAsync(Duration.ofSeconds(5));
    var late = sendText("a", "2");

    cluster.acceptCall(cluster.takeCall(SEND));

    assertThat(earlier).isCompleted();
    assertThat(cluster.getErrorCode(late)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void suppliedSequencesAreSentUnchanged() {
    NamedProducer named = openNamedProducer();
    Message message = Message.of("a", "k", new byte[0]);
    named.send(1, message);
    var second = named.send(2, message);
    var skipping = named.send(4, message);
    List<Call> calls = cluster.takeCalls(SEND);
    assertThat(calls).extracting(call -> getSend(call).getFirstSequence()).containsExactly(1L, 4L);
    cluster.acceptCall(calls.get(0));
    cluster.refuseCall(calls.get(1), FailureCode.SEQUENCE_GAP);
    cluster.skipBackoff();
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.SEQUENCE_GAP);

    assertThat(second).isCompletedWithValue(new SendReceipt("outbox", named.getEpoch(), 2, false));
    assertThat(cluster.getErrorCode(skipping)).isEqualTo(ErrorCode.SEQUENCE_GAP);
    assertThat(cluster.getErrorCode(named.send(message))).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void receiptOfAnonymousSendLetsLowLevelClientRepeatIt() {
    Message message =
        Message.of("c", "k", new byte[] {1}).withHeader("h", "v").withDelay(Duration.ofSeconds(1));
    var send = producer.send(message);
    Call original = cluster.takeCall(SEND);
    cluster.acceptCall(original);
    SendReceipt receipt = send.getNow(null);

    cluster
        .client
        .getLowLevelClient()
        .send(receipt.producerId(), receipt.epoch(), receipt.sequence(), List.of(message));

    assertThat(getSend(cluster.takeCall(SEND))).isEqualTo(getSend(original));
  }

  private NamedProducer openNamedProducer() {
    var opened = cluster.client.openProducerAsync("outbox");
    cluster.loop.runUntilIdle();
    return opened.getNow(null);
  }

  private CompletableFuture<SendReceipt> sendText(String queue, String body) {
    return producer.send(queue, "key", body.getBytes(UTF_8));
  }

  private Call sendAndTake(String queue, String body) {
    sendText(queue, body);
    return cluster.takeCall(SEND);
  }

  private static Send getSend(Call call) {
    return PackedForms.unpackSend(call);
  }

  private static List<String> getBodies(Call call) {
    return ScriptedCluster.getBodies(getSend(call).getMessagesList());
  }
}
