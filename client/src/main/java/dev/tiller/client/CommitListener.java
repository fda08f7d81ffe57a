package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** Receives the outcome of commits, on the client's callback thread. */
@FunctionalInterface
public interface CommitListener {
  /**
   * Called once for each message whose handler finished without throwing, nacking or abandoning.
   *
   * @param message the instance that the handler received
   * @param failure null if the effects are committed
   */
  void onOutcome(ReceivedMessage message, @Nullable TillerException failure);
}
