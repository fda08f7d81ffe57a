package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** A result of {@link Interceptor#onHandle} that also learns how the attempt has ended. */
public interface AttemptScope extends AutoCloseable {
  /**
   * Runs once, on the client's callback thread, unless the handler outlives the client. Unless the
   * handler fails or abandons the message, that is after the result of its commit or nack.
   *
   * @param error what the handler threw or the failure of its commit or nack, and otherwise null
   */
  void onOutcome(AttemptOutcome outcome, @Nullable Throwable error);
}
