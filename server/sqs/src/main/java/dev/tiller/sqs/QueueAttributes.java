package dev.tiller.sqs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.SqsSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Converts between the attributes of an SQS queue and the settings of a Tiller queue. */
final class QueueAttributes {
  static final int MAX_VISIBILITY_TIMEOUT_S = Limits.MAX_LEASE_MS / 1000;
  static final Set<String> COUNT_NAMES =
      Set.of(
          "ApproximateNumberOfMessages",
          "ApproximateNumberOfMessagesNotVisible",
          "ApproximateNumberOfMessagesDelayed");

  /** Attributes that SQS knows, and that a queue may lack. */
  static final Set<String> OPTIONAL_NAMES =
      Set.of(
          "RedrivePolicy",
          "RedriveAllowPolicy",
          "Policy",
          "KmsMasterKeyId",
          "KmsDataKeyReusePeriodSeconds",
          "FifoQueue",
          "ContentBasedDeduplication",
          "DeduplicationScope",
          "FifoThroughputLimit");

  private static final int MIN_MESSAGE_BYTES = 1024;
  private static final int MIN_RETENTION_S = 60;
  private static final int MAX_RETENTION_S = 14 * 24 * 60 * 60;
  private static final int MAX_RECEIVE_COUNT = 1000;
  private static final int MAX_POLICY_LENGTH = 1024;

  private QueueAttributes() {}

  /** Returns the lease for a visibility timeout, which unlike a lease may be 0. */
  static int toLeaseMs(int visibilityTimeoutS) {
    return Math.max(Limits.MIN_LEASE_MS, visibilityTimeoutS * 1000);
  }

  static int getMaxMessageBytes(SqsSettings settings) {
    return settings.getMaxMessageBytes() == 0
        ? Limits.MAX_BODY_BYTES
        : settings.getMaxMessageBytes();
  }

  /** Returns the changes that set {@code attributes} on {@code queue}, or throws the refusal. */
  static QueueChanges.Builder parseAttributes(String queue, Map<String, String> attributes) {
    QueueChanges.Builder changes = QueueChanges.newBuilder();
    attributes.forEach((name, value) -> parseAttribute(queue, name, value, changes));
    return changes;
  }

  /** Returns the attributes of a queue, without its counts. */
  static Map<String, String> formatSettings(QueueEntry entry, UnaryOperator<String> arnFormatter) {
    String queue = entry.getQueue().getName();
    QueueSettings settings = entry.getQueue().getSettings();
    SqsSettings sqs = settings.getSqs();
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("QueueArn", arnFormatter.apply(queue));
    values.put("CreatedTimestamp", entry.getCreatedAtMs() / 1000);
    values.put(
        "LastModifiedTimestamp", Math.max(entry.getCreatedAtMs(), entry.getChangedAtMs()) / 1000);
    values.put("VisibilityTimeout", settings.getLeaseMs() / 1000);
    values.put("DelaySeconds", sqs.getDelayS());
    values.put("ReceiveMessageWaitTimeSeconds", sqs.getReceiveWaitS());
    values.put("MaximumMessageSize", getMaxMessageBytes(sqs));
    values.put(
        "MessageRetentionPeriod",
        settings.getMessageTtlMs() == 0 ? MAX_RETENTION_S : settings.getMessageTtlMs() / 1000);
    values.put("SqsManagedSseEnabled", false);
    if (!entry.getDeadLetterQueue().isEmpty() && settings.getMaxAttempts() > 0) {
      values.put(
          "RedrivePolicy",
          JsonOutput.formatLine(
              JsonOutput.createObject()
                  .put("deadLetterTargetArn", arnFormatter.apply(entry.getDeadLetterQueue()))
                  .put("maxReceiveCount", settings.getMaxAttempts())));
    }
    if (QueueNames.isFifo(queue)) {
      values.put("FifoQueue", true);
      values.put("ContentBasedDeduplication", sqs.getContentBasedDeduplication());
      values.put("DeduplicationScope", "messageGroup");
      values.put("FifoThroughputLimit", "perMessageGroupId");
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    values.forEach((name, value) -> attributes.put(name, value.toString()));
    return attributes;
  }

  static Map<String, String> formatCounts(QueueStats stats) {
    return Map.of(
        "ApproximateNumberOfMessages", Long.toString(stats.ready()),
        "ApproximateNumberOfMessagesNotVisible", Long.toString(stats.leased()),
        "ApproximateNumberOfMessagesDelayed", Long.toString(stats.delayed()));
  }

  private static void parseAttribute(
      String queue, String name, String value, QueueChanges.Builder changes) {
    switch (name) {
      case "VisibilityTimeout" ->
          changes.setLeaseMs(toLeaseMs(parseInteger(name, value, 0, MAX_VISIBILITY_TIMEOUT_S)));
      case "DelaySeconds" ->
          changes.getSqsBuilder().setDelayS(parseInteger(name, value, 0, Limits.MAX_SQS_DELAY_S));
      case "ReceiveMessageWaitTimeSeconds" ->
          changes
              .getSqsBuilder()
              .setReceiveWaitS(parseInteger(name, value, 0, Limits.MAX_SQS_WAIT_S));
      case "MaximumMessageSize" -> {
        int maxBytes = parseInteger(name, value, MIN_MESSAGE_BYTES, Limits.MAX_BODY_BYTES);
        changes
            .getSqsBuilder()
            .setMaxMessageBytes(maxBytes == Limits.MAX_BODY_BYTES ? 0 : maxBytes);
      }
      case "MessageRetentionPeriod" ->
          changes.setMessageTtlMs(
              1000L * parseInteger(name, value, MIN_RETENTION_S, MAX_RETENTION_S));
      case "RedrivePolicy" -> parseRedrivePolicy(queue, value, changes);
      case "FifoQueue" -> {
        if (parseBoolean(name, value) != QueueNames.isFifo(queue)) {
          throw SqsError.INVALID_PARAMETER_VALUE.createException(
              "FifoQueue must be true exactly if the queue's name ends with .fifo");
        }
      }
      case "ContentBasedDeduplication" -> {
        boolean enabled = parseBoolean(name, value);
        if (enabled) {
          requireFifo(queue, name);
        }
        changes.getSqsBuilder().setContentBasedDeduplication(enabled);
      }
      case "DeduplicationScope" -> {
        requireFifo(queue, name);
        requireValue(name, value, "messageGroup");
      }
      case "FifoThroughputLimit" -> {
        requireFifo(queue, name);
        requireValue(name, value, "perMessageGroupId");
      }
      case "SqsManagedSseEnabled" -> requireValue(name, value, "false");
      case "Policy", "RedriveAllowPolicy", "KmsMasterKeyId", "KmsDataKeyReusePeriodSeconds" ->
          requireValue(name, value, "");
      default ->
          throw SqsError.INVALID_ATTRIBUTE_NAME.createException(
              "the attribute %s is unknown or cannot be set", name);
    }
  }

  private static void parseRedrivePolicy(String queue, String text, QueueChanges.Builder changes) {
    if (text.isEmpty()) {
      changes.setDeadLetterQueue("").setMaxAttempts(0);
      return;
    }
    Parameters policy = parsePolicy(text).allowOnly("deadLetterTargetArn", "maxReceiveCount");
    String target =
        QueueNames.parseArn("deadLetterTargetArn", policy.getText("deadLetterTargetArn"));
    if (QueueNames.isFifo(target) != QueueNames.isFifo(queue)) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "RedrivePolicy: \"%s\" and \"%s\" must both be FIFO queues or both standard queues",
          queue, target);
    }
    String count = policy.getIntegerText("maxReceiveCount");
    changes
        .setDeadLetterQueue(target)
        .setMaxAttempts(parseInteger("maxReceiveCount", count, 1, MAX_RECEIVE_COUNT));
  }

  private static Parameters parsePolicy(String text) {
    SqsException refusal =
        SqsError.INVALID_ATTRIBUTE_VALUE.createException(
            "RedrivePolicy must be one JSON object of at most %d characters", MAX_POLICY_LENGTH);
    try (JsonParser parser =
        JsonInput.createParser(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)))) {
      JsonInput input = new JsonInput(parser, TillerException::new);
      if (text.length() > MAX_POLICY_LENGTH || input.readToken() != JsonToken.START_OBJECT) {
        throw refusal;
      }
      Parameters policy = new Parameters.Parser().parseFields(input);
      if (input.readToken() != null) {
        throw refusal;
      }
      return policy;
    } catch (IOException exception) {
      throw refusal;
    }
  }

  private static int parseInteger(String name, String text, int min, int max) {
    int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    if (value < min || value > max) {
      throw SqsError.INVALID_ATTRIBUTE_VALUE.createException(
          "%s is \"%s\" but must be an integer from %d to %d", name, text, min, max);
    }
    return value;
  }

  private static boolean parseBoolean(String name, String text) {
    if (!text.matches("(?i)true|false")) {
      throw SqsError.INVALID_ATTRIBUTE_VALUE.createException(
          "%s is \"%s\" but must be true or false", name, text);
    }
    return Boolean.parseBoolean(text);
  }

  private static void requireValue(String name, String value, String supportedValue) {
    if (!value.equalsIgnoreCase(supportedValue)) {
      throw SqsError.INVALID_ATTRIBUTE_VALUE.createException(
          "Tiller supports the attribute %s only with the value \"%s\"", name, supportedValue);
    }
  }

  private static void requireFifo(String queue, String name) {
    if (!QueueNames.isFifo(queue)) {
      throw SqsError.INVALID_ATTRIBUTE_NAME.createException(
          "only a FIFO queue has the attribute %s", name);
    }
  }
}
