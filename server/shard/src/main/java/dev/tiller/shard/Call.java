package dev.tiller.shard;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.GrantWriter;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;

/**
 * A request and the way to answer it, owned by the loop that handles it. A response is sent at
 * once, so one that depends on replicated state belongs in {@link RowStore#afterCommit}.
 */
public interface Call {
  /**
   * Returns the request, whose buffers are valid until {@link #releaseRequest} or the call's end.
   */
  RequestBody getBody();

  /** Returns the shard for which the request is meant. */
  int getShardId();

  /** Returns the Protocol Buffers request, which has no body if the request is packed. */
  default Request getRequest() {
    return ProtobufRequest.unwrapRequest(getBody());
  }

  /** Returns the body, which must be a commit. */
  default CommitView getCommit() {
    return (CommitView) getBody();
  }

  /** Returns the body, which must be a send. */
  default SendView getSend() {
    return (SendView) getBody();
  }

  /**
   * Frees the request's memory before a long wait for the response. {@link #getBody} must not be
   * called afterwards.
   */
  default void releaseRequest() {}

  /**
   * Moves the memory that is reserved for the response to the pool for reads that wait, where it
   * delays no other read. If that pool is full, it returns false, and the wait must be short.
   */
  default boolean tryReserveWait() {
    return true;
  }

  /** Returns who made the request. */
  Principal getPrincipal();

  /** Returns the IP address from which the request came, or the empty string if there is none. */
  default String getRemoteHost() {
    return "";
  }

  /**
   * Ends the call. Later responses are ignored. Every call must end, including one with request ID
   * 0.
   */
  void respond(Response response);

  default void respond(Response.Builder response) {
    respond(response.build());
  }

  /** Sends a subscription {@code grants}, borrowed from a {@link GrantWriter}. The call goes on. */
  void sendDeliveries(SubscriptionStatus status, EncodedGrants grants);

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
