package dev.tiller.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.IdempotentMessage;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.SqsSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One valid message of a send.
 *
 * @param digests the fields of the reply that do not depend on the result
 * @param deduplicationId null in a standard queue
 */
record SendEntry(
    Message message, long sizeBytes, ObjectNode digests, @Nullable String deduplicationId) {
  static final String TRACE_HEADER = MessageAttributes.RESERVED_PREFIX + "TraceHeader";
  static final String DEDUPLICATION_HEADER = MessageAttributes.RESERVED_PREFIX + "DeduplicationId";
  static final Duration DEDUPLICATION_WINDOW = Duration.ofMinutes(5);

  /** Above the time for which an SDK retries with its default settings. */
  static final Duration INVOCATION_WINDOW = Duration.ofMinutes(15);

  private static final String TRACE_ATTRIBUTE = "AWSTraceHeader";
  private static final Pattern ID = Pattern.compile("[!-~]{1,128}");

  /** Parses a message for {@code queue}, or throws its refusal. */
  static SendEntry parseEntry(Parameters fields, QueueDescriptor queue) {
    SqsSettings settings = queue.getSettings().getSqs();
    byte[] body = fields.findUtf8("MessageBody");
    if (body == null || body.length == 0) {
      throw Parameters.createMissing("MessageBody");
    }
    MessageText.checkCharacters("MessageBody", body);
    MessageAttributes attributes =
        MessageAttributes.parseAttributes(fields.getObject("MessageAttributes"));
    long sizeBytes = body.length + attributes.countBytes();
    if (sizeBytes > QueueAttributes.getMaxMessageBytes(settings)) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "the message has %d bytes but the queue's MaximumMessageSize is %d",
          sizeBytes, QueueAttributes.getMaxMessageBytes(settings));
    }
    ObjectNode digests =
        JsonOutput.createObject()
            .put("MD5OfMessageBody", MessageText.computeHexDigest("MD5", body));
    Map<String, String> headers = new LinkedHashMap<>();
    if (!attributes.isEmpty()) {
      attributes.addHeaders(headers);
      digests.put("MD5OfMessageAttributes", attributes.computeMd5());
    }
    MessageAttributes system =
        MessageAttributes.parseAttributes(
            fields.getObject("MessageSystemAttributes").allowOnly(TRACE_ATTRIBUTE));
    if (!system.isEmpty()) {
      headers.put(TRACE_HEADER, system.getString(TRACE_ATTRIBUTE));
      digests.put("MD5OfMessageSystemAttributes", system.computeMd5());
    }
    String groupId = findId(fields, "MessageGroupId");
    String deduplicationId = findId(fields, "MessageDeduplicationId");
    Integer delayS = fields.findInteger("DelaySeconds", 0, Limits.MAX_SQS_DELAY_S);
    if (QueueNames.isFifo(queue.getName())) {
      checkFifoFields(groupId, delayS);
      deduplicationId = deduplicationId != null ? deduplicationId : deriveId(body, settings);
      headers.put(DEDUPLICATION_HEADER, deduplicationId);
      delayS = null;
    } else if (deduplicationId != null) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "only a FIFO queue takes a MessageDeduplicationId");
    }
    Message message =
        Message.of(queue.getName(), groupId, body)
            .withHeaders(headers)
            .withDelay(Duration.ofSeconds(delayS == null ? settings.getDelayS() : delayS));
    checkHeaderSize(message);
    return new SendEntry(message, sizeBytes, digests, deduplicationId);
  }

  /**
   * Returns the message with the record that stores it once. {@code attemptId} is the same in each
   * attempt to send this entry.
   */
  IdempotentMessage addIdempotency(String attemptId, Instant date) {
    if (deduplicationId != null) {
      return new IdempotentMessage(
          message,
          deduplicationId,
          date,
          IdempotentMessage.Namespace.SQS_DEDUPLICATION,
          DEDUPLICATION_WINDOW);
    }
    // With the digests, a caller that reuses an invocation ID for other content loses nothing.
    StringBuilder identity = new StringBuilder(attemptId);
    digests.forEach(digest -> identity.append(' ').append(digest.textValue()));
    return new IdempotentMessage(
        message,
        MessageText.computeHexDigest("SHA-256", identity.toString().getBytes(UTF_8))
            .substring(0, 32),
        date,
        IdempotentMessage.Namespace.SQS_INVOCATION,
        INVOCATION_WINDOW);
  }

  ObjectNode formatResult(IdempotentReceipt receipt) {
    ObjectNode result =
        digests.deepCopy().put("MessageId", MessageText.formatMessageId(receipt.messageId()));
    return deduplicationId == null
        ? result
        : result.put("SequenceNumber", MessageText.getSequenceNumber(receipt.messageId()));
  }

  private static void checkFifoFields(@Nullable String groupId, @Nullable Integer delayS) {
    if (groupId == null) {
      throw Parameters.createMissing("MessageGroupId");
    }
    if (delayS != null && delayS > 0) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "DelaySeconds is %d, but a FIFO queue takes a delay only as a queue attribute", delayS);
    }
  }

  private static String deriveId(byte[] body, SqsSettings settings) {
    if (!settings.getContentBasedDeduplication()) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "a FIFO queue without ContentBasedDeduplication needs a MessageDeduplicationId");
    }
    return MessageText.computeHexDigest("SHA-256", body);
  }

  /** Otherwise the refusal of this entry would also fail the others of its group. */
  private static void checkHeaderSize(Message message) {
    try {
      Message.of(message.queue(), null, new byte[0]).withHeaders(message.headers()).checkLimits();
    } catch (TillerException refusal) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "the message attributes are too large: %s", refusal.getDetail());
    }
  }

  private static @Nullable String findId(Parameters fields, String name) {
    String id = fields.findText(name);
    if (id != null && !ID.matcher(id).matches()) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "%s must have 1 to 128 ASCII letters, digits or punctuation marks", name);
    }
    return id;
  }
}
