package dev.tiller.sqs;

import static dev.tiller.sqs.TestQueue.createFifo;
import static dev.tiller.sqs.TestQueue.createQueue;
import static dev.tiller.sqs.TestQueue.createStandard;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.BatchResultErrorEntry;
import software.amazon.awssdk.services.sqs.model.ChangeMessageVisibilityBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.DeleteMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeValue;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchResponse;

/** Sequences of calls that {@link ElasticMqComparisonTest} makes on both servers. */
record Sequences(SqsClient sqs, Transcript transcript) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  static final Map<String, Consumer<Sequences>> BY_NAME =
      Map.ofEntries(
          Map.entry("queues", Sequences::manageQueues),
          Map.entry("queue attributes", Sequences::changeAttributes),
          Map.entry("tags", Sequences::changeTags),
          Map.entry("message attributes", Sequences::sendAttributes),
          Map.entry("invalid sends", Sequences::sendInvalidMessages),
          Map.entry("batches", Sequences::useBatches),
          Map.entry("visibility", Sequences::changeVisibility),
          Map.entry("delays", Sequences::delayMessages),
          Map.entry("FIFO", Sequences::useFifoQueue),
          Map.entry("dead letters", Sequences::redriveMessages),
          Map.entry("purge and deletion", Sequences::purgeAndDelete));

  private void manageQueues() {
    String prefix = UUID.randomUUID().toString();
    for (String suffix : List.of("-a", "-b", "-c")) {
      createQueue(sqs, prefix + suffix, Map.of("VisibilityTimeout", "40"));
    }
    transcript.recordValue(
        "list",
        () ->
            sqs.listQueues(request -> request.queueNamePrefix(prefix)).queueUrls().stream()
                .map(url -> url.substring(url.indexOf(prefix) + prefix.length()))
                .sorted()
                .toList());
    transcript.recordValue(
        "list nothing",
        () -> sqs.listQueues(request -> request.queueNamePrefix(prefix + "x")).queueUrls());
    transcript.recordValue(
        "create again",
        () ->
            createQueue(sqs, prefix + "-a", Map.of("VisibilityTimeout", "40"))
                .url()
                .equals(sqs.getQueueUrl(request -> request.queueName(prefix + "-a")).queueUrl()));
    transcript.recordOutcome(
        "create with another attribute",
        () -> createQueue(sqs, prefix + "-a", Map.of("VisibilityTimeout", "41")));
    transcript.recordOutcome("invalid name", () -> createQueue(sqs, "a b", Map.of()));
    transcript.recordOutcome(
        "FIFO without the suffix", () -> createQueue(sqs, prefix, Map.of("FifoQueue", "true")));
    transcript.recordOutcome(
        "URL of a missing queue", () -> sqs.getQueueUrl(request -> request.queueName(prefix)));
  }

  private void changeAttributes() {
    TestQueue queue = createStandard(sqs);
    List<String> names =
        List.of("VisibilityTimeout", "DelaySeconds", "ReceiveMessageWaitTimeSeconds", "FifoQueue");
    transcript.recordValue("defaults", () -> selectValues(queue.getAttributes(), names));
    queue.setAttributes(
        "VisibilityTimeout", "7", "DelaySeconds", "8", "ReceiveMessageWaitTimeSeconds", "9");
    transcript.recordValue("changed", () -> selectValues(queue.getAttributes(), names));
    transcript.recordValue(
        "selected",
        () ->
            sqs.getQueueAttributes(
                    request ->
                        request.queueUrl(queue.url()).attributeNamesWithStrings("DelaySeconds"))
                .attributesAsStrings());
    transcript.recordOutcome("unknown attribute", () -> queue.setAttributes("Colour", "red"));
    transcript.recordValue(
        "FIFO",
        () ->
            selectValues(
                createFifo(sqs, "ContentBasedDeduplication", "true").getAttributes(),
                List.of("FifoQueue", "ContentBasedDeduplication")));
  }

  private void changeTags() {
    String url =
        sqs.createQueue(
                request ->
                    request.queueName(UUID.randomUUID().toString()).tags(Map.of("team", "a")))
            .queueUrl();
    transcript.recordValue("initial", () -> sqs.listQueueTags(list -> list.queueUrl(url)).tags());
    sqs.tagQueue(request -> request.queueUrl(url).tags(Map.of("team", "b", "cost", "", "x", "y")));
    sqs.untagQueue(request -> request.queueUrl(url).tagKeys("x", "absent"));
    transcript.recordValue("changed", () -> sqs.listQueueTags(list -> list.queueUrl(url)).tags());
  }

  private void sendAttributes() {
    TestQueue queue = createStandard(sqs);
    Map<String, MessageAttributeValue> attributes =
        Map.of(
            "order.id", createAttribute("Number.int", "17"),
            "order.city", createAttribute("String", "Köln"),
            "Zone", createAttribute("String.code", "b"),
            "photo",
                MessageAttributeValue.builder()
                    .dataType("Binary")
                    .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1, 2}))
                    .build());
    Map<String, MessageSystemAttributeValue> trace =
        Map.of(
            "AWSTraceHeader",
            MessageSystemAttributeValue.builder().dataType("String").stringValue("Root=1").build());
    transcript.recordValue(
        "send",
        () ->
            queue
                .sendMessage(
                    "größe 📦\t\"\r\n",
                    send ->
                        send.messageAttributes(attributes)
                            .messageSystemAttributesWithStrings(trace))
                .md5OfMessageAttributes());
    for (String pattern : List.of("All", ".*", "photo", "absent")) {
      List<Message> messages =
          queue.receiveMessages(
              request -> request.messageAttributeNames(pattern).waitTimeSeconds(20));
      transcript.recordValue("receive " + pattern, () -> messages);
      queue.changeVisibility(messages.get(0).receiptHandle(), 0);
    }
    transcript.recordValue(
        "attribute prefix",
        () ->
            queue
                .receiveMessages(
                    request -> request.messageAttributeNames("order.*").waitTimeSeconds(20))
                .get(0)
                .messageAttributes()
                .size());
  }

  private void sendInvalidMessages() {
    TestQueue queue = createStandard(sqs);
    transcript.recordOutcome("empty body", () -> queue.sendMessage(""));
    transcript.recordOutcome("control character", () -> queue.sendMessage("a\0"));
    transcript.recordOutcome("above 1 MiB", () -> queue.sendMessage("x".repeat((1 << 20) + 1)));
    transcript.recordOutcome(
        "long delay", () -> queue.sendMessage("a", send -> send.delaySeconds(901)));
    transcript.recordOutcome(
        "deduplication ID", () -> queue.sendMessage("a", send -> send.messageDeduplicationId("d")));
    Map<String, MessageAttributeValue> many = new HashMap<>();
    IntStream.range(0, 11).forEach(index -> many.put("a" + index, createAttribute("String", "v")));
    Map<String, Map<String, MessageAttributeValue>> invalidAttributes = new HashMap<>();
    invalidAttributes.put("11 attributes", many);
    invalidAttributes.put("empty attribute", Map.of("a", createAttribute("String", "")));
    invalidAttributes.put("invalid number", Map.of("a", createAttribute("Number", "x")));
    invalidAttributes.forEach(
        (step, attributes) ->
            transcript.recordOutcome(
                step, () -> queue.sendMessage("a", send -> send.messageAttributes(attributes))));
    transcript.recordOutcome(
        "receive 11", () -> queue.receiveMessages(request -> request.maxNumberOfMessages(11)));
    transcript.recordOutcome(
        "wait 21 s", () -> queue.receiveMessages(request -> request.waitTimeSeconds(21)));
    transcript.recordValue("counts", queue::getCounts);
  }

  private void useBatches() {
    TestQueue queue = createStandard(sqs);
    transcript.recordOutcome("no entries", () -> sendBatch(queue, Stream.of()));
    transcript.recordOutcome(
        "11 entries",
        () -> sendBatch(queue, IntStream.range(0, 11).mapToObj(index -> "e" + index)));
    transcript.recordOutcome("repeated ID", () -> sendBatch(queue, Stream.of("a", "a")));
    SendMessageBatchResponse sent = sendBatch(queue, Stream.of("a", "invalid", "b"));
    transcript.recordValue(
        "stored",
        () ->
            sent.successful().stream()
                .map(entry -> entry.id() + " " + entry.md5OfMessageBody())
                .sorted()
                .toList());
    transcript.recordValue("refused entry", () -> formatFailures(sent.failed()));
    List<String> handles =
        List.of(queue.awaitMessage().receiptHandle(), queue.awaitMessage().receiptHandle());
    transcript.recordValue(
        "change visibility",
        () ->
            formatFailures(
                sqs.changeMessageVisibilityBatch(
                        request ->
                            request
                                .queueUrl(queue.url())
                                .entries(
                                    createVisibilityEntry("valid", handles.get(0)),
                                    createVisibilityEntry("malformed", "x")))
                    .failed()));
    transcript.recordValue(
        "delete",
        () ->
            formatFailures(
                sqs.deleteMessageBatch(
                        request ->
                            request
                                .queueUrl(queue.url())
                                .entries(
                                    createDeleteEntry("valid", handles.get(1)),
                                    createDeleteEntry("malformed", "x")))
                    .failed()));
    transcript.recordValue("counts", queue::getCounts);
  }

  private void changeVisibility() {
    TestQueue queue = createStandard(sqs, "VisibilityTimeout", "600");
    queue.sendMessage("a");
    transcript.recordValue(
        "first",
        () -> queue.receiveMessages(request -> request.visibilityTimeout(1).waitTimeSeconds(20)));
    Message second = queue.awaitMessage();
    transcript.recordValue("after the timeout", () -> second);
    transcript.recordValue("invisible", queue::pollMessages);
    transcript.recordValue("counts while invisible", queue::getCounts);
    queue.changeVisibility(second.receiptHandle(), 1);
    Message third = queue.awaitMessage();
    transcript.recordValue("after a shorter timeout", () -> third);
    queue.changeVisibility(third.receiptHandle(), 300);
    transcript.recordOutcome(
        "delete after a shorter timeout", () -> queue.deleteMessage(third.receiptHandle()));
    transcript.recordOutcome("repeated deletion", () -> queue.deleteMessage(third.receiptHandle()));
    transcript.recordOutcome(
        "change after deletion", () -> queue.changeVisibility(third.receiptHandle(), 5));
    transcript.recordOutcome("malformed handle", () -> queue.deleteMessage("x"));
    transcript.recordValue("counts", queue::getCounts);

    queue.sendMessage("b");
    String releasedHandle = queue.awaitMessage().receiptHandle();
    queue.changeVisibility(releasedHandle, 0);
    transcript.recordOutcome("late deletion", () -> queue.deleteMessage(releasedHandle));
  }

  private void delayMessages() {
    TestQueue queue =
        createStandard(sqs, "DelaySeconds", "600", "ReceiveMessageWaitTimeSeconds", "20");
    queue.sendMessage("queue's delay");
    queue.sendMessage("no delay", send -> send.delaySeconds(0));
    transcript.recordValue("first", () -> queue.consumeBodies(1));
    queue.sendMessage("short delay", send -> send.delaySeconds(1));
    transcript.recordValue("queue's wait time", queue::pollMessages);
    transcript.recordValue("counts", queue::getCounts);
  }

  private void useFifoQueue() {
    TestQueue queue = createFifo(sqs);
    transcript.recordOutcome(
        "no group", () -> queue.sendMessage("a", send -> send.messageDeduplicationId("d")));
    transcript.recordOutcome(
        "no deduplication ID", () -> queue.sendMessage("a", send -> send.messageGroupId("g")));
    transcript.recordOutcome(
        "delay",
        () ->
            queue.sendMessage(
                "a", send -> send.messageGroupId("g").messageDeduplicationId("d").delaySeconds(1)));
    String firstId = queue.sendMessage("first", "g", "1").messageId();
    transcript.recordValue(
        "repeat has the first ID",
        () -> queue.sendMessage("first", "g", "1").messageId().equals(firstId));
    queue.sendMessage("second", "g", "2");
    Message first = queue.awaitMessage();
    transcript.recordValue("first", () -> first);
    transcript.recordValue("group is blocked", queue::pollMessages);
    queue.sendMessage("other group", "h", "3");
    transcript.recordValue("other group", () -> queue.consumeBodies(1));
    queue.changeVisibility(first.receiptHandle(), 0);
    transcript.recordValue("in order", () -> queue.consumeBodies(2));
    queue.sendMessage("first", "g", "1");
    transcript.recordValue("repeat after deletion", queue::getCounts);

    TestQueue hashing = createFifo(sqs, "ContentBasedDeduplication", "true");
    Stream.of("a", "a", "b")
        .forEach(body -> hashing.sendMessage(body, send -> send.messageGroupId("g")));
    transcript.recordValue("counts by content", hashing::getCounts);
    transcript.recordValue("derived ID", hashing::awaitMessage);

    TestQueue grouped = createFifo(sqs);
    grouped.sendMessage("a", "g", "1");
    grouped.sendMessage("b", "g", "2");
    transcript.recordValue(
        "messages of one group in a receive", () -> grouped.pollMessages().size());
    grouped.sendMessage("c", "h", "1");
    transcript.recordValue(
        "same ID in another group", () -> grouped.getCounts().stream().reduce(0, Integer::sum));
  }

  private void redriveMessages() {
    TestQueue deadLetters = createStandard(sqs);
    TestQueue queue = createStandard(sqs, "RedrivePolicy", deadLetters.formatRedrivePolicy(2));
    transcript.recordValue(
        "sources",
        () ->
            sqs.listDeadLetterSourceQueues(request -> request.queueUrl(deadLetters.url()))
                .queueUrls()
                .equals(List.of(queue.url())));
    transcript.recordOutcome(
        "missing dead-letter queue",
        () ->
            createStandard(
                sqs,
                "RedrivePolicy",
                deadLetters.formatRedrivePolicy(2).replace(deadLetters.name(), "missing")));
    queue.sendMessage(
        "a", send -> send.messageAttributes(Map.of("k", createAttribute("String", "v"))));
    for (int attempt = 1; attempt <= 2; attempt++) {
      transcript.recordValue(
          "attempt " + attempt,
          () -> queue.receiveMessages(request -> request.visibilityTimeout(1).waitTimeSeconds(20)));
    }
    // ElasticMQ moves a message only during a receive.
    List<Message> surplus = new ArrayList<>();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              surplus.addAll(queue.pollMessages());
              return deadLetters.getCounts().get(0) == 1;
            });
    transcript.recordValue("further attempts", () -> surplus);
    Message deadLetter = deadLetters.awaitMessage();
    transcript.recordValue(
        "dead letter", () -> List.of(deadLetter.body(), deadLetter.messageAttributes()));
    deadLetters.changeVisibility(deadLetter.receiptHandle(), 0);
    sqs.startMessageMoveTask(request -> request.sourceArn(deadLetters.getArn()));
    transcript.recordValue("moved back", () -> queue.consumeBodies(1));
    transcript.recordValue("counts", deadLetters::getCounts);
    transcript.recordOutcome(
        "deletion of a dead-letter queue",
        () -> sqs.deleteQueue(request -> request.queueUrl(deadLetters.url())));
  }

  private void purgeAndDelete() {
    TestQueue queue = createStandard(sqs);
    sendBatch(queue, Stream.of("a", "b"));
    queue.sendMessage("delayed", send -> send.delaySeconds(600));
    queue.awaitMessage();
    transcript.recordValue("before", queue::getCounts);
    sqs.purgeQueue(request -> request.queueUrl(queue.url()));
    transcript.recordValue("purged", queue::getCounts);
    sqs.deleteQueue(request -> request.queueUrl(queue.url()));
    transcript.recordOutcome("send", () -> queue.sendMessage("a"));
    transcript.recordOutcome("send batch", () -> sendBatch(queue, Stream.of("a")));
    transcript.recordOutcome("receive", queue::pollMessages);
    transcript.recordOutcome("attributes", queue::getAttributes);
    transcript.recordOutcome(
        "delete again", () -> sqs.deleteQueue(request -> request.queueUrl(queue.url())));
    transcript.recordOutcome("name reuse", () -> createQueue(sqs, queue.name(), Map.of()));
  }

  /** Sends one message for each ID. That of the ID "invalid" has a control character. */
  private SendMessageBatchResponse sendBatch(TestQueue queue, Stream<String> ids) {
    List<SendMessageBatchRequestEntry> entries =
        ids.map(
                id ->
                    SendMessageBatchRequestEntry.builder()
                        .id(id)
                        .messageBody(id.equals("invalid") ? "\0" : id)
                        .build())
            .toList();
    return sqs.sendMessageBatch(request -> request.queueUrl(queue.url()).entries(entries));
  }

  private static List<String> formatFailures(List<BatchResultErrorEntry> failures) {
    return failures.stream()
        .map(failure -> failure.id() + " " + failure.code() + " " + failure.senderFault())
        .toList();
  }

  private static List<String> selectValues(Map<String, String> attributes, List<String> names) {
    return names.stream().map(attributes::get).toList();
  }

  private static MessageAttributeValue createAttribute(String dataType, String value) {
    return MessageAttributeValue.builder().dataType(dataType).stringValue(value).build();
  }

  private static ChangeMessageVisibilityBatchRequestEntry createVisibilityEntry(
      String id, String handle) {
    return ChangeMessageVisibilityBatchRequestEntry.builder()
        .id(id)
        .receiptHandle(handle)
        .visibilityTimeout(0)
        .build();
  }

  private static DeleteMessageBatchRequestEntry createDeleteEntry(String id, String handle) {
    return DeleteMessageBatchRequestEntry.builder().id(id).receiptHandle(handle).build();
  }
}
