package dev.tiller.broker.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.broker.connection.FrameReceiver;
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
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An authenticated connection that carries requests. Owned by the connection's loop. */
final class RequestConnection implements FrameReceiver {
  private static final int MAX_OPEN_CALLS = 1 << 20;
  private static final int WRITABILITY_POLL_MS = 2;

  private final Connection connection;
  private final BrokerLoop loop;
  private final Principal principal;
  private final RequestDispatcher dispatcher;
  private final FrameBatcher<Response> batcher;

  /** One set per loop, which only that loop uses. */
  private final List<Set<ConnectionCall>> disconnectListeners = new ArrayList<>();

  private int openCallCount;
  private long lastFrameNanos;
  private volatile boolean backPressured;
  private volatile boolean closed;

  RequestConnection(
      Connection connection, BrokerLoop loop, Principal principal, RequestDispatcher dispatcher) {
    this.connection = connection;
    this.loop = loop;
    this.principal = principal;
    this.dispatcher = dispatcher;
    batcher =
        new FrameBatcher<>(loop.getEventLoop(), dispatcher.getFrameSpacing(), this::writeFrame);
    dispatcher.getLoops().forEach(unused -> disconnectListeners.add(new LinkedHashSet<>()));
  }

  @Override
  public void onFrame(ByteString frame) throws InvalidProtocolBufferException {
    lastFrameNanos = loop.getEventLoop().getMonotonicNanos();
    for (Request request : Frames.parseAliased(RequestFrame.parser(), frame).getRequestsList()) {
      openCallCount++;
      admitRequest(request);
    }
  }

  @Override
  public void onClosed() {
    closed = true;
    for (BrokerLoop handlingLoop : dispatcher.getLoops()) {
      loop.runOn(handlingLoop, () -> notifyDisconnectListeners(handlingLoop));
    }
  }

  BrokerLoop getLoop() {
    return loop;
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
    if (!response.getPartial()) {
      openCallCount--;
    }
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

  private void admitRequest(Request request) {
    ByteBudget budget = dispatcher.findBudget(request);
    if (principal.isRevoked()) {
      refuseRequest(request, FailureCode.UNAUTHENTICATED, "the token was revoked");
    } else if (request.hasOpenSession() && !principal.hasRightOnAnyQueue(Principal.Right.SEND)) {
      refuseRequest(
          request, FailureCode.PERMISSION_DENIED, "opening a producer needs a send right");
    } else if (openCallCount > MAX_OPEN_CALLS && request.getRequestId() != 0) {
      refuseRequest(
          request,
          FailureCode.OVERLOADED,
          "the connection has " + MAX_OPEN_CALLS + " unanswered requests");
    } else if (budget != null && !budget.tryReserve(request.getSerializedSize())) {
      String kind = request.hasSend() ? "sends" : "commits";
      refuseRequest(
          request, FailureCode.OVERLOADED, "the broker's memory for pending " + kind + " is full");
    } else {
      dispatcher.dispatchRequest(this, request, budget);
    }
  }

  private void refuseRequest(Request request, FailureCode code, String detail) {
    Response.Builder response = Failures.createResponse(code, detail);
    sendResponse(response.setRequestId(request.getRequestId()).build(), 0, lastFrameNanos);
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
