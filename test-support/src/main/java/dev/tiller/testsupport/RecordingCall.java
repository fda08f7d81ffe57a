package dev.tiller.testsupport;

import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A call that keeps its responses. */
public final class RecordingCall implements Call {
  private final Request request;
  private final Principal principal;
  private final Consumer<Response> listener;
  private final List<Response> responses = new ArrayList<>();
  private Runnable disconnectHandler = () -> {};
  private boolean requestReleased;

  public RecordingCall(Request request, Principal principal) {
    this(request, principal, response -> {});
  }

  /** Creates a call that also passes each response to {@code listener}. */
  public RecordingCall(Request request, Principal principal, Consumer<Response> listener) {
    this.request = request;
    this.principal = principal;
    this.listener = listener;
  }

  @Override
  public Request getRequest() {
    if (requestReleased) {
      throw new IllegalStateException("the request was released");
    }
    return request;
  }

  @Override
  public void releaseRequest() {
    requestReleased = true;
  }

  public boolean isRequestReleased() {
    return requestReleased;
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public void respond(Response.Builder builder) {
    if (!isEnded()) {
      Response response = builder.setRequestId(request.getRequestId()).build();
      responses.add(response);
      listener.accept(response);
    }
  }

  @Override
  public void setDisconnectHandler(Runnable handler) {
    disconnectHandler = handler;
  }

  /** Acts as if the caller's connection closed. */
  public void disconnect() {
    if (!isEnded()) {
      disconnectHandler.run();
    }
  }

  public List<Response> getResponses() {
    return List.copyOf(responses);
  }

  /** Returns whether the call has had its final response. */
  public boolean isEnded() {
    return !responses.isEmpty() && !responses.get(responses.size() - 1).getPartial();
  }

  /** Returns the final response, which must exist. */
  public Response getFinalResponse() {
    if (!isEnded()) {
      throw new IllegalStateException("no final response to " + request.getBodyCase());
    }
    return responses.get(responses.size() - 1);
  }
}
