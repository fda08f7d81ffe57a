package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** Receives a worker's errors, on the client's callback thread. */
@FunctionalInterface
public interface FailureListener {
  /**
   * Called for each exception of a handler, and each failed commit or subscription.
   *
   * @param message the message concerned, or null if there is none
   */
  void onFailure(@Nullable ReceivedMessage message, Throwable error);
}
