package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.sqs.SqsClient;

/** A proxy's copy of a request, with its date and invocation ID, undoes no later request. */
class LateRequestTest {
  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build();

  private final TestQueue queue = TestQueue.createStandard(sqs, "VisibilityTimeout", "600");
  private boolean hasInvocationIds = true;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyOfAPurgeKeepsALaterMessage(boolean hasInvocationIds) {
    this.hasInvocationIds = hasInvocationIds;
    IntSupplier purge = createRequest("PurgeQueue", "", Instant.now());
    assertThat(purge.getAsInt()).isEqualTo(200);
    queue.sendMessage("later");

    int status = purge.getAsInt();

    assertThat(queue.getCounts()).containsExactly(1, 0, 0);
    assertThat(status).isNotEqualTo(200);
    sqs.purgeQueue(request -> request.queueUrl(queue.url()));
    assertThat(queue.getCounts()).containsExactly(0, 0, 0);
  }

  @Test
  void copyOfAnAttributeChangeKeepsALaterOneOfItsSecond() {
    Instant date = Instant.now();
    String fields = ", 'Attributes': {'MessageRetentionPeriod': '%d'}";
    IntSupplier first = createRequest("SetQueueAttributes", fields.formatted(60), date);
    assertThat(first.getAsInt()).isEqualTo(200);
    assertThat(createRequest("SetQueueAttributes", fields.formatted(86_400), date).getAsInt())
        .isEqualTo(200);

    assertThat(first.getAsInt()).isEqualTo(503);
  }

  @Test
  void copyOfAStartWithoutAnInvocationIdIsNoSecondMoveTask() {
    String arn = queue.getArn();
    String body = "{'SourceArn': '%s'}".formatted(arn);
    String[] header = {"X-Amz-Date", RawCaller.formatDate(Instant.now())};
    assertThat(RawCaller.callAction("StartMessageMoveTask", body, header).status()).isEqualTo(200);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> sqs.listMessageMoveTasks(list -> list.sourceArn(arn)).results().get(0).status(),
            "COMPLETED"::equals);

    assertThat(RawCaller.callAction("StartMessageMoveTask", body, header).status())
        .isNotEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateVisibilityChangeKeepsALaterExtension(boolean hasInvocationIds) {
    this.hasInvocationIds = hasInvocationIds;
    queue.sendMessage("a");
    String handle = queue.awaitMessage().receiptHandle();
    String fields = ", 'ReceiptHandle': '%s', 'VisibilityTimeout': ".formatted(handle);
    Instant date = Instant.now();
    IntSupplier shortening = createRequest("ChangeMessageVisibility", fields + 300, date);
    assertThat(shortening.getAsInt()).isEqualTo(200);
    assertThat(createRequest("ChangeMessageVisibility", fields + 900, date).getAsInt())
        .isEqualTo(200);

    assertThat(shortening.getAsInt()).isEqualTo(503);
    assertThat(
            createRequest("ChangeMessageVisibility", fields + 0, date.minusSeconds(1)).getAsInt())
        .isEqualTo(503);
    queue.deleteMessage(handle);
  }

  @Test
  void copyOfASendIsNotStoredInALaterQueueOfTheName() {
    IntSupplier send =
        createRequest("SendMessage", ", 'MessageBody': 'a'", Instant.now().minusSeconds(2));
    assertThat(send.getAsInt()).isEqualTo(200);
    sqs.deleteQueue(request -> request.queueUrl(queue.url()));
    try (TillerClient client = TestBrokers.getSharedCluster().createClientBuilder().build()) {
      client.getAdminClient().createQueue(queue.name(), QueueOptions.DEFAULT).join();
    }
    queue.sendMessage("later");

    assertThat(send.getAsInt()).isEqualTo(503);
    assertThat(queue.getCounts()).containsExactly(1, 0, 0);
  }

  /** Each call of the result sends a copy, and returns its status. */
  private IntSupplier createRequest(String action, String fields, Instant date) {
    String body = "{'QueueUrl': '%s'%s}".formatted(queue.url(), fields);
    String[] headers = {
      "X-Amz-Date",
      RawCaller.formatDate(date),
      hasInvocationIds ? "amz-sdk-invocation-id" : "unused-header",
      UUID.randomUUID().toString()
    };
    return () -> RawCaller.callAction(action, body, headers).status();
  }
}
