package dev.tiller.broker.request;

import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import org.jspecify.annotations.Nullable;

/**
 * A request from a connection. It is created on the connection's loop and then owned by another.
 */
final class ConnectionCall implements Call {
  private final RequestConnection connection;
  private final BrokerLoop handlingLoop;
  private final Request request;
  private final int reservedBytes;
  private final long arrivalNanos;
  private @Nullable Runnable disconnectHandler;
  private @Nullable HostedService service;
  private boolean ended;

  /** The call's index among its service's open calls. */
  private int openIndex;

  ConnectionCall(
      RequestConnection connection, BrokerLoop handlingLoop, Request request, int reservedBytes) {
    this.connection = connection;
    this.handlingLoop = handlingLoop;
    this.request = request;
    this.reservedBytes = reservedBytes;
    arrivalNanos = connection.getLastFrameNanos();
  }

  @Override
  public Request getRequest() {
    return request;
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
    Response response = builder.setRequestId(request.getRequestId()).build();
    if (!response.getPartial()) {
      endCall();
    }
    handlingLoop.runOn(
        connection.getLoop(),
        () -> connection.sendResponse(request, response, reservedBytes, arrivalNanos));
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

  private void endCall() {
    ended = true;
    if (service != null) {
      service.removeOpenCall(openIndex);
    }
    if (disconnectHandler != null) {
      connection.removeDisconnectListener(handlingLoop, this);
    }
  }
}
