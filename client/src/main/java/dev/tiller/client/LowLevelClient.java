package dev.tiller.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The individual operations. They keep no state in the client, so one process may commit what
 * another received. Each retries until {@link ClientBuilder#requestTimeout}. After {@link
 * ErrorCode#OUTCOME_UNKNOWN}, repeating a send or commit with the same arguments is safe. It is
 * thread-safe, never blocks, and reports invalid arguments through the future.
 */
public interface LowLevelClient {
  /** Opens a producer name without a previous epoch. A deleted name starts again at sequence 1. */
  default CompletableFuture<ProducerSession> openProducer(String name) {
    return openProducer(name, 0);
  }

  /**
   * Starts a new epoch of a producer name, which fences the earlier ones. It fails with {@link
   * ErrorCode#SESSION_EXPIRED} if the name was deleted or reset since {@code previousEpoch}.
   *
   * @param previousEpoch any earlier epoch of the name, or 0 on first use
   */
  CompletableFuture<ProducerSession> openProducer(String name, long previousEpoch);

  /**
   * Opens a deleted or unused producer name at {@code nextSequence}. Lower sequences then count as
   * stored. It fails with {@link ErrorCode#CONFLICT} if the name has stored messages and has
   * another next sequence.
   */
  CompletableFuture<ProducerSession> resetProducer(String name, long nextSequence);

  /**
   * Opens a session that needs no name. It can send to any queue.
   *
   * @param queue the main destination, on one of whose shards the session is kept, or null
   */
  CompletableFuture<AnonymousSession> openAnonymousSession(@Nullable String queue);

  /**
   * Deletes an anonymous session, if it exists. After that, none of its unanswered sends can still
   * be stored.
   */
  CompletableFuture<Void> closeAnonymousSession(String producerId);

  /**
   * Sends messages with consecutive sequences. A refusal stores none of them and consumes no
   * sequence. Wait for the result before sending higher sequences.
   *
   * @param producerId a producer name, {@link ProducerSession#id}, {@link AnonymousSession#id} or
   *     {@link SendReceipt#producerId}
   * @return one receipt per message
   */
  CompletableFuture<List<SendReceipt>> send(
      String producerId, long epoch, long firstSequence, List<Message> messages);

  /**
   * Leases ready messages. The list is empty if none became ready within the wait time. Cancelling
   * the future ends the wait, and returns leased messages without counting an attempt.
   */
  CompletableFuture<List<Delivery>> receive(String queue, ReceiveOptions options);

  /**
   * Acknowledges a message, changes its key's state and stores outputs, in one step. A commit that
   * is refused for its content leaves the lease valid.
   */
  default CompletableFuture<CommitReceipt> commit(
      String lease, StateChange stateChange, List<Message> outputs) {
    return commit(lease, 1, stateChange, outputs);
  }

  /**
   * Commits consecutive messages of one key and one receive in one step. Repeat it only with the
   * same {@code messageCount}.
   *
   * @param lease the lease of the first message
   */
  default CompletableFuture<CommitReceipt> commit(
      String lease, int messageCount, StateChange stateChange, List<Message> outputs) {
    return commit(lease, messageCount, stateChange, outputs, List.of());
  }

  /** Also changes the key's timers in the same step, in the order of {@code timers}. */
  CompletableFuture<CommitReceipt> commit(
      String lease,
      int messageCount,
      StateChange stateChange,
      List<Message> outputs,
      List<TimerChange> timers);

  /** Returns an unprocessed message, and the later ones of its key, without counting an attempt. */
  CompletableFuture<Void> release(String lease);

  /**
   * Extends a lease.
   *
   * @param leaseDuration the time from now, or zero for the longer of the queue's setting and the
   *     lease's first duration
   * @return the time until the new deadline, which is shorter near the queue's maximum hold time
   */
  CompletableFuture<Duration> renew(String lease, Duration leaseDuration);

  /**
   * Ends a lease as a failed attempt. The message stays at the head of its key.
   *
   * @param delay the time until the next delivery, or null for the queue's backoff
   * @param error a description for operators, which may be empty
   */
  CompletableFuture<Void> nack(String lease, @Nullable Duration delay, String error);

  /** Ends a lease as {@link Transaction#defer} does. */
  CompletableFuture<Void> defer(String lease, Duration delay);

  /** Ends a lease as {@link Transaction#deadLetter} does. */
  CompletableFuture<Void> deadLetter(String lease, String error);

  /** Ends a lease as {@link Transaction#park} does. */
  CompletableFuture<Void> park(String lease, String error);

  /** Reads a key's state. The read is linearizable. */
  CompletableFuture<Optional<byte[]>> readState(String queue, String key);
}
