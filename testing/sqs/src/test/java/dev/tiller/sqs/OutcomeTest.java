package dev.tiller.sqs;

import static dev.tiller.sqs.RawCaller.callAction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.sqs.RawCaller.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.BatchResultErrorEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchResponse;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchResultEntry;

/** A request or entry that is reported as refused has had no effect. */
class OutcomeTest {
  private static final String ATTEMPT_HEADER = "amz-sdk-request";

  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build();

  @Test
  void refusalOfARetriedSendThatAnEarlierAttemptMayHaveStoredIsUnknown() {
    TestQueue queue = TestQueue.createStandard(sqs, "MaximumMessageSize", "1024");
    String body =
        "{'QueueUrl': '%s', 'MessageBody': '%s'}".formatted(queue.url(), "x".repeat(1025));

    assertThat(callAction("SendMessage", body, ATTEMPT_HEADER, "attempt=1; max=3").status())
        .isEqualTo(400);
    Reply retry =
        callAction("SendMessage", body, ATTEMPT_HEADER, "ttl=20270101T000000Z; attempt=2; max=3");
    assertThat(retry.getErrorType()).isEqualTo("InternalFailure");
    assertThat(retry.getMessage()).contains("MaximumMessageSize");
  }

  @Test
  void transientRefusalOfARetriedWriteIsUnknown() {
    TestQueue queue = TestQueue.createStandard(sqs);
    String body = "{'QueueUrl': '%s'}".formatted(queue.url());
    String date = RawCaller.formatDate(Instant.now().minusSeconds(20));

    assertThat(
            callAction("DeleteQueue", body, "X-Amz-Date", date, ATTEMPT_HEADER, "attempt=1")
                .status())
        .isEqualTo(503);
    assertThat(
            callAction("DeleteQueue", body, "X-Amz-Date", date, ATTEMPT_HEADER, "attempt=10")
                .status())
        .isEqualTo(500);
  }

  @Test
  void duplicateSucceedsBesideAnEntryThatAQuotaRefuses() {
    TestQueue queue = TestQueue.createFifo(sqs);
    String messageId = queue.sendMessage("x".repeat(10_000), "group", "stored").messageId();
    exhaustQuota(queue);

    SendMessageBatchResponse reply = sendBatch(queue, "stored", "new");

    assertThat(reply.successful())
        .map(SendMessageBatchResultEntry::messageId)
        .containsExactly(messageId);
    assertThat(reply.failed()).map(BatchResultErrorEntry::id).containsExactly("new");
  }

  @Test
  void limitRefusesARetryOnlyIfEveryEarlierAttemptWasRefused() {
    TestQueue queue = TestQueue.createFifo(sqs);
    queue.sendMessage("x".repeat(10_000), "group", "stored");
    exhaustQuota(queue);

    for (int attempt = 1; attempt <= 3; attempt++) {
      assertThat(sendAttempt(queue, "refused", attempt).getErrorType()).isEqualTo("OverLimit");
    }
    for (int attempt = 2; attempt <= 3; attempt++) {
      Reply retry = sendAttempt(queue, "first-in-flight", attempt);
      assertThat(retry.getErrorType()).isEqualTo("InternalFailure");
      assertThat(retry.getMessage()).contains("OverLimit");
    }
    assertThat(sendAttempt(queue, "second-in-flight", 1).getErrorType()).isEqualTo("OverLimit");
    assertThat(sendAttempt(queue, "second-in-flight", 3).getErrorType())
        .isEqualTo("InternalFailure");
  }

  @Test
  void copyOfARefusedAttemptIsNotStoredButTheNextAttemptIs() {
    TestQueue queue = refuseFirstAttempt();

    assertThat(sendAttempt(queue, "refused", 1).status()).isEqualTo(503);

    assertThat(sendAttempt(queue, "refused", 2).status()).isEqualTo(200);
  }

  @Test
  void copyOfARefusedAttemptIsNotStoredByAnotherBroker() {
    TestQueue queue = refuseFirstAttempt();

    String endpoint = TestBrokers.getSharedCluster().getBroker(1).getHttpUrl();

    assertThat(sendAttemptAt(endpoint, queue, "refused", 1, "a").status()).isEqualTo(500);
    assertThat(sendAttemptAt(endpoint, queue, "refused", 2, "a").status()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "No shard has seen the refusal, so the copy looks like a first attempt",
      withExceptions = AssertionError.class)
  void copyOfAnAttemptThatReachedNoShardIsNotStoredByAnotherBroker() {
    TestQueue queue = TestQueue.createFifo(sqs, "MaximumMessageSize", "1024");
    String body = "x".repeat(1025);
    if (sendAttemptAt(TestBrokers.getSharedEndpoint(), queue, "refused", 1, body).status() != 400) {
      throw new IllegalStateException("MaximumMessageSize has admitted the first attempt");
    }
    sqs.setQueueAttributes(
        change ->
            change
                .queueUrl(queue.url())
                .attributesWithStrings(Map.of("MaximumMessageSize", "2048")));
    String endpoint = TestBrokers.getSharedCluster().getBroker(1).getHttpUrl();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                sendAttemptAt(endpoint, queue, UUID.randomUUID().toString(), 1, body).status()
                    == 200);

    assertThat(sendAttemptAt(endpoint, queue, "refused", 1, body).status()).isNotEqualTo(200);
  }

  /** Returns a queue that has room again. */
  private TestQueue refuseFirstAttempt() {
    TestQueue queue = TestQueue.createFifo(sqs);
    queue.sendMessage("x".repeat(10_000), "group", "stored");
    exhaustQuota(queue);
    if (!sendAttempt(queue, "refused", 1).getErrorType().equals("OverLimit")) {
      throw new IllegalStateException("the quota has admitted the first attempt");
    }
    try (TillerClient client = TestBrokers.getSharedCluster().createClientBuilder().build()) {
      client.getAdminClient().getQuotaAdmin().deleteQuota(queue.name()).join();
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> sendBatch(queue, UUID.randomUUID().toString()).failed().isEmpty());
    return queue;
  }

  private static Reply sendAttempt(TestQueue queue, String invocationId, int attempt) {
    return sendAttemptAt(TestBrokers.getSharedEndpoint(), queue, invocationId, attempt, "a");
  }

  private static Reply sendAttemptAt(
      String endpoint, TestQueue queue, String invocationId, int attempt, String body) {
    return RawCaller.callActionAt(
        endpoint + "/",
        "SendMessage",
        "{'QueueUrl': '%s', 'MessageBody': '%s', 'MessageGroupId': 'group', 'MessageDeduplicationId': '%s'}"
            .formatted(queue.url(), body, invocationId),
        "amz-sdk-invocation-id",
        invocationId,
        ATTEMPT_HEADER,
        "attempt=" + attempt);
  }

  private void exhaustQuota(TestQueue queue) {
    try (TillerClient client = TestBrokers.getSharedCluster().createClientBuilder().build()) {
      client
          .getAdminClient()
          .getQuotaAdmin()
          .setQuota(queue.name(), new QuotaLimits(1L, null, null))
          .join();
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> sendBatch(queue, UUID.randomUUID().toString()).successful().isEmpty());
  }

  private SendMessageBatchResponse sendBatch(TestQueue queue, String... ids) {
    List<SendMessageBatchRequestEntry> entries =
        Stream.of(ids)
            .map(
                id ->
                    SendMessageBatchRequestEntry.builder()
                        .id(id)
                        .messageBody(id)
                        .messageGroupId("group")
                        .messageDeduplicationId(id)
                        .build())
            .toList();
    return sqs.sendMessageBatch(batch -> batch.queueUrl(queue.url()).entries(entries));
  }
}
