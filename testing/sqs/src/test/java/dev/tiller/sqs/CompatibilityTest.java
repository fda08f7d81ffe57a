package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.APPROXIMATE_RECEIVE_COUNT;
import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.SENT_TIMESTAMP;
import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.SEQUENCE_NUMBER;

import dev.tiller.protocol.Limits;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.QueueNameExistsException;

/** The requests of other SDKs, and the system attributes as SQS's API model defines them. */
class CompatibilityTest {
  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build();

  @Test
  void requestMayBePostedToTheQueuesUrl() {
    TestQueue queue = TestQueue.createStandard(sqs);

    assertThat(RawCaller.callActionAt(queue.url(), "SendMessage", formatSend(queue)).status())
        .isEqualTo(200);
    assertThat(queue.getCounts()).containsExactly(1, 0, 0);
  }

  @Test
  void retryWithTheInvocationHeaderOfThePhpSdkIsStoredOnce() {
    assertThat(countCopiesAfterRetry("aws-sdk-invocation-id", UUID.randomUUID().toString()))
        .isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing tells such a retry from a second, equal send",
      withExceptions = AssertionError.class)
  void retryWithoutAnInvocationIdIsStoredOnce() {
    assertThat(countCopiesAfterRetry()).isEqualTo(1);
  }

  @Test
  void existingQueueIsCreatedAgainOnlyWithTheAttributesThatItReports() {
    TestQueue queue = TestQueue.createStandard(sqs);
    String name = queue.url().substring(queue.url().lastIndexOf('/') + 1);
    Map<String, String> reported =
        sqs.getQueueAttributes(
                read ->
                    read.queueUrl(queue.url())
                        .attributeNamesWithStrings("MessageRetentionPeriod", "VisibilityTimeout"))
            .attributesAsStrings();
    Map<String, String> changed = new HashMap<>(reported);
    changed.put("DelaySeconds", "1");

    assertThat(
            sqs.createQueue(creation -> creation.queueName(name).attributesWithStrings(reported))
                .queueUrl())
        .isEqualTo(queue.url());
    assertThatThrownBy(
            () ->
                sqs.createQueue(
                    creation -> creation.queueName(name).attributesWithStrings(changed)))
        .isInstanceOf(QueueNameExistsException.class);
  }

  @Test
  void receiveCountContinuesInTheDeadLetterQueue() {
    TestQueue deadLetters = TestQueue.createStandard(sqs);
    TestQueue queue =
        TestQueue.createStandard(sqs, "RedrivePolicy", deadLetters.formatRedrivePolicy(1));
    queue.sendMessage("a");
    queue.changeVisibility(queue.awaitMessage().receiptHandle(), 0);

    assertThat(deadLetters.awaitMessage().attributes())
        .containsEntry(APPROXIMATE_RECEIVE_COUNT, "2");
  }

  @Test
  void sentTimestampPrecedesTheDelay() {
    TestQueue queue = TestQueue.createStandard(sqs);
    long startTimeMs = System.currentTimeMillis();
    queue.sendMessage("a", request -> request.delaySeconds(3));
    long endTimeMs = System.currentTimeMillis();

    assertThat(getSentTimeMs(queue.awaitMessage())).isBetween(startTimeMs, endTimeMs);
  }

  @Test
  void delayedMessageMayHaveAttributesOfTheMaximumSize() {
    TestQueue queue = TestQueue.createStandard(sqs);
    MessageAttributeValue value =
        MessageAttributeValue.builder()
            .dataType("String")
            .stringValue("x".repeat(Limits.MAX_HEADER_BYTES - 1))
            .build();

    queue.sendMessage(
        "a", request -> request.delaySeconds(1).messageAttributes(Map.of("n", value)));

    assertThat(queue.awaitMessage().body()).isEqualTo("a");
  }

  @Test
  void standardDeadLetterKeepsItsSentTimestampUntilItIsMoved() {
    TestQueue deadLetters = TestQueue.createStandard(sqs);
    TestQueue queue =
        TestQueue.createStandard(sqs, "RedrivePolicy", deadLetters.formatRedrivePolicy(1));
    queue.sendMessage("a");
    Message original = queue.awaitMessage();
    queue.changeVisibility(original.receiptHandle(), 0);
    Message deadLetter = deadLetters.awaitMessage();
    deadLetters.changeVisibility(deadLetter.receiptHandle(), 0);
    await().atMost(Duration.ofMinutes(1)).until(() -> deadLetters.getCounts().get(0) == 1);
    long moveTimeMs = System.currentTimeMillis();

    sqs.startMessageMoveTask(start -> start.sourceArn(deadLetters.getArn()));

    assertThat(getSentTimeMs(deadLetter)).isEqualTo(getSentTimeMs(original));
    assertThat(getSentTimeMs(queue.awaitMessage())).isGreaterThanOrEqualTo(moveTimeMs);
  }

  @Test
  void sequenceNumberRisesWithinAGroupAfterAMove() {
    TestQueue deadLetters = TestQueue.createFifo(sqs);
    TestQueue queue =
        TestQueue.createFifo(sqs, "RedrivePolicy", deadLetters.formatRedrivePolicy(1));
    queue.sendMessage("moved", "group", "1");
    queue.sendMessage("second", "group", "2");
    queue.changeVisibility(queue.awaitMessage().receiptHandle(), 0);
    Message second = queue.awaitMessage();
    queue.deleteMessage(second.receiptHandle());
    sqs.startMessageMoveTask(start -> start.sourceArn(deadLetters.getArn()));

    Message moved = queue.awaitMessage();
    queue.deleteMessage(moved.receiptHandle());
    queue.sendMessage("third", "group", "3");

    assertThat(moved.body()).isEqualTo("moved");
    assertThat(moved.messageAttributes()).isEmpty();
    assertThat(getSequenceNumber(moved))
        .isStrictlyBetween(getSequenceNumber(second), getSequenceNumber(queue.awaitMessage()));
  }

  @ExpectedToFail(
      value = "A delayed send has its number before the move; see the README's known issues",
      withExceptions = AssertionError.class)
  @Test
  void sequenceNumberRisesFromAMovedMessageToADelayedOne() {
    TestQueue deadLetters = TestQueue.createFifo(sqs);
    TestQueue queue =
        TestQueue.createFifo(sqs, "RedrivePolicy", deadLetters.formatRedrivePolicy(1));
    queue.sendMessage("moved", "group", "1");
    queue.sendMessage("second", "group", "2");
    queue.changeVisibility(queue.awaitMessage().receiptHandle(), 0);
    queue.deleteMessage(queue.awaitMessage().receiptHandle());
    queue.setAttributes("DelaySeconds", "4");
    queue.sendMessage("delayed", "group", "3");
    sqs.startMessageMoveTask(start -> start.sourceArn(deadLetters.getArn()));

    Message moved = queue.awaitMessage();
    queue.deleteMessage(moved.receiptHandle());

    assertThat(moved.body()).isEqualTo("moved");
    assertThat(getSequenceNumber(queue.awaitMessage())).isGreaterThan(getSequenceNumber(moved));
  }

  private int countCopiesAfterRetry(String... headers) {
    TestQueue queue = TestQueue.createStandard(sqs);
    RawCaller.callAction("SendMessage", formatSend(queue), headers);
    RawCaller.callAction("SendMessage", formatSend(queue), headers);
    return queue.getCounts().get(0);
  }

  private static String formatSend(TestQueue queue) {
    return "{'QueueUrl': '%s', 'MessageBody': 'a'}".formatted(queue.url());
  }

  private static long getSentTimeMs(Message message) {
    return Long.parseLong(message.attributes().get(SENT_TIMESTAMP));
  }

  private static BigInteger getSequenceNumber(Message message) {
    return new BigInteger(message.attributes().get(SEQUENCE_NUMBER));
  }
}
