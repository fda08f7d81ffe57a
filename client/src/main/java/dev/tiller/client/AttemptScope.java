package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** A result of {@link Interceptor#onHandle} that also learns how the attempt has ended. */
public interface AttemptScope extends AutoCloseable {
  /**
   * Runs once, on the client's callback thread, unless the handler outlives the client. For a
   * handler that decides to commit, that is after the commit.
   *
   * @param error what the handler threw or the commit's failure, and otherwise null
   */
  void onOutcome(AttemptOutcome outcome, @Nullable Throwable error);
}
