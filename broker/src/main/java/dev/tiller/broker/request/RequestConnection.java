package dev.tiller.broker.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.broker.connection.ClientResources;
import dev.tiller.broker.connection.FrameReceiver;
import dev.tiller.broker.connection.FrameSize;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FrameBatcher;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ResponseFrame;
import dev.tiller.shard.Principal;
import dev.tiller.transport.Connection;
import dev.tiller.transport.Frames;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An authenticated connection that carries requests. Owned by the connection's loop. */
final class RequestConnection implements FrameReceiver {

  private static final int WRITABILITY_POLL_MS = 2;

  private final Connection connection;
  private final BrokerLoop loop;
  private final Principal principal;
  private final String remoteHost;
  private final RequestDispatcher dispatcher;
  private final FrameBatcher<Response> batcher;

  /** One set per loop, which only that loop uses. */
  private final List<Set<ConnectionCall>> disconnectListeners = new ArrayList<>();

  private final MemoryPool.Account requestMemory;

  /** For the requests of a refused frame that have no ID, and so cannot be refused. */
  private final MemoryPool.Account oneWayMemory;

  private final ReadAdmission reads;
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
    reads = new ReadAdmission(loop.getEventLoop(), resources.reads(), dispatcher::dispatchCall);
    batcher =
        new FrameBatcher<>(loop.getEventLoop(), dispatcher.getFrameSpacing(), this::writeFrame);
    dispatcher.getLoops().forEach(unused -> disconnectListeners.add(new LinkedHashSet<>()));
  }

  @Override
  public void onFrame(SharedBuffer buffer) throws InvalidProtocolBufferException {
    ByteString frame = buffer.copyToByteString();
    lastFrameNanos = loop.getEventLoop().getMonotonicNanos();
    if (principal.isBroker()) {
      // The windows of the sending broker bound its requests.
      parseRequests(frame).forEach(request -> admitCall(new ConnectionCall(this, request, null)));
    } else if (!tryAdmitFrame(frame, requestMemory)
        && !tryAdmitFrame(refuseRequests(frame), oneWayMemory)) {
      connection.close();
    }
  }

  @Override
  public void onClosed() {
    closed = true;
    backPressured = true;
    for (BrokerLoop handlingLoop : dispatcher.getLoops()) {
      loop.runOn(handlingLoop, () -> notifyDisconnectListeners(handlingLoop));
    }
  }

  BrokerLoop getLoop() {
    return loop;
  }

  ReadAdmission getReads() {
    return reads;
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

  void sendResponse(Response response, int transferBytes, long arrivalNanos) {

    if (response.getRequestId() != 0 && !closed) {
      batcher.recordResponse(response, arrivalNanos);
      // One small response releases all the commits of a large transfer.
      batcher.add(response, transferBytes);
    }
  }

  /** Call it on {@code handlingLoop}. */
  void addDisconnectListener(BrokerLoop handlingLoop, ConnectionCall call) {
    disconnectListeners.get(handlingLoop.getIndex()).add(call);
    if (closed) {
      handlingLoop.getEventLoop().execute(() -> notifyDisconnectListeners(handlingLoop));
    }
  }

  /** Call it on {@code handlingLoop}. */
  void removeDisconnectListener(BrokerLoop handlingLoop, ConnectionCall call) {
    disconnectListeners.get(handlingLoop.getIndex()).remove(call);
  }

  private void notifyDisconnectListeners(BrokerLoop handlingLoop) {
    Set<ConnectionCall> listeners = disconnectListeners.get(handlingLoop.getIndex());
    List<ConnectionCall> calls = List.copyOf(listeners);
    listeners.clear();
    calls.forEach(ConnectionCall::onDisconnect);
  }

  private static List<Request> parseRequests(ByteString frame)
      throws InvalidProtocolBufferException {
    return Frames.parseAliased(RequestFrame.parser(), frame).getRequestsList();
  }

  private boolean tryAdmitFrame(ByteString frame, MemoryPool.Account account)
      throws InvalidProtocolBufferException {
    long heapBytes = FrameSize.measureFrame(frame);
    if (!account.tryReserve(heapBytes)) {
      return false;
    }
    List<Request> requests = List.of();
    try {
      requests = parseRequests(frame);
    } finally {
      if (requests.isEmpty()) {
        account.releaseBytes(heapBytes);
      }
    }
    FrameReservation reservation = new FrameReservation(loop, account, heapBytes, requests);
    for (Request request : requests) {
      admitCall(new ConnectionCall(this, request, reservation));
    }
    return true;
  }

  /** Refuses the requests that have an ID, and returns a frame of the others. */
  private ByteString refuseRequests(ByteString frame) throws InvalidProtocolBufferException {
    Response.Builder refusal =
        Failures.createResponse(FailureCode.OVERLOADED, "the broker's memory for requests is full");
    return RequestIds.extractIds(
        frame,
        requestId -> sendResponse(refusal.setRequestId(requestId).build(), 0, lastFrameNanos));
  }

  private void admitCall(ConnectionCall call) {
    Request request = call.getRequest();
    ByteBudget budget = dispatcher.findBudget(request);
    if (principal.isRevoked()) {
      call.fail(Failures.TOKEN_REVOKED);
    } else if (request.hasOpenSession() && !principal.hasRightOnAnyQueue(Principal.Right.SEND)) {
      call.fail(FailureCode.PERMISSION_DENIED, "opening a producer needs a send right");
    } else if (budget != null && !call.tryReserve(budget)) {
      String kind = request.hasSend() ? "sends" : "commits";
      call.fail(FailureCode.OVERLOADED, "the broker's memory for pending " + kind + " is full");
    } else if (!principal.isBroker() && ReadAdmission.getResponseBytes(request) > 0) {
      reads.addCall(call);
    } else {
      dispatcher.dispatchCall(call);
    }
  }

  private void writeFrame(List<Response> responses) {
    connection.send(ResponseFrame.newBuilder().addAllResponses(responses).build());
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
