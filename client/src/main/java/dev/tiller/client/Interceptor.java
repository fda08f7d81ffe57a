package dev.tiller.client;

/**
 * Observes and changes the messages of a client's producers and workers, but not those of its
 * low-level operations. It must be thread-safe. An exception fails the send or the handler's
 * attempt.
 */
public interface Interceptor {
  /** Changes nothing. */
  Interceptor NONE = new Interceptor() {};

  /** Returns the message that a producer sends instead. It runs on the thread that calls send. */
  default Message onSend(Message message) {
    return message;
  }

  /**
   * Does {@link #onSend} for an idempotent send. Its repeat fails with {@code CONFLICT} if the
   * results differ in more than the headers {@code traceparent}, {@code tracestate} and {@code
   * baggage}.
   */
  default Message onIdempotentSend(Message message) {
    return onSend(message);
  }

  /**
   * Runs on a handler's thread before the handler.
   *
   * @return a scope that is closed on the same thread when the handler returns or throws. An {@link
   *     AttemptScope} also learns the outcome.
   */
  default AutoCloseable onHandle(ReceivedMessage message) {
    return () -> {};
  }

  /** Returns the output to commit instead. It runs on the thread that adds the output. */
  default Message onOutput(ReceivedMessage input, Message output) {
    return onSend(output);
  }
}
