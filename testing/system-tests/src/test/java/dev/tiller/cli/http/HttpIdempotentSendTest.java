package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import dev.tiller.cli.http.HttpCaller.Reply;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class HttpIdempotentSendTest extends HttpFixture {
  private static final String MESSAGE = "{'key':'k','body':'order','idempotency_key':'order-1'}";
  private static final String RETRY_AGE_HEADER = "Tiller-Retry-Age-Ms";

  @Test
  void concurrentRepeatsThroughAllBrokersStoreOneMessage() {
    List<JsonNode> receipts =
        IntStream.range(0, 12)
            .mapToObj(
                index ->
                    HttpCaller.forBroker(cluster.getBroker(index % cluster.getBrokers().size()))
                        .sendRequest("POST", queuePath + "/messages", MESSAGE))
            .toList()
            .stream()
            .map(reply -> reply.await().expectSuccess())
            .toList();

    JsonNode delivery = receiveMessage();
    assertThat(receipts).filteredOn(receipt -> !receipt.get("duplicate").asBoolean()).hasSize(1);
    assertThat(receipts)
        .map(receipt -> receipt.get("message_id"))
        .containsOnly(delivery.get("message_id"));
    postMessage(MESSAGE.replace("'order'", "'other'")).expectProblem(409, "CONFLICT");
    assertThat(readQueueField("stored_total")).isOne();
  }

  @Test
  void repeatWithItsCreationTimeIsRefusedAfterTheWindow() {
    http.sendGuarded("PUT", queuePath, "{'idempotency_window_ms':1000}").expectSuccess();
    String message = MESSAGE.replace("}", ",'created_at_ms':" + System.currentTimeMillis() + "}");
    postMessage(message).expectSuccess();

    await().atMost(Duration.ofMinutes(1)).until(() -> postMessage(message).status() != 200);

    postMessage(message).expectProblem(409, "IDEMPOTENCY_KEY_EXPIRED");
    assertThat(readQueueField("idempotency_window_ms")).isEqualTo(1000);
    assertThat(readQueueField("stored_total")).isOne();
  }

  @Test
  void invalidSendsAreRefused() {
    for (String fields :
        List.of(
            "'key':'k'",
            "'idempotency_key':''",
            "'idempotency_key':'" + "a".repeat(257) + "'",
            "'idempotency_key':'a','created_at_ms':-1",
            "'idempotency_key':'a','created_at_ms':9000000000000",
            "'idempotency_key':'a','queue':'other'",
            "'idempotency_key':'a','created_at':1")) {
      postMessage("{'body':'order'," + fields + "}").expectProblem(400, "INVALID_REQUEST");
    }
    http.post(queuePath + "-absent/messages", MESSAGE).expectProblem(404, "QUEUE_NOT_FOUND");
    http.sendGuarded("PUT", queuePath, "{'idempotency_window_ms':999}")
        .expectProblem(400, "INVALID_REQUEST");
    assertThat(readQueueField("stored_total")).isZero();
  }

  @Test
  void sendFollowsAQueueThatWasCreatedAgain() {
    postMessage(MESSAGE).expectSuccess();
    HttpCaller.forBroker(cluster.getBroker(1)).sendGuarded("DELETE", queuePath, "").expectSuccess();
    HttpCaller.forBroker(cluster.getBroker(1)).sendGuarded("PUT", queuePath, "").expectSuccess();

    assertThat(postMessage(MESSAGE).expectSuccess().get("duplicate").asBoolean()).isFalse();
    assertThat(readQueueField("stored_total")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryDoesNotFollowADestinationThatWasCreatedAgain(boolean isTopic) {
    String path = isTopic ? queuePath.replace("/queues/", "/topics/") : queuePath;
    http.sendGuarded("PUT", path, "").expectSuccess();
    HttpCaller retrier = http.withHeader(RETRY_AGE_HEADER, "3600000");
    retrier.post(path + "/messages", MESSAGE).expectSuccess();
    http.sendGuarded("DELETE", path, "").expectSuccess();
    http.sendGuarded("PUT", path, "").expectSuccess();

    retrier.post(path + "/messages", MESSAGE).expectProblem(404, "QUEUE_NOT_FOUND");

    http.withHeader(RETRY_AGE_HEADER, "-1")
        .post(path + "/messages", MESSAGE)
        .expectProblem(400, "INVALID_REQUEST");
    JsonNode receipt = http.post(path + "/messages", MESSAGE).expectSuccess();
    assertThat(receipt.get("duplicate").asBoolean()).isFalse();
    // An attempt that began after the deletion may be retried.
    HttpCaller laterRetrier = http.withHeader(RETRY_AGE_HEADER, "0");
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> laterRetrier.post(path + "/messages", MESSAGE).status() == 200);
  }

  @Test
  @ExpectedToFail(
      value = "A copy of a first attempt equals a new send to the new queue",
      withExceptions = AssertionFailedError.class)
  void lateCopyOfAFirstAttemptIsNotStoredInAQueueThatWasCreatedAgain() {
    String message = MESSAGE.replace("}", ",'created_at_ms':" + System.currentTimeMillis() + "}");
    postMessage(message).expectSuccess();
    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
    http.sendGuarded("PUT", queuePath, "").expectSuccess();

    postMessage(message);

    assertThat(readQueueField("stored_total")).isEqualTo(0);
  }

  @Test
  @ExpectedToFail(
      value = "An SDK's retry has a new date, and not the time of its first attempt",
      withExceptions = AssertionFailedError.class)
  void sqsRetryIsNotStoredInAQueueThatWasCreatedAgain() {
    int firstStatus = postSqsAttempt(1).status();
    Preconditions.checkState(firstStatus == 200, "the first status is %s", firstStatus);
    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
    http.sendGuarded("PUT", queuePath, "").expectSuccess();

    postSqsAttempt(2);

    assertThat(readQueueField("stored_total")).isEqualTo(0);
  }

  private Reply postSqsAttempt(int attempt) {
    String queueName = queuePath.substring(queuePath.lastIndexOf('/') + 1);
    DateTimeFormatter dateFormat = DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX");
    return http.withHeader("X-Amz-Target", "AmazonSQS.SendMessage")
        .withHeader("Content-Type", "application/x-amz-json-1.0")
        .withHeader("X-Amz-Date", dateFormat.format(Instant.now().atOffset(ZoneOffset.UTC)))
        .withHeader("amz-sdk-invocation-id", "5b0c7a52-3f1e-4d6a-9c58-2e7f1b4d8a90")
        .withHeader("amz-sdk-request", "attempt=" + attempt + "; max=3")
        .post("/", "{'QueueUrl':'" + queueName + "','MessageBody':'order'}");
  }

  private Reply postMessage(String body) {
    return http.post(queuePath + "/messages", body);
  }
}
