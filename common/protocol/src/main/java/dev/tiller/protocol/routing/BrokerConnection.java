package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.packed.EncodedRequest;
import dev.tiller.protocol.packed.FrameBatcher;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.ResponseReader;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The requesting side of one connection: batches requests, matches responses and detects a silent
 * broker. It does not reconnect. Owned by one loop; callers bound their unanswered requests.
 */
final class BrokerConnection implements ConnectionHandler, ResponseReader.Listener {
  /** The wait for a large request that the broker, short of memory, has not begun to read. */
  private static final int MIN_BYTES_PER_MS = 1024;

  private static final RequestBody PING =
      ProtobufRequest.of(Request.newBuilder().setPing(Ping.getDefaultInstance()));

  /** The time beyond the round trip in which a deposed leader must answer a ping. */
  private static final int DEPOSED_PING_TIMEOUT_MS = 50;

  /**
   * A connection that could wait without pings sends one per this many frames of deliveries, so the
   * failure of a busy link is still detected within the silence timeout.
   */
  private static final int DELIVERIES_PER_PING = 8;

  private record PendingRequest(ResponseHandler handler, long startNanos, int shardId) {}

  private record UnwrittenRequest(long requestId, int shardId, RequestBody bodyCopy) {}

  /** A connect fails after this many times {@link RouterSettings#connectTimeoutMs}. */
  private static final int MAX_CONNECT_INTERVALS = 6;

  private final EventLoop loop;
  private final String address;
  private final IdentityCheck identityCheck;
  private final Handshake handshake;
  private final RouterSettings settings;
  private final DormantConnections dormantConnections;
  private final Connection connection;
  private final FrameBatcher batcher;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();

  /** Held until the broker accepts the Hello, so that a failed connect is a definite refusal. */
  private final List<UnwrittenRequest> unwrittenRequests = new ArrayList<>();

  private long nextRequestId = 1;
  private boolean established;
  private long establishedAtMs;
  private boolean acceptedWithoutCluster;
  private @Nullable Failure closeCause;
  private long closedAtMs;
  private boolean checkScheduled;
  private boolean receivedSinceCheck;

  /** Counted in checks, not read from the clock, so that a pause of this process adds nothing. */
  private int silenceMs;

  private int largestRequestBytes;
  private int deliveryCountSincePing;
  private boolean isAwaitingDeposedLeader;

  private final long openedAtNanos;

  /** The duration of the last handshake, ping or routing request, which wait for no shard. */
  private long roundTripMs;

  BrokerConnection(
      EventLoop loop,
      Network network,
      String address,
      int relayTargetId,
      IdentityCheck identityCheck,
      Handshake handshake,
      RouterSettings settings,
      int hedgeIntervalMs,
      DormantConnections dormantConnections) {
    this.loop = loop;
    openedAtNanos = loop.getMonotonicNanos();
    this.address = address;
    this.identityCheck = identityCheck;
    this.handshake = handshake;
    this.settings = settings;
    this.dormantConnections = dormantConnections;
    Hello hello = handshake.createHello().toBuilder().setRelayTargetId(relayTargetId).build();
    connection =
        new HedgedConnection(
            loop,
            network,
            address,
            hello,
            hedgeIntervalMs,
            MAX_CONNECT_INTERVALS * settings.connectTimeoutMs() / hedgeIntervalMs,
            this);
    batcher = new FrameBatcher(loop, settings.frameSpacing(), connection::send);
    scheduleCheck();
  }

  String getAddress() {
    return address;
  }

  boolean isEstablished() {
    return established && closeCause == null;
  }

  /** Closes the connection if its address has since turned out to belong to another broker. */
  void closeIfMisrouted() {
    Failure mismatch = identityCheck.findMismatch();
    if (mismatch != null) {
      close(mismatch);
    }
  }

  /** Returns whether a member of the cluster ever accepted the connection. */
  boolean wasAccepted() {
    return established && !acceptedWithoutCluster;
  }

  /** Returns why the connection closed, as the refusal of a request that was never written. */
  @Nullable Failure getCloseCause() {
    return closeCause;
  }

  /** Returns whether it was closed for silence within {@code maxAgeMs} of its handshake. */
  boolean hasTimedOutWithin(int maxAgeMs) {
    return closeCause != null && isSilent() && closedAtMs - establishedAtMs <= maxAgeMs;
  }

  private boolean isSilent() {
    return established && silenceMs >= settings.silenceTimeoutMs();
  }

  long getClosedAtMs() {
    return closedAtMs;
  }

  /** Sends a request on an open connection. Without a handler it asks for no response. */
  void send(int shardId, RequestBody body, @Nullable ResponseHandler handler) {
    long requestId = 0;
    if (handler != null) {
      requestId = nextRequestId++;
      pendingRequests.put(
          requestId, new PendingRequest(handler, loop.getMonotonicNanos(), shardId));
      scheduleCheck();
    }

    if (established) {
      writeRequest(requestId, shardId, body);
    } else {
      unwrittenRequests.add(
          new UnwrittenRequest(requestId, shardId, EncodedRequest.createCopy(body)));
    }
  }

  void sendPing() {
    long startNanos = loop.getMonotonicNanos();
    send(0, PING, response -> recordRoundTrip(startNanos));
  }

  /** See {@link ConnectionPool#onLeaderDeposed}. */
  void onLeaderDeposed(int shardId) {
    // A leader that knows of its successor has answered all requests for the shard.
    if (pendingRequests.values().stream().anyMatch(pending -> pending.shardId() == shardId)) {
      close("another broker leads shard " + shardId);
    } else if (isEstablished() && !isAwaitingDeposedLeader) {
      isAwaitingDeposedLeader = true;
      sendPing();
      loop.schedule(DEPOSED_PING_TIMEOUT_MS + roundTripMs, this::closeIfDeposedLeaderIsSilent);
    }
  }

  private void closeIfDeposedLeaderIsSilent() {
    if (isAwaitingDeposedLeader) {
      close("no response to a ping after the broker lost a leadership");
    }
  }

  long getRoundTripMs() {
    return roundTripMs;
  }

  private void recordRoundTrip(long startNanos) {
    long durationMs = TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - startNanos);
    roundTripMs = Math.min(durationMs, settings.silenceTimeoutMs());
  }

  void close(String reason) {
    close(Failures.create(FailureCode.UNAVAILABLE, "connection to " + address + ": " + reason));
  }

  private void close(Failure cause) {
    if (closeCause != null) {
      return;
    }
    closeCause = cause;
    closedAtMs = loop.getMonotonicMs();
    batcher.flush();
    connection.close();
    dormantConnections.onConnectionClosed(this, isSilent());
    failRequests(
        established ? cause.toBuilder().setCode(FailureCode.OUTCOME_UNKNOWN).build() : cause);
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    if (closeCause != null) {
      return;
    }
    recordReceipt();
    try {
      ConnectionStatus status = ResponseReader.readStatus(frame);
      if (status == null && !established) {
        close("malformed frame: it does not answer the Hello");
      } else if (status == null) {
        ResponseReader.readResponses(frame, this);
      } else if (status.hasConnectionFailure()) {
        close(explainRefusal(status.getConnectionFailure()));
      } else if (!established) {
        onHelloAccepted(status);
      }
    } catch (MalformedBufferException exception) {
      close("malformed frame: " + exception.getMessage());
    }
  }

  @Override
  public void onPartialFrame() {
    recordReceipt();
  }

  private void recordReceipt() {
    receivedSinceCheck = true;
    isAwaitingDeposedLeader = false;
  }

  @Override
  public void onResponse(long requestId, Response response) {
    PendingRequest pending = pendingRequests.remove(requestId);
    if (pending != null) {
      batcher.recordResponse(response, pending.startNanos());
      if (response.hasRouting()) {
        recordRoundTrip(pending.startNanos());
      }
      pending.handler().onResponse(response);
    }
  }

  @Override
  public void onDeliveries(long requestId, SubscriptionStatus status, List<GrantView> grants) {
    deliveryCountSincePing = Math.min(deliveryCountSincePing + 1, DELIVERIES_PER_PING);
    PendingRequest pending = pendingRequests.get(requestId);
    if (pending != null) {
      pending.handler().onDeliveries(status, grants);
    }
  }

  @Override
  public void onOversizedFrame(long frameBytes, int maxBytes) {
    close(
        established
            ? "frame size in bytes is %d but the limit is %d".formatted(frameBytes, maxBytes)
            : "the reply is not in Tiller's protocol; use a broker's listen port, not its HTTP port");
  }

  @Override
  public void onClosed(String reason) {
    close(reason);
  }

  /** Names the broker of another release, which may not be the one that the caller chose. */
  private Failure explainRefusal(Failure refusal) {
    if (refusal.getCode() != FailureCode.UNSUPPORTED_VERSION) {
      return refusal;
    }
    String detail = "connection to %s: %s".formatted(address, refusal.getDetail());
    // A broker retries: another replica may lead, and the peer may be upgraded.
    return handshake.createHello().getFromBroker()
        ? Failures.create(FailureCode.UNAVAILABLE, detail)
        : Failures.create(
            refusal.getCode(),
            detail + "; upgrade all brokers and this client to the same release");
  }

  private void onHelloAccepted(ConnectionStatus status) {
    String clusterId = status.getClusterId();
    acceptedWithoutCluster = status.hasClusterId() && clusterId.isEmpty();
    handshake.onAccepted(clusterId);
    // This side may have learned its cluster after it sent the Hello.
    Hello hello = handshake.createHello();
    if (ProtocolVersion.isOtherCluster(hello, clusterId)) {
      close(Failures.createOtherCluster(clusterId, hello.getClusterId()));
      return;
    }
    identityCheck.recordAdvertisedAddress(status.getAdvertisedAddress());
    closeIfMisrouted();
    if (closeCause != null) {
      return;
    }
    established = true;
    establishedAtMs = loop.getMonotonicMs();
    recordRoundTrip(openedAtNanos);
    for (UnwrittenRequest request : takeUnwrittenRequests()) {
      writeRequest(request.requestId(), request.shardId(), request.bodyCopy());
      EncodedRequest.releaseCopy(request.bodyCopy());
    }
  }

  private List<UnwrittenRequest> takeUnwrittenRequests() {
    List<UnwrittenRequest> requests = List.copyOf(unwrittenRequests);
    unwrittenRequests.clear();
    return requests;
  }

  /** Only a new handshake can tell which cluster the broker has joined since. */
  private void refuseWithoutCluster(long requestId) {
    Failure failure = Failures.createNoCluster(address);
    PendingRequest pending = pendingRequests.remove(requestId);
    if (pending != null) {
      Response response = Response.newBuilder().setFailure(failure).build();
      loop.execute(() -> pending.handler().onResponse(response));
    }
    // The retry of a request that needs no cluster must find the connection open.
    if (pendingRequests.isEmpty()
        && loop.getMonotonicMs() - establishedAtMs > settings.maxRetryDelayMs()) {
      close(failure);
    }
  }

  private void writeRequest(long requestId, int shardId, RequestBody body) {
    if (acceptedWithoutCluster && needsCluster(ProtobufRequest.unwrapRequest(body))) {
      refuseWithoutCluster(requestId);
      return;
    }
    largestRequestBytes = (int) Math.max(largestRequestBytes, body.getSizeBytes());
    batcher.addRequest(requestId, shardId, body);
  }

  private static boolean needsCluster(Request request) {
    return !(request.hasAgent() || request.hasGetMetrics() || request.hasPing());
  }

  private void failRequests(Failure failure) {
    Response response = Response.newBuilder().setFailure(failure).build();
    List<PendingRequest> failedRequests = List.copyOf(pendingRequests.values());
    pendingRequests.clear();
    takeUnwrittenRequests().forEach(request -> EncodedRequest.releaseCopy(request.bodyCopy()));
    loop.execute(() -> failedRequests.forEach(pending -> pending.handler().onResponse(response)));
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.schedule(settings.pingIntervalMs(), this::checkLiveness);
    }
  }

  private void checkLiveness() {
    checkScheduled = false;
    if (closeCause != null) {
      return;
    }
    silenceMs = receivedSinceCheck ? 0 : silenceMs + settings.pingIntervalMs();
    if (receivedSinceCheck) {
      largestRequestBytes /= 2;
    }
    receivedSinceCheck = false;
    if (!established) {
      checkConnectProgress();
    } else if (silenceMs >= settings.silenceTimeoutMs() + getUploadAllowanceMs()) {
      close("no response for " + silenceMs + " ms");
    } else if (!pendingRequests.isEmpty()) {
      if (silenceMs == settings.pingIntervalMs()) {
        if (tryBecomeDormant()) {
          return;
        }
        sendPing();
      }
      scheduleCheck();
    }
  }

  private boolean tryBecomeDormant() {
    if (deliveryCountSincePing == DELIVERIES_PER_PING
        || !List.copyOf(pendingRequests.values()).stream()
            .allMatch(pending -> pending.handler().canWaitWithoutPings())) {
      deliveryCountSincePing = 0;
      return false;
    }
    silenceMs = 0;
    dormantConnections.addConnection(this);
    return true;
  }

  private int getUploadAllowanceMs() {
    int uploadMs = largestRequestBytes / MIN_BYTES_PER_MS;
    return uploadMs - uploadMs % settings.pingIntervalMs();
  }

  /** Releases waiting requests to other brokers early, while a slow handshake may still finish. */
  private void checkConnectProgress() {
    if (isConnectOverdue()) {
      failRequests(
          Failures.create(
              FailureCode.UNAVAILABLE,
              "connection to " + address + ": not established after " + silenceMs + " ms"));
    } else {
      scheduleCheck();
    }
  }

  boolean isConnectOverdue() {
    return !established && silenceMs >= settings.silenceTimeoutMs();
  }
}
