package dev.tiller.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Collects the effects of handling one message. When the handler finishes, the ack, the state and
 * the outputs are committed together. It is not thread-safe, and throws {@link
 * IllegalStateException} if it is changed after its handler has finished.
 */
public interface Transaction {
  /** Returns a copy of the key's state, with this transaction's change, or null if it is unset. */
  byte @Nullable [] getState();

  /**
   * Replaces the key's state with a copy of {@code state}.
   *
   * @throws TillerException if the message is unkeyed or the state is too large
   */
  void setState(byte[] state);

  /** Deletes the key's state. */
  void deleteState();

  /** Adds an output with no headers and no delay. See {@link #send(Message)}. */
  default void send(String queue, @Nullable String key, byte[] body) {
    send(Message.of(queue, key, body));
  }

  /**
   * Adds an output, which is stored if and only if the commit succeeds.
   *
   * @throws TillerException if the output is malformed, or it or the commit is too large
   */
  void send(Message message);

  /**
   * Sets or replaces a timer of the key, if and only if the commit succeeds. After {@code delay} it
   * becomes a message of the key, with {@link ReceivedMessage#timerName}.
   *
   * @throws TillerException if the message is unkeyed, or an argument is out of range
   */
  void setTimer(String name, Duration delay, byte[] body);

  /** Cancels a timer of the key, if it has one. It is not delivered even if it is already due. */
  void cancelTimer(String name);

  /**
   * Discards the effects and delivers the message again after {@code delay}. It counts as a failed
   * attempt, and later messages of the key wait.
   */
  void nack(Duration delay);

  /** Does what {@link #nack} does, without counting an attempt. */
  void defer(Duration delay);

  /**
   * Discards the effects and moves the message to the queue's dead-letter queue without further
   * attempts. If there is no such queue, the key is parked until there is one.
   *
   * @param reason a description for operators
   */
  void deadLetter(String reason);

  /**
   * Discards the effects and stops the key's deliveries until an operator retries or discards the
   * message, even if the queue has a dead-letter queue.
   *
   * @param reason a description for operators
   */
  void park(String reason);

  /** Discards the effects and lets the lease expire, as if the worker had crashed. */
  void abandon();

  /** Sets a listener for the outcome of this message's commit. */
  void onCommit(CommitListener listener);
}
