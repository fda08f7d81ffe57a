package dev.tiller.sqs;

import static dev.tiller.sqs.RawCaller.callAction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.ListQueuesResponse;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.ReceiptHandleIsInvalidException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageResponse;

/** What Tiller promises beyond SQS, and what ElasticMQ cannot serve as a reference for. */
class MessagingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build();

  @AutoClose
  private final TillerClient client = TestBrokers.getSharedCluster().createClientBuilder().build();

  @Test
  void nativeCommitTakesTheReceiptHandle() {
    TestQueue input = TestQueue.createFifo(sqs);
    TestQueue output = TestQueue.createStandard(sqs);
    input.sendMessage("pick up", "container-17", "1");

    RawCaller.Reply reply =
        RawCaller.post(
            "%s/v1/leases/%s/commit"
                .formatted(TestBrokers.getSharedEndpoint(), input.awaitMessage().receiptHandle()),
            "{'state': 'booked', 'outputs': [{'queue': '%s', 'body': 'invoice'}]}"
                .formatted(output.name()));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(input.getCounts()).containsExactly(0, 0, 0);
    assertThat(output.consumeBodies(1)).containsExactly("invoice");
    assertThat(client.getLowLevelClient().readState(input.name(), "container-17").join())
        .contains("booked".getBytes(UTF_8));
  }

  @Test
  void deletionAfterTheVisibilityTimeoutOrInAnotherQueueIsRefused() {
    TestQueue queue = TestQueue.createStandard(sqs);
    queue.sendMessage("a");
    String expiredHandle =
        queue
            .receiveMessages(get -> get.visibilityTimeout(0).waitTimeSeconds(20))
            .get(0)
            .receiptHandle();
    String liveHandle = queue.awaitMessage().receiptHandle();

    assertThatThrownBy(() -> queue.deleteMessage(expiredHandle))
        .isInstanceOf(ReceiptHandleIsInvalidException.class);
    assertThatThrownBy(() -> TestQueue.createStandard(sqs).deleteMessage(liveHandle))
        .isInstanceOf(ReceiptHandleIsInvalidException.class);
    assertThat(queue.getCounts()).containsExactly(0, 1, 0);
  }

  @Test
  void repeatedInvocationIsStoredOnceAndOneWithOtherContentIsAnotherSend() {
    TestQueue queue = TestQueue.createStandard(sqs);
    String template =
        "{'QueueUrl': '%s', 'Entries': [{'Id': '1', 'MessageBody': 'a'}, {'Id': '2', 'MessageBody': '%s'}]}";
    String[] header = {"amz-sdk-invocation-id", UUID.randomUUID().toString()};

    RawCaller.Reply first =
        callAction("SendMessageBatch", template.formatted(queue.url(), "a"), header);
    assertThat(callAction("SendMessageBatch", template.formatted(queue.url(), "a"), header))
        .isEqualTo(first);
    callAction("SendMessageBatch", template.formatted(queue.url(), "b"), header);

    assertThat(queue.getCounts()).containsExactly(4, 0, 0);
    assertThat(queue.consumeBodies(4)).containsExactlyInAnyOrder("a", "a", "a", "b");
  }

  @Test
  void deduplicationIdAppliesWithinItsGroupWhateverTheContent() {
    TestQueue queue = TestQueue.createFifo(sqs);
    SendMessageResponse first = queue.sendMessage("a", "g", "1");

    assertThat(queue.sendMessage("other content", "g", "1").messageId())
        .isEqualTo(first.messageId());
    assertThat(Long.parseLong(queue.sendMessage("b", "g", "2").sequenceNumber()))
        .isGreaterThan(Long.parseLong(first.sequenceNumber()));
    queue.sendMessage("other group", "h", "1");
    assertThat(queue.getCounts()).containsExactly(3, 0, 0);
  }

  @Test
  void delayedFifoBatchKeepsItsOrderAndStoresARepeatedIdOnce() {
    TestQueue queue =
        TestQueue.createFifo(sqs, "DelaySeconds", "1", "ContentBasedDeduplication", "true");
    List<SendMessageBatchRequestEntry> entries =
        IntStream.range(0, 10)
            .mapToObj(
                index ->
                    SendMessageBatchRequestEntry.builder()
                        .id("e" + index)
                        .messageBody(Integer.toString(index % 9))
                        .messageGroupId("g")
                        .build())
            .toList();

    assertThat(
            sqs.sendMessageBatch(batch -> batch.queueUrl(queue.url()).entries(entries))
                .successful())
        .hasSize(10);

    assertThat(String.join("", queue.consumeBodies(9))).isEqualTo("012345678");
    assertThat(queue.getCounts()).containsExactly(0, 0, 0);
  }

  @Test
  void attemptsAreUnlimitedWithoutARedrivePolicy() {
    TestQueue queue = TestQueue.createStandard(sqs);
    queue.sendMessage("a");
    for (int attempt = 1; attempt <= 12; attempt++) {
      queue.changeVisibility(queue.awaitMessage().receiptHandle(), 0);
    }

    assertThat(queue.awaitMessage().attributesAsStrings())
        .containsEntry("ApproximateReceiveCount", "13");
  }

  @Test
  void lastAttemptsAfterATimeoutAreReceivedTogether() {
    TestQueue deadLetters = TestQueue.createStandard(sqs);
    TestQueue queue =
        TestQueue.createStandard(sqs, "RedrivePolicy", deadLetters.formatRedrivePolicy(2));
    IntStream.range(0, 5).forEach(index -> queue.sendMessage("m" + index));
    List<Message> firstAttempts = new ArrayList<>();
    while (firstAttempts.size() < 5) {
      firstAttempts.add(queue.awaitMessage());
    }
    firstAttempts.forEach(message -> queue.changeVisibility(message.receiptHandle(), 1));
    await().atMost(TIMEOUT).until(queue::getCounts, List.of(5, 0, 0)::equals);

    for (int index = 0; index < 5; index++) {
      queue.awaitMessage();
    }
    assertThat(queue.getCounts()).containsExactly(0, 5, 0);
  }

  @Test
  void nativeQueueKeepsItsIsolatedAttemptsWithARedrivePolicy() {
    String name = UUID.randomUUID().toString();
    client.getAdminClient().createQueue(name, QueueOptions.DEFAULT).join();
    TestQueue queue =
        new TestQueue(sqs, name, sqs.getQueueUrl(get -> get.queueName(name)).queueUrl());
    queue.setAttributes("RedrivePolicy", TestQueue.createStandard(sqs).formatRedrivePolicy(2));
    queue.sendMessage("crashes its worker");
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT);

    client
        .getLowLevelClient()
        .receive(name, options.withLeaseDuration(Duration.ofMillis(500)))
        .join();

    assertThat(client.getLowLevelClient().receive(name, options).join().get(0).isolated()).isTrue();
  }

  @Test
  void nativeAndSqsProgramsReadEachOthersMessages() {
    TestQueue queue = TestQueue.createStandard(sqs);
    MessageAttributeValue city =
        MessageAttributeValue.builder().dataType("String").stringValue("Ulm").build();
    queue.sendMessage(
        "a", send -> send.messageGroupId("k").messageAttributes(Map.of("city", city)));
    Delivery delivery =
        client
            .getLowLevelClient()
            .receive(queue.name(), ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT))
            .join()
            .get(0);
    assertThat(delivery.key()).isEqualTo("k");
    assertThat(delivery.headers()).isEqualTo(Map.of("city", "Ulm"));

    client
        .sendIdempotent(
            dev.tiller.client.Message.of(queue.name(), null, new byte[] {-1})
                .withHeaders(Map.of("city", "Köln", "AWS.DataType.city", "Binary")),
            "1")
        .join();
    Message message = queue.awaitMessage();
    assertThat(message.body()).isEqualTo("/w==");
    assertThat(message.messageAttributes().get("city").stringValue()).isEqualTo("Köln");
    assertThat(message.messageAttributes().get("tiller-body-encoding").stringValue())
        .isEqualTo("base64");
  }

  @Test
  void retentionPeriodIsStored() {
    TestQueue queue = TestQueue.createStandard(sqs, "MessageRetentionPeriod", "120");

    assertThat(queue.getAttributes()).containsEntry("MessageRetentionPeriod", "120");
  }

  @Test
  void largestMessageIsDelivered() {
    TestQueue queue = TestQueue.createStandard(sqs);
    String body = "é".repeat(1 << 19);
    queue.sendMessage(body);

    assertThat(queue.consumeBodies(1).get(0).equals(body)).isTrue();
  }

  @Test
  void queuesAreListedInPages() {
    String prefix = UUID.randomUUID().toString();
    List<String> urls =
        IntStream.range(0, 4)
            .mapToObj(index -> TestQueue.createQueue(sqs, prefix + index, Map.of()).url())
            .toList();

    assertThat(sqs.listQueuesPaginator(list -> list.queueNamePrefix(prefix).maxResults(2)))
        .map(ListQueuesResponse::queueUrls)
        .containsExactly(urls.subList(0, 2), urls.subList(2, 4));
    assertThat(sqs.listQueues(list -> list.queueNamePrefix("_")).queueUrls()).isEmpty();
  }
}
