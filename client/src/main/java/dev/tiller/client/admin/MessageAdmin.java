package dev.tiller.client.admin;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Inspects and repairs the content of queues. It is thread-safe and never blocks. An operation that
 * spans shards visits them in turn, so its result is not a snapshot, and {@link
 * dev.tiller.client.ClientBuilder#requestTimeout} applies to each step. Cancelling its future ends
 * it.
 */
public interface MessageAdmin {
  /** The most items that one call returns. */
  int MAX_RESULT_COUNT = 10_000;

  /** Returns a queue's message counts. */
  CompletableFuture<QueueStats> getQueueStats(String queue);

  /** Returns a queue's message counts, or nothing if the queue does not exist. */
  CompletableFuture<Optional<QueueStats>> findQueueStats(String queue);

  /**
   * Returns the queues with the highest values, of those on which the token has a right. It asks
   * all shards at once, and leaves out those that do not answer within half the request timeout.
   */
  CompletableFuture<QueueRanking> rankQueues(RankingQuery query);

  /**
   * Lists a queue's workers in order of host and principal, in at most {@link #MAX_RESULT_COUNT}
   * entries.
   */
  CompletableFuture<List<WorkerInfo>> listWorkers(String queue);

  /**
   * Does {@link #peekMessages} page by page.
   *
   * @param cursor {@link Page#nextCursor} of the previous page, or null for the first page
   */
  CompletableFuture<Page<StoredMessage>> peekMessagePage(
      String queue, @Nullable String key, @Nullable String cursor, int maxCount);

  /**
   * Does {@link #listKeys} page by page.
   *
   * @param cursor {@link Page#nextCursor} of the previous page, or null for the first page
   */
  CompletableFuture<Page<KeyInfo>> listKeyPage(
      String queue, boolean stuckOnly, @Nullable String cursor, int maxCount);

  /**
   * Reads one page of a queue's states, in no meaningful order. A key that has a state throughout
   * the listing appears exactly once. Each state is current when it is read, but the listing is not
   * a snapshot. A page also ends at about 4 MiB.
   *
   * @param cursor {@link Page#nextCursor} of the previous page, or null for the first page
   */
  CompletableFuture<Page<StoredState>> listStates(
      String queue, @Nullable String cursor, int maxCount);

  /**
   * Reads messages without leasing them, key by key. Delayed messages are left out.
   *
   * @param key restricts the result to one key, unless it is null
   */
  CompletableFuture<List<StoredMessage>> peekMessages(
      String queue, @Nullable String key, int maxCount);

  /**
   * Lists keys that have messages that are due. An unkeyed message counts as a key of its own.
   *
   * @param stuckOnly lists only keys that are parked or whose first message has failed
   */
  CompletableFuture<List<KeyInfo>> listKeys(String queue, boolean stuckOnly, int maxCount);

  /**
   * Lists the first {@code maxCount} stuck keys that {@code filter} accepts, however many it
   * rejects.
   *
   * @param filter runs on the client's I/O thread
   */
  CompletableFuture<List<KeyInfo>> findStuckKeys(
      String queue, Predicate<KeyInfo> filter, int maxCount);

  /**
   * Reads the first message of a stuck key by its {@link KeyInfo#headMessageId}, also if it is
   * unkeyed. For any other message, it fails with {@code NOT_FOUND}.
   */
  CompletableFuture<StoredMessage> peekStuckMessage(String queue, String messageId);

  /** Explains what a key is waiting for. */
  CompletableFuture<KeyInfo> describeKey(String queue, String key);

  /**
   * Forgets the failed attempts of a key's first message, and makes it deliverable now. It fails
   * with {@code CONFLICT} if that message has no failed attempt or is leased, and if it has been
   * retried, has failed again or has left the key since the reference was read.
   *
   * @param headReference from {@link KeyInfo#headReference}
   */
  CompletableFuture<Void> retryHead(String headReference);

  /** Deletes that first message instead, under the same conditions as {@link #retryHead}. */
  CompletableFuture<Void> discardHead(String headReference);

  /**
   * Deletes a queue's messages, including leased and delayed ones. States stay. A failure after any
   * message was deleted is {@code OUTCOME_UNKNOWN}, and names the count.
   *
   * @param progressListener receives the count so far, on the client's I/O thread
   * @return the number of messages deleted
   */
  CompletableFuture<Long> purgeQueue(String queue, LongConsumer progressListener);

  /**
   * Does the same, but fails with {@code CONFLICT} unless {@link QueueInfo#id} is {@code queueId}.
   */
  CompletableFuture<Long> purgeQueue(String queue, int queueId, LongConsumer progressListener);

  /**
   * Moves the messages that are in a dead-letter queue, with their IDs and without the headers that
   * dead-lettering added. A message that fails again is not moved again. Once the queues are found,
   * a failure is part of the result.
   *
   * @param progressListener receives the count so far, on the client's I/O thread
   */
  CompletableFuture<RedriveResult> redriveMessages(
      String deadLetterQueue, RedriveOptions options, LongConsumer progressListener);

  /**
   * Starts a redrive and returns {@link RedriveResult#getMovedCountOrThrow}. After a failure, some
   * messages may have been moved.
   *
   * @param targetQueue the destination, or null for the queue in which each message failed
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback only passes a cancellation on.
  default CompletableFuture<Long> redriveMessages(
      String deadLetterQueue,
      @Nullable String targetQueue,
      long maxCount,
      LongConsumer progressListener) {
    RedriveOptions options =
        RedriveOptions.DEFAULT.withTargetQueue(targetQueue).withMaxCount(maxCount);
    CompletableFuture<RedriveResult> redrive =
        redriveMessages(deadLetterQueue, options, progressListener);
    CompletableFuture<Long> movedCount = redrive.thenApply(RedriveResult::getMovedCountOrThrow);
    movedCount.whenComplete((count, failure) -> redrive.cancel(false));
    return movedCount;
  }
}
