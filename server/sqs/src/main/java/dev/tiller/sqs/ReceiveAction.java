package dev.tiller.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.Delivery;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.TimerSupport;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.gateway.json.Utf8;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.SqsHeaders;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One {@code ReceiveMessage}. It returns one message per group, because a consumer may delete its
 * messages in any order, and a key's commits must be in order.
 */
final class ReceiveAction {
  private static final String SOURCE_HEADER = "tiller-source-queue";

  /** With them, a dead letter could exceed the number of attributes that a send may have. */
  private static final String ATTEMPTS_HEADER = "tiller-attempts";

  private static final Set<String> DEAD_LETTER_HEADERS =
      Set.of(SOURCE_HEADER, ATTEMPTS_HEADER, "tiller-error");

  private static final Set<String> SYSTEM_NAMES =
      Set.of(
          "All",
          "SentTimestamp",
          "ApproximateReceiveCount",
          "MessageGroupId",
          "MessageDeduplicationId",
          "SequenceNumber",
          "AWSTraceHeader",
          "DeadLetterQueueSourceArn");

  private final SqsRequest request;
  private final String queue;
  private final Set<String> systemNames = new HashSet<>();
  private final List<String> attributePatterns;

  private ReceiveAction(SqsRequest request) {
    this.request = request;
    queue = request.getQueue();
    systemNames.addAll(request.parameters().getTexts("AttributeNames"));
    systemNames.addAll(request.parameters().getTexts("MessageSystemAttributeNames"));
    for (String name : systemNames) {
      if (!SYSTEM_NAMES.contains(name)) {
        throw SqsError.INVALID_ATTRIBUTE_NAME.createException(
            "Tiller's messages do not have the system attribute %s", name);
      }
    }
    attributePatterns = request.parameters().getTexts("MessageAttributeNames");
  }

  static CompletableFuture<?> receiveMessages(SqsRequest request) {
    Parameters parameters =
        request
            .parameters()
            .allowOnly(
                "QueueUrl",
                "MaxNumberOfMessages",
                "WaitTimeSeconds",
                "VisibilityTimeout",
                "AttributeNames",
                "MessageSystemAttributeNames",
                "MessageAttributeNames",
                // Libraries send it with every FIFO receive, so refusing it would exclude them.
                "ReceiveRequestAttemptId");
    Integer maxCount = parameters.findInteger("MaxNumberOfMessages", 1, Batches.MAX_ENTRY_COUNT);
    Integer waitS = parameters.findInteger("WaitTimeSeconds", 0, Limits.MAX_SQS_WAIT_S);
    Integer timeoutS =
        parameters.findInteger("VisibilityTimeout", 0, QueueAttributes.MAX_VISIBILITY_TIMEOUT_S);
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withMaxMessages(requireNonNullElse(maxCount, 1))
            .withLeaseDuration(
                Duration.ofMillis(timeoutS == null ? 0 : QueueAttributes.toLeaseMs(timeoutS)));
    ReceiveAction action = new ReceiveAction(request);
    return waitS != null
        ? action.startReceive(options, waitS)
        : request
            .getCalls()
            .lookUpQueue(action.queue)
            .thenCompose(
                queue ->
                    action.startReceive(options, queue.getSettings().getSqs().getReceiveWaitS()));
  }

  private CompletableFuture<Object> startReceive(ReceiveOptions options, int waitS) {
    CompletableFuture<List<Delivery>> receive =
        ClientGroup.receiveForHost(
            request.getClient(),
            request.http().getRemoteHost(),
            queue,
            options.withWaitTime(Duration.ofSeconds(waitS)),
            /* confirmsIsolation= */ false,
            TimerSupport.UNSUPPORTED);
    return request
        .http()
        .cancelOnDisconnect(receive)
        .thenApply(
            deliveries ->
                deliveries.isEmpty()
                    ? Map.of()
                    : Map.of("Messages", deliveries.stream().map(this::formatMessage).toList()));
  }

  private ObjectNode formatMessage(Delivery delivery) {
    Map<String, String> headers = delivery.headers();
    MessageAttributes attributes = MessageAttributes.fromHeaders(headers, this::isRequested);
    byte[] body = delivery.body();
    String text = Utf8.decodeStrictly(body);
    if (text == null) {
      text = Base64.getEncoder().encodeToString(body);
      body = text.getBytes(UTF_8);
      attributes.putString("tiller-body-encoding", "base64");
    }
    ObjectNode message =
        JsonOutput.createObject()
            .put("MessageId", MessageText.formatMessageId(delivery.messageId()))
            .put("ReceiptHandle", delivery.lease())
            .put("MD5OfBody", MessageText.computeHexDigest("MD5", body))
            .put("Body", text);
    if (!systemNames.isEmpty()) {
      message.putPOJO("Attributes", selectSystemAttributes(delivery, headers));
    }
    if (!attributes.isEmpty()) {
      message.put("MD5OfMessageAttributes", attributes.computeMd5());
      message.set("MessageAttributes", attributes.formatAttributes());
    }
    return message;
  }

  private boolean isRequested(String name) {
    for (String pattern : attributePatterns) {
      boolean matchesAll = pattern.equals("All") || pattern.equals(".*") || pattern.equals("*");
      if (pattern.equals(name)
          || (matchesAll && !DEAD_LETTER_HEADERS.contains(name))
          || (pattern.endsWith(".*") && name.regionMatches(0, pattern, 0, pattern.length() - 1))) {
        return true;
      }
    }
    return false;
  }

  /** Returns a dead letter's attempts in its source queue. A sender can set any header. */
  private static long countEarlierReceives(Map<String, String> headers) {
    String count = headers.get(ATTEMPTS_HEADER);
    return count != null && headers.containsKey(SOURCE_HEADER) && count.matches("[0-9]{1,9}")
        ? Long.parseLong(count)
        : 0;
  }

  /** As in SQS, only a standard queue's dead letter keeps its time. A sender can set any header. */
  private String getSentTimestamp(Delivery delivery, Map<String, String> headers) {
    String timeMs = headers.get(SqsHeaders.SENT_TIMESTAMP);
    boolean isReset = QueueNames.isFifo(queue) && headers.containsKey(SOURCE_HEADER);
    return timeMs != null && !isReset && timeMs.matches("[0-9]{1,18}")
        ? timeMs
        : Long.toString(delivery.storedAt().toEpochMilli());
  }

  private Map<String, String> selectSystemAttributes(
      Delivery delivery, Map<String, String> headers) {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("SentTimestamp", getSentTimestamp(delivery, headers));
    values.put(
        "ApproximateReceiveCount",
        Long.toString(delivery.attempt() + countEarlierReceives(headers)));
    values.put("MessageGroupId", delivery.key());
    values.put("AWSTraceHeader", headers.get(SendEntry.TRACE_HEADER));
    if (QueueNames.isFifo(queue)) {
      values.put("MessageDeduplicationId", headers.get(SendEntry.DEDUPLICATION_HEADER));
      values.put(
          "SequenceNumber",
          SqsHeaders.parseSequenceNumber(
              MessageText.getSequenceNumber(delivery.messageId()),
              headers.get(SqsHeaders.SEQUENCE_NUMBER)));
    }
    String source = headers.get(SOURCE_HEADER);
    if (source != null) {
      values.put("DeadLetterQueueSourceArn", request.formatArn(source));
    }
    values.values().removeIf(Objects::isNull);
    if (!systemNames.contains("All")) {
      values.keySet().retainAll(systemNames);
    }
    return values;
  }
}
