package dev.tiller.broker.request;

import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request from a connection. It is created on the connection's loop and then owned by another.
 */
final class ConnectionCall implements Call {
  private final RequestConnection connection;
  private final BrokerLoop handlingLoop;
  private final long requestId;
  private final int transferBytes;
  private final long arrivalNanos;

  /** The budget in which the request's size is reserved until it is released or answered. */
  private @Nullable ByteBudget budget;

  private @Nullable Request request;
  private @Nullable Runnable disconnectHandler;
  private @Nullable HostedService service;
  private boolean ended;

  /** The call's index among its service's open calls. */
  private int openIndex;

  ConnectionCall(
      RequestConnection connection,
      BrokerLoop handlingLoop,
      Request request,
      @Nullable ByteBudget budget) {
    this.connection = connection;
    this.handlingLoop = handlingLoop;
    this.request = request;
    this.budget = budget;
    requestId = request.getRequestId();
    transferBytes = request.getTransfer().getSerializedSize();
    arrivalNanos = connection.getLastFrameNanos();
  }

  @Override
  public Request getRequest() {
    return Objects.requireNonNull(request, "the request was released");
  }

  @Override
  public void releaseRequest() {
    releaseBudget();
    request = null;
  }

  @Override
  public Principal getPrincipal() {
    return connection.getPrincipal();
  }

  @Override
  public boolean isBackPressured() {
    return connection.isBackPressured();
  }

  @Override
  public void respond(Response.Builder builder) {
    if (ended) {
      return;
    }
    Response response = builder.setRequestId(requestId).build();
    if (!response.getPartial()) {
      endCall();
    }
    handlingLoop.runOn(
        connection.getLoop(), () -> connection.sendResponse(response, transferBytes, arrivalNanos));
  }

  @Override
  public void setDisconnectHandler(Runnable handler) {
    if (!ended) {
      disconnectHandler = handler;
      connection.addDisconnectListener(handlingLoop, this);
    }
  }

  void onDisconnect() {
    if (!ended && disconnectHandler != null) {
      disconnectHandler.run();
    }
  }

  void attachToService(HostedService service, int openIndex) {
    this.service = service;
    this.openIndex = openIndex;
  }

  private void releaseBudget() {
    if (budget != null) {
      budget.release(getRequest().getSerializedSize());
      budget = null;
    }
  }

  private void endCall() {
    ended = true;
    releaseBudget();
    if (service != null) {
      service.removeOpenCall(openIndex);
    }
    if (disconnectHandler != null) {
      connection.removeDisconnectListener(handlingLoop, this);
    }
  }
}
