package dev.tiller.client.proxy.spi;

/** Bounds the responses that the operations of one proxied request hold. Must be thread-safe. */
public interface ResponseBudget {
  /** Under pressure, a probe or lookup that exceeds its round trip by this needs retry memory. */
  long UNRESERVED_WAIT_MS = 500;

  /**
   * Accounts for a response that an operation keeps.
   *
   * @param objectCount the messages, strings and byte arrays in it
   * @throws dev.tiller.client.TillerException if there is no memory for it. A receive then returns
   *     the response's messages to their queue.
   */
  void reserveResponse(long contentBytes, long objectCount);

  /** Returns whether a list should end before its next page. */
  boolean isFull();

  /** Returns whether the request only reads and its caller has left, so that it needs no retry. */
  default boolean isAbandoned() {
    return false;
  }

  /** Returns whether the proxy has no memory to spare for requests that get no answer. */
  default boolean isUnderPressure() {
    return false;
  }

  /** Returns whether the request may keep its memory while its operations retry. Idempotent. */
  default boolean tryReserveRetryMemory() {
    return true;
  }

  /**
   * Returns whether an operation may keep the request's memory while it waits for {@code
   * destinations}.
   */
  default boolean tryAcquireDestinations(DestinationSet destinations) {
    return true;
  }

  /** Undoes one successful call of {@link #tryAcquireDestinations}. */
  default void releaseDestinations(DestinationSet destinations) {}
}
