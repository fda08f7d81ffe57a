package dev.tiller.client.admin;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Settings for creating or changing a queue. A null component selects the default for a new queue,
 * and leaves an existing queue's value.
 *
 * @param leaseDuration how long a delivery stays leased without a renewal
 * @param maxAttempts the attempts before a message is parked or dead-lettered; 0 is unlimited
 * @param retryBackoff the delay after the first nack
 * @param maxRetryBackoff the limit to which that delay grows
 * @param maxHoldTime the time after a delivery beyond which renewals cannot extend its lease
 * @param maxDepth the number of messages, delayed ones included, above which sends are refused; 0
 *     is unlimited
 * @param deadLetterQueue where messages go after {@code maxAttempts}; empty parks their keys
 *     instead
 * @param expectedRate the sends per second for which the queue is split in advance
 * @param stateTtl how long a key without messages keeps its state after its last commit; zero is
 *     unlimited
 * @param deletionProtection whether deleting and purging the queue are refused
 * @param idempotencyWindow how long the queue recognizes the repeat of an idempotent send
 * @param messageTtl how long a message may wait before it is dead-lettered, or else deleted; zero
 *     is unlimited
 * @param maxDeliveryRate the deliveries per second to all workers together; 0 is unlimited
 */
public record QueueOptions(
    @Nullable Duration leaseDuration,
    @Nullable Integer maxAttempts,
    @Nullable Duration retryBackoff,
    @Nullable Duration maxRetryBackoff,
    @Nullable Duration maxHoldTime,
    @Nullable Long maxDepth,
    @Nullable String deadLetterQueue,
    @Nullable Integer expectedRate,
    @Nullable Duration stateTtl,
    @Nullable Boolean deletionProtection,
    @Nullable Duration idempotencyWindow,
    @Nullable Duration messageTtl,
    @Nullable Integer maxDeliveryRate) {
  /** Sets nothing. */
  public static final QueueOptions DEFAULT = new Draft().toOptions();

  /** Returns a copy that sets {@code leaseDuration}. */
  public QueueOptions withLeaseDuration(Duration leaseDuration) {
    return copyWith(draft -> draft.leaseDuration = leaseDuration);
  }

  /** Returns a copy that sets {@code maxAttempts}. */
  public QueueOptions withMaxAttempts(int maxAttempts) {
    return copyWith(draft -> draft.maxAttempts = maxAttempts);
  }

  /** Returns a copy that sets {@code retryBackoff}. */
  public QueueOptions withRetryBackoff(Duration retryBackoff) {
    return copyWith(draft -> draft.retryBackoff = retryBackoff);
  }

  /** Returns a copy that sets {@code maxRetryBackoff}. */
  public QueueOptions withMaxRetryBackoff(Duration maxRetryBackoff) {
    return copyWith(draft -> draft.maxRetryBackoff = maxRetryBackoff);
  }

  /** Returns a copy that sets {@code maxHoldTime}. */
  public QueueOptions withMaxHoldTime(Duration maxHoldTime) {
    return copyWith(draft -> draft.maxHoldTime = maxHoldTime);
  }

  /** Returns a copy that sets {@code maxDepth}. */
  public QueueOptions withMaxDepth(long maxDepth) {
    return copyWith(draft -> draft.maxDepth = maxDepth);
  }

  /** Returns a copy that sets {@code deadLetterQueue}. */
  public QueueOptions withDeadLetterQueue(@Nullable String deadLetterQueue) {
    return copyWith(draft -> draft.deadLetterQueue = deadLetterQueue);
  }

  /** Returns a copy that sets {@code expectedRate}. */
  public QueueOptions withExpectedRate(int expectedRate) {
    return copyWith(draft -> draft.expectedRate = expectedRate);
  }

  /** Returns a copy that sets {@code stateTtl}. */
  public QueueOptions withStateTtl(Duration stateTtl) {
    return copyWith(draft -> draft.stateTtl = stateTtl);
  }

  /** Returns a copy that sets {@code deletionProtection}. */
  public QueueOptions withDeletionProtection(boolean deletionProtection) {
    return copyWith(draft -> draft.deletionProtection = deletionProtection);
  }

  /** Returns a copy that sets {@code idempotencyWindow}. */
  public QueueOptions withIdempotencyWindow(Duration idempotencyWindow) {
    return copyWith(draft -> draft.idempotencyWindow = idempotencyWindow);
  }

  /** Returns a copy that sets {@code messageTtl}. */
  public QueueOptions withMessageTtl(Duration messageTtl) {
    return copyWith(draft -> draft.messageTtl = messageTtl);
  }

  /** Returns a copy that sets {@code maxDeliveryRate}. */
  public QueueOptions withMaxDeliveryRate(int maxDeliveryRate) {
    return copyWith(draft -> draft.maxDeliveryRate = maxDeliveryRate);
  }

  private QueueOptions copyWith(Consumer<Draft> change) {
    Draft draft = new Draft();
    draft.leaseDuration = leaseDuration;
    draft.maxAttempts = maxAttempts;
    draft.retryBackoff = retryBackoff;
    draft.maxRetryBackoff = maxRetryBackoff;
    draft.maxHoldTime = maxHoldTime;
    draft.maxDepth = maxDepth;
    draft.deadLetterQueue = deadLetterQueue;
    draft.expectedRate = expectedRate;
    draft.stateTtl = stateTtl;
    draft.deletionProtection = deletionProtection;
    draft.idempotencyWindow = idempotencyWindow;
    draft.messageTtl = messageTtl;
    draft.maxDeliveryRate = maxDeliveryRate;
    change.accept(draft);
    return draft.toOptions();
  }

  /** A mutable copy of the components. */
  private static final class Draft {
    @Nullable Duration leaseDuration;
    @Nullable Integer maxAttempts;
    @Nullable Duration retryBackoff;
    @Nullable Duration maxRetryBackoff;
    @Nullable Duration maxHoldTime;
    @Nullable Long maxDepth;
    @Nullable String deadLetterQueue;
    @Nullable Integer expectedRate;
    @Nullable Duration stateTtl;
    @Nullable Boolean deletionProtection;
    @Nullable Duration idempotencyWindow;
    @Nullable Duration messageTtl;
    @Nullable Integer maxDeliveryRate;

    QueueOptions toOptions() {
      return new QueueOptions(
          leaseDuration,
          maxAttempts,
          retryBackoff,
          maxRetryBackoff,
          maxHoldTime,
          maxDepth,
          deadLetterQueue,
          expectedRate,
          stateTtl,
          deletionProtection,
          idempotencyWindow,
          messageTtl,
          maxDeliveryRate);
    }
  }
}
