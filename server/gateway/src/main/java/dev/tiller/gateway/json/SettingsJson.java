package dev.tiller.gateway.json;

import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaLimits;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the settings of queues and quotas, for the HTTP API and the command line. It also accepts
 * their descriptions, whose other fields it skips, so that what a read returned can be written.
 */
public final class SettingsJson {
  /** The settings of the object whose {@code name} they have, if they have one. */
  public record Named<T>(@Nullable String name, T settings) {}

  private static final Set<String> QUEUE_REPORT_FIELDS =
      Set.of(
          "id",
          "shard_count",
          "created_at",
          "created",
          "ready",
          "leased",
          "delayed",
          "parked_keys",
          "deliverable_keys",
          "deliverable_keys_exact",
          "stored_total",
          "committed_total",
          "failed_attempt_total",
          "expired_total",
          "oldest_age_ms",
          "oldest_age_exact",
          "workers",
          "outbox_lag_ms");

  private SettingsJson() {}

  /** Null leaves a setting, except that a named queue's {@code dead_letter_queue} is removed. */
  public static Named<QueueOptions> parseQueue(JsonInput input) throws IOException {
    String name = null;
    boolean hasNullDeadLetterQueue = false;
    QueueOptions options = QueueOptions.DEFAULT;
    for (String field = input.readFieldName(); field != null; field = input.readFieldName()) {
      if (input.isNull()) {
        hasNullDeadLetterQueue |= field.equals("dead_letter_queue");
      } else if (field.equals("name")) {
        name = input.readText();
      } else if (QUEUE_REPORT_FIELDS.contains(field)) {
        input.skipScalar();
      } else {
        options = parseQueueSetting(input, field, options);
      }
    }
    return new Named<>(
        name, name != null && hasNullDeadLetterQueue ? options.withDeadLetterQueue("") : options);
  }

  /** The result's name is the field {@code prefix}. */
  public static Named<QuotaLimits> parseQuota(JsonInput input) throws IOException {
    String prefix = null;
    Long maxBytes = null;
    Integer maxQueues = null;
    Integer maxSendRate = null;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "prefix" -> prefix = input.readText();
        case "max_bytes" -> maxBytes = input.readLong();
        case "max_queues" -> maxQueues = input.readInt();
        case "max_sends_per_s" -> maxSendRate = input.readInt();
        case "used_bytes", "queue_count", "sends_per_s" -> input.skipScalar();
        default -> throw input.createUnknownFieldError("max_bytes, max_queues, max_sends_per_s");
      }
    }
    return new Named<>(prefix, new QuotaLimits(maxBytes, maxQueues, maxSendRate));
  }

  private static QueueOptions parseQueueSetting(JsonInput input, String field, QueueOptions options)
      throws IOException {
    return switch (field) {
      case "lease_ms" -> options.withLeaseDuration(input.readMilliseconds());
      case "max_attempts" -> options.withMaxAttempts(input.readInt());
      case "retry_backoff_ms" -> options.withRetryBackoff(input.readMilliseconds());
      case "max_retry_backoff_ms" -> options.withMaxRetryBackoff(input.readMilliseconds());
      case "max_hold_ms" -> options.withMaxHoldTime(input.readMilliseconds());
      case "message_ttl_ms" -> options.withMessageTtl(input.readMilliseconds());
      case "max_deliveries_per_s" -> options.withMaxDeliveryRate(input.readInt());
      case "state_ttl_ms" -> options.withStateTtl(input.readMilliseconds());
      case "idempotency_window_ms" -> options.withIdempotencyWindow(input.readMilliseconds());
      case "deletion_protection" -> options.withDeletionProtection(input.readBoolean());
      case "max_depth" -> options.withMaxDepth(input.readLong());
      case "dead_letter_queue" -> options.withDeadLetterQueue(input.readText());
      case "expected_sends_per_s" -> options.withExpectedRate(input.readInt());
      default ->
          throw input.createUnknownFieldError(
              "lease_ms, max_attempts, retry_backoff_ms, max_retry_backoff_ms, max_hold_ms,"
                  + " max_depth, dead_letter_queue, expected_sends_per_s, state_ttl_ms,"
                  + " deletion_protection, idempotency_window_ms, message_ttl_ms,"
                  + " max_deliveries_per_s");
    };
  }
}
