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

  private final long requestId;
  private final int transferBytes;
  private final long arrivalNanos;
  private final int callBytes;

  /** Null for the request of a broker. */
  private final @Nullable FrameReservation frame;

  private BrokerLoop handlingLoop;

  /** The memory that {@link ReadAdmission} has reserved for the response. */
  private int responseBytes;

  /** The budget in which the request's size is reserved until it is released or answered. */
  private @Nullable ByteBudget budget;

  private @Nullable Request request;
  private @Nullable Runnable disconnectHandler;
  private @Nullable HostedService service;
  private boolean released;
  private boolean ended;

  /** The call's index among its service's open calls. */
  private int openIndex;

  ConnectionCall(RequestConnection connection, Request request, @Nullable FrameReservation frame) {
    this.connection = connection;
    this.request = request;
    this.frame = frame;
    handlingLoop = connection.getLoop();
    callBytes = FrameReservation.getCallBytes(request);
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
    releaseMemory();
    request = null;
  }

  @Override
  public Principal getPrincipal() {
    return connection.getPrincipal();
  }

  @Override
  public String getRemoteHost() {
    return connection.getRemoteHost();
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
    handlingLoop.runOn(connection.getLoop(), () -> sendResponse(response));
  }

  @Override
  public void setDisconnectHandler(Runnable handler) {
    if (!ended) {
      disconnectHandler = handler;
      connection.addDisconnectListener(handlingLoop, this);
    }
  }

  /** Returns the loop that owns the call. */
  BrokerLoop getLoop() {
    return handlingLoop;
  }

  void setLoop(BrokerLoop handlingLoop) {
    this.handlingLoop = handlingLoop;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  void setResponseBytes(int responseBytes) {
    this.responseBytes = responseBytes;
  }

  boolean tryReserve(ByteBudget requestBudget) {
    budget = requestBudget.tryReserve(getRequest().getSerializedSize()) ? requestBudget : null;
    return budget != null;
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

  /** Runs on the connection's loop. */
  private void sendResponse(Response response) {
    connection.sendResponse(response, transferBytes, arrivalNanos);
    if (frame != null && !response.getPartial()) {
      frame.releaseCall(callBytes);
      if (responseBytes > 0) {
        connection.getReads().releaseResponse(responseBytes);
      }
    }
  }

  private void releaseMemory() {
    if (released) {
      return;
    }
    released = true;
    if (budget != null) {
      budget.release(getRequest().getSerializedSize());
    }
    if (frame != null) {
      frame.releaseRequest(handlingLoop);
    }
  }

  private void endCall() {
    ended = true;
    releaseMemory();
    if (service != null) {
      service.removeOpenCall(openIndex);
    }
    if (disconnectHandler != null) {
      connection.removeDisconnectListener(handlingLoop, this);
    }
  }
}
