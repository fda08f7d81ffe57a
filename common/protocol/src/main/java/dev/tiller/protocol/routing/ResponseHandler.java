package dev.tiller.protocol.routing;

import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Response;
import java.util.List;

/**
 * Receives a subscription's deliveries and exactly one final response to any request, on the
 * caller's loop and never inline. A lost connection yields {@code OUTCOME_UNKNOWN}, or {@code
 * UNAVAILABLE} if the request was never written.
 */
public interface ResponseHandler {
  /** Learns that the caller has given up on an unanswered attempt. */
  interface TimeoutListener {
    void onAttemptTimedOut();
  }

  /** Receives the final response. */
  void onResponse(Response response);

  /** Returns whether the request needs no pings of its connection to learn of a failed broker. */
  default boolean canWaitWithoutPings() {
    return false;
  }

  /**
   * Called with each attempt. A handler with a timeout calls {@code listener} if the timeout finds
   * the attempt unanswered, so that later requests go to another broker.
   */
  default void setTimeoutListener(TimeoutListener listener) {}

  default void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {}
}
