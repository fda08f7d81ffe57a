package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.BatchedTimers;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection per broker address, opened on demand. After a connection fails, requests to its
 * address are refused at once until a new one is established, so that no request waits a second
 * time for a silent broker. Owned by one loop.
 */
public final class ConnectionPool {
  private final EventLoop loop;
  private final Network network;
  private final Handshake handshake;
  private final RouterSettings settings;
  private final @Nullable PoolGroup group;
  private final Map<String, Destination> destinations = new HashMap<>();
  private final BatchedTimers timeoutTimers;
  private final DormantConnections dormantConnections;
  private Predicate<String> isAdvertised = address -> false;
  private int hedgeIntervalMs;
  private boolean closed;

  /** Creates a pool whose connections start with the frame from {@code handshake}. */
  public ConnectionPool(
      EventLoop loop, Network network, Handshake handshake, RouterSettings settings) {
    this(loop, network, handshake, settings, null);
  }

  ConnectionPool(
      EventLoop loop,
      Network network,
      Handshake handshake,
      RouterSettings settings,
      @Nullable PoolGroup group) {
    this.loop = loop;
    this.network = network;
    this.handshake = handshake;
    this.settings = settings;
    this.group = group;
    hedgeIntervalMs = settings.connectTimeoutMs();
    timeoutTimers = new BatchedTimers(loop);
    dormantConnections = new DormantConnections(loop);
  }

  /**
   * Sets the test for whether a known broker advertises an address. A connection for such an
   * address is closed if it reaches another broker. Call it before the first request.
   */
  public void setAdvertisedAddressTest(Predicate<String> test) {
    isAdvertised = test;
  }

  /**
   * Adds an attempt to each pending connect every {@code intervalMs}, if that is below {@link
   * RouterSettings#connectTimeoutMs}. The first attempt keeps its timeout.
   */
  public void limitHedgeInterval(int intervalMs) {
    hedgeIntervalMs = Math.min(hedgeIntervalMs, intervalMs);
  }

  /**
   * Makes one attempt of a request. Requests to one address arrive in order while its connection
   * lasts.
   *
   * @param body is encoded before the call returns
   * @param handler null asks for no response
   */
  public void send(
      String address, int shardId, RequestBody body, @Nullable ResponseHandler handler) {
    if (closed) {
      refuseRequest(handler, Failures.create(FailureCode.UNAVAILABLE, "the client is closed"));
      return;
    }
    destinations
        .computeIfAbsent(address, this::createDestination)
        .sendRequest(shardId, body, handler);
  }

  /** Makes one attempt of a request for the broker itself or for the controller. */
  public void send(String address, Request.Builder request, @Nullable ResponseHandler handler) {
    send(address, RouteKeys.CONTROLLER_SHARD_ID, ProtobufRequest.of(request), handler);
  }

  /** Returns whether requests to {@code address} are being refused, and reconnects if it is due. */
  public boolean isUnreachable(String address) {
    Destination destination = destinations.get(address);
    return closed || (destination != null && destination.isUnreachable());
  }

  /**
   * Starts to connect to an unreachable broker through another one, or first to that one. If a
   * relay succeeds, {@code address} becomes reachable. The pool returns to a direct connection as
   * soon as it has one.
   */
  public void requestRelay(int brokerId, String address, String relayAddress) {
    // If relayAddress is itself relayed, this is the address of its relay.
    String connectedAddress = findConnectedAddress(relayAddress);
    if (connectedAddress != null) {
      connectThroughRelay(brokerId, address, connectedAddress);
    } else if (isUnreachable(address)) {
      // The grid carried the relay's earlier answers. The caller's retry finds this connection.
      send(relayAddress, Request.newBuilder().setPing(Ping.getDefaultInstance()), response -> {});
    }
  }

  /** Returns whether requests to {@code address} use an established connection without a relay. */
  public boolean isDirectlyConnected(String address) {
    return address.equals(findConnectedAddress(address));
  }

  /** Closes the connection to {@code address}, so that the next request makes a new handshake. */
  public void closeConnection(String address) {
    // A kept destination would count the close as a failure, and refuse that request.
    Destination destination = destinations.remove(address);
    if (destination != null) {
      destination.close("closed by this side");
    }
  }

  /**
   * Reports that the broker at {@code address} was replaced as a shard's leader. Its connection is
   * closed if it has an unanswered request for that shard, or does not answer a ping promptly.
   */
  public void onLeaderDeposed(String address, int shardId) {
    Destination destination = destinations.get(address);
    if (destination != null) {
      destination.onLeaderDeposed(shardId);
    }
  }

  /** Closes all connections and fails their unanswered requests. */
  public void close() {
    closed = true;
    destinations.values().forEach(destination -> destination.close("closed by this side"));
  }

  /** See {@link PoolGroup#shareAllAddresses}. */
  void shareAllAddresses() {
    if (group != null) {
      group.shareAllAddresses();
    }
  }

  BatchedTimers getTimeoutTimers() {
    return timeoutTimers;
  }

  boolean isClosed() {
    return closed;
  }

  EventLoop getLoop() {
    return loop;
  }

  RouterSettings getSettings() {
    return settings;
  }

  /** Returns whether a request to {@code address} would need no new connection. */
  boolean isConnected(String address) {
    return findConnectedAddress(address) != null;
  }

  /**
   * Connects to {@code address}, which relays to {@code relayTargetId} unless that is 0.
   *
   * @param targetAddress the address of the broker that is to receive the requests
   */
  BrokerConnection openConnection(String address, int relayTargetId, String targetAddress) {
    return new BrokerConnection(
        loop,
        network,
        address,
        relayTargetId,
        new IdentityCheck(targetAddress, isAdvertised),
        handshake,
        settings,
        hedgeIntervalMs,
        dormantConnections);
  }

  @Nullable String findConnectedAddress(String address) {
    Destination destination = destinations.get(address);
    return destination == null ? null : destination.findConnectedAddress();
  }

  /**
   * Returns the last round trip to {@code address}, at most {@code silenceTimeoutMs}, or 0 if this
   * pool has no established connection of its own.
   */
  long getRoundTripMs(String address) {
    Destination destination = destinations.get(address);
    return destination == null ? 0 : destination.getRoundTripMs();
  }

  void connectThroughRelay(int brokerId, String address, String relayAddress) {
    Destination destination = destinations.get(address);
    if (destination != null && !closed) {
      destination.requestRelay(brokerId, relayAddress);
    }
  }

  private Destination createDestination(String address) {
    ConnectionPool owner = group == null ? this : group.assignOwner(this, address);
    return owner == this ? new Peer(this, address) : new SharedPeer(loop, owner, address);
  }

  void refuseRequest(@Nullable ResponseHandler handler, Failure failure) {
    if (handler != null) {
      loop.execute(() -> handler.onResponse(Response.newBuilder().setFailure(failure).build()));
    }
  }
}
