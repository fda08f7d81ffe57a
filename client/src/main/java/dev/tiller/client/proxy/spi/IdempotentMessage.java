package dev.tiller.client.proxy.spi;

import dev.tiller.client.Message;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A message with all parameters of an idempotent send.
 *
 * @param createdAt the time of the first attempt, or null for now
 * @param exactWindow zero selects the queue's window. Otherwise the key lasts this long and no
 *     longer, and until then a repeat is a duplicate whatever its content. At most a day.
 * @param entryIndex distinguishes the messages of {@link Namespace#SQS_BATCH_INVOCATION} that have
 *     one key, and is otherwise 0
 * @param invocationHash unless 0, a repeat with this hash is a duplicate after {@code exactWindow}
 *     too
 * @param attempt null if the caller does not number its attempts
 */
public record IdempotentMessage(
    Message message,
    String idempotencyKey,
    @Nullable Instant createdAt,
    Namespace namespace,
    Duration exactWindow,
    int entryIndex,
    long invocationHash,
    @Nullable Attempt attempt) {
  /**
   * Once a shard has refused an attempt, its other executions fail with {@code CONFLICT}.
   *
   * @param attemptId the same in all copies of the caller's request, and not 0
   * @param executionId different in each copy
   */
  public record Attempt(long attemptId, long executionId) {}

  /** Who has chosen the key. Equal keys in different namespaces are unrelated. */
  public enum Namespace {
    APPLICATION,
    SQS_DEDUPLICATION,
    SQS_BATCH_INVOCATION
  }

  /** Creates a message with an application's key. */
  public IdempotentMessage(Message message, String idempotencyKey, @Nullable Instant createdAt) {
    this(message, idempotencyKey, createdAt, Namespace.APPLICATION, Duration.ZERO, 0, 0, null);
  }
}
