package dev.tiller.shard;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;

/**
 * A request and the way to answer it, owned by the loop that handles it. A response is sent at
 * once, so one that depends on replicated state belongs in {@link RowStore#afterCommit}.
 */
public interface Call {
  /** Returns the request. Its {@code bytes} fields are slices of a whole frame. */
  Request getRequest();

  /**
   * Frees the request's memory before a long wait for the response. {@link #getRequest} must not be
   * called afterwards.
   */
  default void releaseRequest() {}

  /** Returns who made the request. */
  Principal getPrincipal();

  /** Returns the IP address from which the request came, or the empty string if there is none. */
  default String getRemoteHost() {
    return "";
  }

  /**
   * Sends a response, filling in the request ID. Unless it is partial, it ends the call, after
   * which responses are ignored. Every call must end, including one with request ID 0.
   */
  void respond(Response.Builder response);

  /** Returns whether the caller reads so slowly that no more deliveries should be made for now. */
  default boolean isBackPressured() {
    return false;
  }

  /** Sets the action to run on the handling loop if the connection closes before the call ends. */
  void setDisconnectHandler(Runnable handler);

  /** Ends the call with a failure. */
  default void fail(Failure failure) {
    respond(Response.newBuilder().setFailure(failure));
  }

  /** Ends the call with a failure. */
  default void fail(FailureCode code, String detail) {
    fail(Failures.create(code, detail));
  }
}
