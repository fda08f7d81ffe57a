package dev.tiller.broker.request;

import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.transport.IntrusiveList;
import dev.tiller.transport.MemoryPool;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request from a connection. It is created on the connection's loop and then owned by another.
 */
final class ConnectionCall extends IntrusiveList.Node<ConnectionCall> implements Call {
  private final RequestConnection connection;

  private final long requestId;
  private final int shardId;
  private final int bodyBytes;
  private final long arrivalNanos;
  private final int callBytes;

  private final FrameReservation frame;

  private BrokerLoop handlingLoop;

  /** The memory that {@link ReadAdmission} has reserved for the response. */
  private int responseBytes;

  private @Nullable ReadAdmission admission;

  /** Has replaced that reservation, if the call has waited. */
  private MemoryPool.@Nullable Account waitMemory;

  /** The budget in which the request's size is reserved until it is released or answered. */
  private @Nullable ByteBudget budget;

  private @Nullable RequestBody body;
  private @Nullable Runnable disconnectHandler;
  private @Nullable HostedService service;
  private boolean released;
  private boolean ended;

  /** The call's index among its service's open calls. */
  private int openIndex;

  /** Decodes the request whose header {@code reader} has read. */
  ConnectionCall(RequestConnection connection, RequestReader reader, FrameReservation frame) {
    this.connection = connection;
    this.frame = frame;
    body = reader.decodeBody();
    handlingLoop = connection.getLoop();
    callBytes = FrameReservation.getCallBytes(body);
    requestId = reader.getRequestId();
    shardId = reader.getShardId();
    bodyBytes = reader.getBodyBytes();
    arrivalNanos = connection.getLastFrameNanos();
  }

  @Override
  public RequestBody getBody() {
    return Objects.requireNonNull(body, "the request was released");
  }

  @Override
  public int getShardId() {
    return shardId;
  }

  @Override
  public void releaseRequest() {
    releaseMemory();
    body = null;
  }

  @Override
  public boolean tryReserveWait() {
    if (admission == null || ended) {
      return true;
    }
    MemoryPool.Account account = connection.getWaitingReadPool().openExactAccount();
    if (!account.tryReserve(responseBytes)) {
      return false;
    }
    waitMemory = account;
    admission.releaseResponseLater(responseBytes);
    admission = null;
    return true;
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
  public void respond(Response response) {
    if (ended) {
      return;
    }
    endCall();
    if (requestId != 0 || callBytes > 0) {
      handlingLoop.runOn(connection.getLoop(), () -> sendResponse(response));
    }
  }

  @Override
  public void sendDeliveries(SubscriptionStatus status, EncodedGrants grants) {
    if (!ended) {
      grants.retain();
      handlingLoop.runOn(
          connection.getLoop(),
          () -> {
            connection.sendDeliveries(requestId, status, grants);
            grants.release();
          });
    }
  }

  @Override
  public void setDisconnectHandler(Runnable handler) {
    if (!ended) {
      connection.removeDisconnectListener(handlingLoop, this);
      disconnectHandler = handler;
      connection.addDisconnectListener(handlingLoop, this);
    }
  }

  void replaceBody(RequestBody newBody) {
    body = newBody;
  }

  RequestConnection getConnection() {
    return connection;
  }

  /** Returns the loop that owns the call. */
  BrokerLoop getLoop() {
    return handlingLoop;
  }

  /** Passes the call to {@code targetLoop}, which then runs {@code handler}. */
  void moveToLoop(BrokerLoop targetLoop, Runnable handler) {
    handlingLoop = targetLoop;
    connection.getLoop().runOn(targetLoop, handler);
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  void setResponseBytes(ReadAdmission admission, int responseBytes) {
    this.admission = admission;
    this.responseBytes = responseBytes;
  }

  boolean tryReserve(ByteBudget requestBudget) {
    budget = requestBudget.tryReserve(bodyBytes) ? requestBudget : null;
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
    // One small response releases all the commits of a large transfer.
    connection.sendResponse(requestId, response, response.hasTransfer() ? bodyBytes : 0);
    frame.releaseBytes(callBytes);
    if (admission != null) {
      admission.releaseResponse(responseBytes);
    } else if (waitMemory != null) {
      waitMemory.releaseAll();
    }
  }

  private void releaseMemory() {
    if (released) {
      return;
    }
    released = true;
    if (budget != null) {
      budget.release(bodyBytes);
    }
    frame.releaseRequest(handlingLoop);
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
