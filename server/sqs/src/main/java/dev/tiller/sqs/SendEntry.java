package dev.tiller.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.IdempotentMessage;
import dev.tiller.client.proxy.spi.IdempotentMessage.Attempt;
import dev.tiller.client.proxy.spi.IdempotentMessage.Namespace;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.SqsHeaders;
import dev.tiller.protocol.wire.SqsSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One message of a send. It is parsed and hashed on an HTTP thread, before the queue's settings are
 * known, because all clients of a gateway share the one thread that gets those.
 */
final class SendEntry {
  static final String TRACE_HEADER = MessageAttributes.RESERVED_PREFIX + "TraceHeader";
  static final String DEDUPLICATION_HEADER = MessageAttributes.RESERVED_PREFIX + "DeduplicationId";
  static final Duration DEDUPLICATION_WINDOW = Duration.ofMinutes(5);

  /** Above the time for which an SDK retries with its default settings. */
  static final Duration INVOCATION_WINDOW = Duration.ofMinutes(15);

  private static final String TRACE_ATTRIBUTE = "AWSTraceHeader";
  private static final int INVOCATION_HASH_BYTES = 15;
  private static final Pattern ID = Pattern.compile("[!-~]{1,128}");

  private final Message message;
  private final long sizeBytes;
  private final boolean isFifo;
  private final boolean needsContentDeduplication;
  private final @Nullable Integer delayS;
  private final String entryId;

  /** Null on a standard queue. */
  private final @Nullable String deduplicationKey;

  /** The fields of the reply that do not depend on the result. */
  private final ObjectNode digests = JsonOutput.createObject();

  /** Throws the refusal of invalid {@code fields}. */
  SendEntry(Parameters fields, String queue, String entryId) {
    this.entryId = entryId;
    byte[] body = fields.findUtf8("MessageBody");
    if (body == null || body.length == 0) {
      throw Parameters.createMissing("MessageBody");
    }
    MessageText.checkCharacters("MessageBody", body);
    digests.put("MD5OfMessageBody", MessageText.computeHexDigest("MD5", body));
    Map<String, String> headers = new LinkedHashMap<>();
    sizeBytes = body.length + parseAttributes(fields, headers, digests);
    String groupId = findId(fields, "MessageGroupId");
    String deduplicationId = findId(fields, "MessageDeduplicationId");
    delayS = fields.findInteger("DelaySeconds", 0, Limits.MAX_SQS_DELAY_S);
    isFifo = QueueNames.isFifo(queue);
    needsContentDeduplication = isFifo && deduplicationId == null;
    if (isFifo) {
      checkFifoFields(groupId, delayS);
      deduplicationKey =
          deduplicationId != null ? deduplicationId : MessageText.computeHexDigest("SHA-256", body);
      headers.put(DEDUPLICATION_HEADER, deduplicationKey);
    } else if (deduplicationId == null) {
      deduplicationKey = null;
    } else {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "only a FIFO queue takes a MessageDeduplicationId");
    }
    checkHeaderSize(headers);
    message = Message.of(queue, groupId, body).withHeaders(headers);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Returns the message with the record that stores it once, or throws the queue's refusal.
   *
   * @param invocationKey the result of {@link #hashInvocation} for the entries of its group
   * @param entryIndex the entry's index among those
   */
  IdempotentMessage applySettings(
      SqsSettings settings,
      Instant date,
      String invocationKey,
      int entryIndex,
      @Nullable Attempt attempt) {
    int maxBytes = QueueAttributes.getMaxMessageBytes(settings);
    if (sizeBytes > maxBytes) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "the message has %d bytes but the queue's MaximumMessageSize is %d", sizeBytes, maxBytes);
    }
    if (needsContentDeduplication && !settings.getContentBasedDeduplication()) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "a FIFO queue without ContentBasedDeduplication needs a MessageDeduplicationId");
    }
    Message delayed = delayMessage(delayS == null || isFifo ? settings.getDelayS() : delayS);
    return deduplicationKey == null
        ? new IdempotentMessage(
            delayed,
            invocationKey,
            date,
            Namespace.SQS_BATCH_INVOCATION,
            INVOCATION_WINDOW,
            entryIndex,
            0,
            attempt)
        : new IdempotentMessage(
            delayed,
            deduplicationKey,
            date,
            Namespace.SQS_DEDUPLICATION,
            DEDUPLICATION_WINDOW,
            0,
            truncateKey(invocationKey),
            attempt);
  }

  /** A shard records when a delay ends, so the time of the send is a header if it has room. */
  private Message delayMessage(int durationS) {
    if (durationS == 0) {
      return message;
    }
    Map<String, String> headers = new LinkedHashMap<>(message.headers());
    headers.put(SqsHeaders.SENT_TIMESTAMP, Long.toString(System.currentTimeMillis()));
    return (findHeaderRefusal(headers) == null ? message.withHeaders(headers) : message)
        .withDelay(Duration.ofSeconds(durationS));
  }

  /** Returns the first 64 bits of a result of {@link #hashInvocation}. */
  static long truncateKey(String invocationKey) {
    return ByteBuffer.wrap(Base64.getDecoder().decode(invocationKey)).getLong();
  }

  /** Call it once. */
  ObjectNode formatResult(IdempotentReceipt receipt) {
    ObjectNode result = digests.put("MessageId", MessageText.formatMessageId(receipt.messageId()));
    return isFifo
        ? result.put("SequenceNumber", MessageText.getSequenceNumber(receipt.messageId()))
        : result;
  }

  /** Adds the headers and digests of the attributes, and returns the size that SQS counts. */
  private static long parseAttributes(
      Parameters fields, Map<String, String> headers, ObjectNode digests) {
    MessageAttributes attributes =
        MessageAttributes.parseAttributes(fields.getObject("MessageAttributes"));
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
    return attributes.isEmpty() ? 0 : attributes.countBytes();
  }

  /** With the digests, a caller that reuses an invocation ID for other content loses nothing. */
  static String hashInvocation(String invocationId, List<SendEntry> entries) {
    StringBuilder identity = new StringBuilder(invocationId);
    for (SendEntry entry : entries) {
      identity.append('\n').append(entry.entryId);
      entry.digests.forEach(digest -> identity.append(' ').append(digest.textValue()));
    }
    byte[] hash = MessageText.createDigest("SHA-256").digest(identity.toString().getBytes(UTF_8));
    return Base64.getEncoder().encodeToString(Arrays.copyOf(hash, INVOCATION_HASH_BYTES));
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

  /** Otherwise the refusal of this entry would also fail the others of its group. */
  private static void checkHeaderSize(Map<String, String> headers) {
    TillerException refusal = headers.isEmpty() ? null : findHeaderRefusal(headers);
    if (refusal != null) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "the message attributes are too large: %s", refusal.getDetail());
    }
  }

  private static @Nullable TillerException findHeaderRefusal(Map<String, String> headers) {
    try {
      Message.of("queue", null, new byte[0]).withHeaders(headers).checkLimits();
      return null;
    } catch (TillerException refusal) {
      return refusal;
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
