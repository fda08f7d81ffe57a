package dev.tiller.client;

import static dev.tiller.protocol.packed.RequestType.SEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.IdempotentMessage;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.shard.Call;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdempotentSendTest {
  private static final IdempotentResult STORED =
      IdempotentResult.newBuilder().setShardId(1).setNumber(7).build();

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void callsShareARequestAndHaveTheirOwnOutcomes() {
    List<CompletableFuture<IdempotentReceipt>> sends = startSends(3);

    answerSend(
        cluster.takeCall(SEND),
        STORED,
        createRefusal(FailureCode.CONFLICT),
        createRefusal(FailureCode.OVERLOADED));
    cluster.skipBackoff();
    answerSend(cluster.takeCall(SEND), STORED.toBuilder().setDuplicate(true).build());

    assertThat(sends.get(0)).isCompletedWithValue(new IdempotentReceipt("1-7", false));
    assertThat(cluster.getErrorCode(sends.get(1))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(sends.get(2)).isCompletedWithValue(new IdempotentReceipt("1-7", true));
  }

  @Test
  void retryKeepsItsCreationTimeAndItsExpiryIsAnUnknownOutcome() {
    CompletableFuture<IdempotentReceipt> send = startSends(1).get(0);
    MessageView first = cluster.takeCall(SEND).getSend().messages().get(0);
    cluster.resetConnections();

    Call retry = cluster.takeCall(SEND);
    assertThat(retry.getSend().messages().get(0).options()).isEqualTo(first.options());
    answerSend(retry, createRefusal(FailureCode.IDEMPOTENCY_KEY_EXPIRED));

    assertThat(cluster.getErrorCode(send)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void unansweredSendDoesNotFollowAQueueThatWasCreatedAgain() {
    CompletableFuture<IdempotentReceipt> send = startSends(1).get(0);
    cluster.takeCall(SEND);
    cluster.resetConnections();
    cluster.queueIds.put("a", ScriptedCluster.QUEUE_B);

    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.QUEUE_NOT_FOUND);

    assertThat(cluster.takeCalls(SEND)).isEmpty();
    assertThat(cluster.getErrorCode(send)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  /** The gateway was paused after its lookup, and the queue was deleted and created meanwhile. */
  @ParameterizedTest
  @CsvSource({
    "SQS_BATCH_INVOCATION, 1000, 0",
    "SQS_DEDUPLICATION, 1000, 0",
    "SQS_DEDUPLICATION, 0, 1",
    "APPLICATION, 1000, 1"
  })
  void sqsSendDoesNotFollowAQueueWhosePredecessorWasDeletedAfterItsDate(
      IdempotentMessage.Namespace namespace, long deletionDelayMs, int expectedSendCount) {
    ((DefaultClient) cluster.client).disableQueueCache();
    long dateMs = cluster.loop.getWallClockMs() + 1000;
    IdempotentMessage message =
        new IdempotentMessage(
            Message.of("a", "key", new byte[1]),
            "invocation",
            Instant.ofEpochMilli(dateMs),
            namespace,
            Duration.ofMinutes(5),
            0,
            0,
            null);
    CompletableFuture<?> send = ClientGroup.sendIdempotent(cluster.client, List.of(message));
    Call firstAttempt = cluster.takeCall(SEND);
    cluster.manualLookups = true;

    cluster.refuseCall(firstAttempt, FailureCode.QUEUE_NOT_FOUND);
    Response.Builder lookup = Response.newBuilder();
    lookup
        .getQueueBuilder()
        .setQueueId(ScriptedCluster.QUEUE_B)
        .setMinSendDateMs(dateMs + deletionDelayMs);
    cluster.answerCall(cluster.takeCall(Request.BodyCase.LOOKUP_QUEUE), lookup);

    assertThat(cluster.takeCalls(SEND)).hasSize(expectedSendCount);
    assertThat(cluster.getErrorCode(send))
        .isEqualTo(expectedSendCount == 0 ? ErrorCode.CONFLICT : null);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void sendOfADisconnectedCallerDoesNotFollowAQueueThatWasCreatedAgain(
      boolean isDisconnected, int expectedSendCount) {
    ((DefaultClient) cluster.client).disableQueueCache();
    cluster.manualLookups = true;
    RecordingBudget budget =
        new RecordingBudget() {
          @Override
          public boolean isAbandoned() {
            return isDisconnected;
          }
        };
    IdempotentMessage message =
        new IdempotentMessage(Message.of("a", "key", new byte[1]), "1", null);
    CompletableFuture<?> send =
        ClientGroup.startWithBudget(
            budget, () -> ClientGroup.sendIdempotent(cluster.client, List.of(message)));

    Response.Builder lookup = Response.newBuilder();
    lookup.getQueueBuilder().setQueueId(ScriptedCluster.QUEUE_B).setMinSendDateMs(1);
    cluster.answerCall(cluster.takeCall(Request.BodyCase.LOOKUP_QUEUE), lookup);

    assertThat(cluster.takeCalls(SEND)).hasSize(expectedSendCount);
    assertThat(send.isCompletedExceptionally()).isEqualTo(isDisconnected);
  }

  @Test
  void waitingSendsAreRegroupedAfterASplit() {
    // Each refusal halves the window, so that most of the later sends wait.
    startSends(1);
    for (int count = 0; count < 6; count++) {
      cluster.refuseCall(cluster.takeCall(SEND), FailureCode.OVERLOADED);
      cluster.loop.advanceMs(100);
    }
    startSends(1000);
    List<Call> earlierCalls = cluster.takeCalls(SEND);
    long splitKey = RouteKeys.ofHash(ScriptedCluster.QUEUE_A, 1 << 31);
    cluster.splitAtKey(splitKey);
    earlierCalls.forEach(call -> cluster.refuseCall(call, FailureCode.WRONG_SHARD));
    cluster.skipBackoff();

    assertThat(cluster.takeCalls(SEND))
        .isNotEmpty()
        .allSatisfy(
            call ->
                assertThat(call.getSend().messages())
                    .allMatch(
                        message -> (message.routeKey() < splitKey) == (call.getShardId() == 1)));
  }

  @Test
  void failedSendsReturnTheirBufferSpace() {
    Message message = Message.of("absent", "key", new byte[ScriptedCluster.SEND_BUFFER_BYTES / 2]);
    List<ErrorCode> codes = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      codes.add(cluster.getErrorCode(cluster.client.sendIdempotent(message, "order")));
    }

    assertThat(codes).containsOnly(ErrorCode.QUEUE_NOT_FOUND);
  }

  private List<CompletableFuture<IdempotentReceipt>> startSends(int count) {
    cluster.loop.advanceMs(1);
    cluster.getErrorCode(cluster.client.resolveQueue("a"));
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                cluster.client.sendIdempotent(Message.of("a", "key" + index, new byte[0]), "order"))
        .toList();
  }

  private static IdempotentResult createRefusal(FailureCode code) {
    return IdempotentResult.newBuilder().setFailure(Failures.create(code, "scripted")).build();
  }

  private void answerSend(Call call, IdempotentResult... results) {
    assertThat(call.getSend().messages()).hasSameSizeAs(results);
    cluster.answerCall(
        call,
        Response.newBuilder()
            .setSend(SendResult.newBuilder().addAllIdempotentResults(List.of(results))));
  }
}
