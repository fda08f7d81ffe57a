package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName;
import software.amazon.awssdk.services.sqs.model.QueueAttributeName;
import software.amazon.awssdk.services.sqs.model.ReceiveMessageRequest;
import software.amazon.awssdk.services.sqs.model.SendMessageRequest;
import software.amazon.awssdk.services.sqs.model.SendMessageResponse;

/** A queue with a random name, and short forms of the SDK's calls on it. */
record TestQueue(SqsClient sqs, String name, String url) {
  /** Creates a standard queue. {@code attributes} alternates names and values. */
  static TestQueue createStandard(SqsClient sqs, String... attributes) {
    return createQueue(sqs, UUID.randomUUID().toString(), toMap(attributes));
  }

  static TestQueue createFifo(SqsClient sqs, String... attributes) {
    Map<String, String> values = toMap(attributes);
    values.put("FifoQueue", "true");
    return createQueue(sqs, UUID.randomUUID() + ".fifo", values);
  }

  static TestQueue createQueue(SqsClient sqs, String name, Map<String, String> attributes) {
    return new TestQueue(
        sqs,
        name,
        sqs.createQueue(request -> request.queueName(name).attributesWithStrings(attributes))
            .queueUrl());
  }

  static Map<String, String> toMap(String... namesAndValues) {
    Map<String, String> map = new HashMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      map.put(namesAndValues[index], namesAndValues[index + 1]);
    }
    return map;
  }

  Map<String, String> getAttributes() {
    return sqs.getQueueAttributes(
            request -> request.queueUrl(url).attributeNames(QueueAttributeName.ALL))
        .attributesAsStrings();
  }

  void setAttributes(String... attributes) {
    sqs.setQueueAttributes(
        request -> request.queueUrl(url).attributesWithStrings(toMap(attributes)));
  }

  String getArn() {
    return getAttributes().get("QueueArn");
  }

  /** Returns the numbers of visible, received and delayed messages. */
  List<Integer> getCounts() {
    Map<String, String> attributes = getAttributes();
    return List.of("", "NotVisible", "Delayed").stream()
        .map(suffix -> Integer.valueOf(attributes.get("ApproximateNumberOfMessages" + suffix)))
        .toList();
  }

  /** Returns the policy that makes this queue a dead-letter queue. */
  String formatRedrivePolicy(int maxReceiveCount) {
    return "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":\"%d\"}"
        .formatted(getArn(), maxReceiveCount);
  }

  SendMessageResponse sendMessage(String body) {
    return sendMessage(body, request -> {});
  }

  SendMessageResponse sendMessage(String body, String groupId, String deduplicationId) {
    return sendMessage(
        body, request -> request.messageGroupId(groupId).messageDeduplicationId(deduplicationId));
  }

  SendMessageResponse sendMessage(String body, Consumer<SendMessageRequest.Builder> customizer) {
    return sqs.sendMessage(request -> customizer.accept(request.queueUrl(url).messageBody(body)));
  }

  /** Receives with all attributes, and by default without waiting. */
  List<Message> receiveMessages(Consumer<ReceiveMessageRequest.Builder> customizer) {
    return sqs.receiveMessage(
            request ->
                customizer.accept(
                    request
                        .queueUrl(url)
                        .messageAttributeNames("All")
                        .messageSystemAttributeNames(MessageSystemAttributeName.ALL)))
        .messages();
  }

  List<Message> pollMessages() {
    return receiveMessages(request -> request.maxNumberOfMessages(10));
  }

  Message awaitMessage() {
    List<Message> messages = receiveMessages(request -> request.waitTimeSeconds(20));
    assertThat(messages).hasSize(1);
    return messages.get(0);
  }

  /** Receives and deletes {@code count} messages one by one, and returns their bodies. */
  List<String> consumeBodies(int count) {
    List<String> bodies = new ArrayList<>();
    while (bodies.size() < count) {
      Message message = awaitMessage();
      bodies.add(message.body());
      deleteMessage(message.receiptHandle());
    }
    return bodies;
  }

  void deleteMessage(String receiptHandle) {
    sqs.deleteMessage(request -> request.queueUrl(url).receiptHandle(receiptHandle));
  }

  void changeVisibility(String receiptHandle, int timeoutS) {
    sqs.changeMessageVisibility(
        request -> request.queueUrl(url).receiptHandle(receiptHandle).visibilityTimeout(timeoutS));
  }
}
