package dev.tiller.shard;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.buffer.SharedBuffer;

/**
 * A request and the way to answer it, owned by the loop that handles it. A response is sent at
 * once, so one that depends on replicated state belongs in {@link RowStore#afterCommit}.
 */
public interface Call {
  /** Returns the request. Its {@code bytes} fields are slices of a whole frame. */
  Request getRequest();

  /** Returns a commit, whose buffers are valid until {@link #releaseRequest} or the call's end. */
  default CommitView getCommit() {
    dev.tiller.protocol.wire.Commit commit = getRequest().getCommit();
    return new CommitView(
        commit.getOutputsList().stream().map(MessageView::copyOf).toList(),
        LeaseView.copyOf(commit.getLease()),
        commit.getFirstIndex(),
        commit.getMessageCount(),
        commit.getChainedState(),
        commit.getDeleteState(),
        commit.hasState() ? SharedBuffer.copyOf(commit.getState()) : null);
  }

  /** Returns a send, whose buffers are valid until {@link #releaseRequest} or the call's end. */
  default SendView getSend() {
    dev.tiller.protocol.wire.Send send = getRequest().getSend();
    return new SendView(
        send.getMessagesList().stream().map(MessageView::copyOf).toList(),
        send.getSession(),
        send.getEpoch(),
        send.getFirstSequence(),
        send.getWaitingCount());
  }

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

  /** Ends the call with a response, such as a constant of {@link Responses}. */
  default void respond(Response response) {
    respond(response.toBuilder());
  }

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
