package dev.tiller.broker.request;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.broker.connection.ClientResources;
import dev.tiller.broker.connection.FrameReceiver;
import dev.tiller.broker.connection.FrameSize;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.FrameBatcher;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Principal;
import dev.tiller.transport.Connection;
import dev.tiller.transport.IntrusiveList;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An authenticated connection that carries requests. Owned by the connection's loop. */
final class RequestConnection implements FrameReceiver {

  private static final int WRITABILITY_POLL_MS = 2;
  private static final Response MEMORY_FULL =
      Failures.createResponse(FailureCode.OVERLOADED, "the broker's memory for requests is full")
          .build();

  private final Connection connection;
  private final BrokerLoop loop;
  private final Principal principal;
  private final String remoteHost;
  private final RequestDispatcher dispatcher;
  private final FrameBatcher batcher;

  /** One list per loop, which only that loop uses. */
  private final List<IntrusiveList<ConnectionCall>> disconnectListeners = new ArrayList<>();

  private final MemoryPool.Account requestMemory;

  /** For the requests of a refused frame that have no ID, and so cannot be refused. */
  private final MemoryPool.Account oneWayMemory;

  private final ReadAdmission reads;
  private final MemoryPool waitingReadPool;
  private long lastFrameNanos;
  private volatile boolean backPressured;
  private volatile boolean closed;

  RequestConnection(
      Connection connection,
      BrokerLoop loop,
      Principal principal,
      RequestDispatcher dispatcher,
      ClientResources resources) {
    this.connection = connection;
    this.loop = loop;
    this.principal = principal;
    remoteHost = connection.getRemoteHost();
    this.dispatcher = dispatcher;
    requestMemory = resources.requests().openAccount();
    oneWayMemory = resources.requests().openAccount();
    waitingReadPool = resources.waitingReads();
    reads = new ReadAdmission(loop.getEventLoop(), resources.reads(), dispatcher::dispatchCall);
    batcher = new FrameBatcher(loop.getEventLoop(), dispatcher.getFrameSpacing(), this::writeFrame);
    dispatcher.getLoops().forEach(unused -> disconnectListeners.add(new IntrusiveList<>()));
  }

  @Override
  public void onFrame(SharedBuffer frame) throws InvalidProtocolBufferException {
    lastFrameNanos = loop.getEventLoop().getMonotonicNanos();
    // The windows of a sending broker bound its requests.
    if (!tryAdmitFrame(frame, principal.isBroker() ? null : requestMemory)) {
      refuseFrame(frame);
    }
  }

  @Override
  public void onClosed() {
    closed = true;
    backPressured = true;
    dispatcher.getRevocationMonitor(loop).removeConnection(this);
    for (BrokerLoop handlingLoop : dispatcher.getLoops()) {
      loop.runOn(handlingLoop, () -> notifyDisconnectListeners(handlingLoop));
    }
  }

  void closeAsRevoked() {
    batcher.flush();
    connection.send(
        ConnectionStatus.newBuilder().setConnectionFailure(Failures.TOKEN_REVOKED).build());
    connection.close();
  }

  BrokerLoop getLoop() {
    return loop;
  }

  /** Callable on any loop. */
  MemoryPool getWaitingReadPool() {
    return waitingReadPool;
  }

  String getRemoteHost() {
    return remoteHost;
  }

  Principal getPrincipal() {
    return principal;
  }

  /** Callable on any loop. */
  boolean isBackPressured() {
    return backPressured;
  }

  /** Returns when the frame that is being dispatched arrived. */
  long getLastFrameNanos() {
    return lastFrameNanos;
  }

  void sendResponse(long requestId, Response response, int answeredBytes) {
    if (requestId != 0 && !closed) {
      batcher.addResponse(requestId, response, answeredBytes);
    }
  }

  void sendDeliveries(long requestId, SubscriptionStatus status, EncodedGrants grants) {
    // The shard has checked the token for each grant, but not for a report of its backlog.
    if (requestId != 0 && !closed && (grants.getLength() > 0 || !principal.isRevoked())) {
      batcher.addDeliveries(requestId, status, grants);
    }
  }

  /** Call it on {@code handlingLoop}. */
  void addDisconnectListener(BrokerLoop handlingLoop, ConnectionCall call) {
    disconnectListeners.get(handlingLoop.getIndex()).addLast(call);
    if (closed) {
      handlingLoop.getEventLoop().execute(() -> notifyDisconnectListeners(handlingLoop));
    }
  }

  /** Call it on {@code handlingLoop}. */
  void removeDisconnectListener(BrokerLoop handlingLoop, ConnectionCall call) {
    disconnectListeners.get(handlingLoop.getIndex()).remove(call);
  }

  private void notifyDisconnectListeners(BrokerLoop handlingLoop) {
    IntrusiveList<ConnectionCall> listeners = disconnectListeners.get(handlingLoop.getIndex());
    List<ConnectionCall> calls = listeners.stream().toList();
    listeners.clear();
    calls.forEach(ConnectionCall::onDisconnect);
  }

  private boolean tryAdmitFrame(SharedBuffer frame, MemoryPool.@Nullable Account account)
      throws InvalidProtocolBufferException {
    if (frame.getLength() == 0) {
      return true;
    }
    long reservedBytes = account == null ? 0 : FrameSize.measureFrame(frame);
    if (account != null && !account.tryReserve(reservedBytes)) {
      return false;
    }
    FrameReservation reservation = new FrameReservation(loop, frame, account);
    List<ConnectionCall> calls = new ArrayList<>();
    RequestReader reader = new RequestReader(frame);
    try {
      while (reader.readHeader()) {
        calls.add(new ConnectionCall(this, reader, reservation));
      }
    } catch (MalformedBufferException exception) {
      reservation.releaseBytes(reservedBytes);
      throw exception;
    }
    batcher.adoptInterval(reader.getFrameIntervalMs());
    reservation.retainFrame(calls, reservedBytes);
    calls.forEach(this::admitCall);
    return true;
  }

  /** Refuses the requests that have an ID, and admits the others or closes the connection. */
  private void refuseFrame(SharedBuffer frame) throws InvalidProtocolBufferException {
    SharedBuffer remainder =
        RequestIds.extractIds(frame, requestId -> sendResponse(requestId, MEMORY_FULL, 0));
    try {
      if (!tryAdmitFrame(remainder, oneWayMemory)) {
        connection.close();
      }
    } finally {
      remainder.release();
    }
  }

  private void admitCall(ConnectionCall call) {
    Request request = call.getRequest();
    ByteBudget budget = dispatcher.findBudget(call.getBody());
    if (principal.isRevoked()) {
      call.fail(Failures.TOKEN_REVOKED);
    } else if (request.hasOpenSession() && !principal.hasRightOnAnyQueue(Principal.Right.SEND)) {
      call.fail(FailureCode.PERMISSION_DENIED, "opening a producer needs a send right");
    } else if (budget != null && !call.tryReserve(budget)) {
      String kind = call.getBody() instanceof SendView ? "sends" : "commits";
      call.fail(FailureCode.OVERLOADED, "the broker's memory for pending " + kind + " is full");
    } else if (!principal.isBroker() && ReadAdmission.getResponseBytes(request) > 0) {
      reads.addCall(call);
    } else {
      dispatcher.dispatchCall(call);
    }
  }

  private void writeFrame(SharedBuffer frame) {
    connection.send(frame);
    if (!backPressured && !connection.isWritable()) {
      pollWritability();
    }
  }

  private void pollWritability() {
    backPressured = !connection.isWritable();
    if (backPressured && !closed) {
      loop.getEventLoop().schedule(WRITABILITY_POLL_MS, this::pollWritability);
    }
  }
}
