package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection per broker address, opened on demand. After a connection fails, requests to its
 * address are refused at once until a new one is established, so that no request waits a second
 * time for a silent broker. Owned by one loop.
 */
public final class ConnectionPool {
  private final EventLoop loop;
  private final Network network;
  private final Supplier<Hello> helloSupplier;
  private final RouterSettings settings;
  private final Map<String, BrokerConnection> connections = new HashMap<>();
  private final Map<String, Failure> previousFailures = new HashMap<>();
  private boolean closed;

  /** Creates a pool whose connections start with the frame from {@code helloSupplier}. */
  public ConnectionPool(
      EventLoop loop, Network network, Supplier<Hello> helloSupplier, RouterSettings settings) {
    this.loop = loop;
    this.network = network;
    this.helloSupplier = helloSupplier;
    this.settings = settings;
  }

  /**
   * Makes one attempt of a request. Requests to one address arrive in order while its connection
   * lasts.
   *
   * @param handler null asks for no response
   */
  public void send(String address, Request.Builder request, @Nullable ResponseHandler handler) {
    BrokerConnection connection = connections.get(address);
    if (connection != null && connection.isEstablished()) {
      connection.send(request, handler);
      return;
    }
    if (closed) {
      refuseRequest(handler, Failures.create(FailureCode.UNAVAILABLE, "the client is closed"));
      return;
    }
    connection = ensureConnection(address);
    Failure failure = findFailure(address, connection);
    if (failure == null) {
      connection.send(request, handler);
    } else {
      refuseRequest(handler, failure);
    }
  }

  /** Returns whether requests to {@code address} are being refused, and reconnects if it is due. */
  public boolean isUnreachable(String address) {
    return closed
        || (connections.containsKey(address)
            && findFailure(address, ensureConnection(address)) != null);
  }

  /** Closes all connections and fails their unanswered requests. */
  public void close() {
    closed = true;
    connections.values().forEach(connection -> connection.close("closed by this side"));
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

  private BrokerConnection ensureConnection(String address) {
    BrokerConnection connection = connections.get(address);
    if (connection != null) {
      Failure closeCause = connection.getCloseCause();
      if (closeCause == null) {
        return connection;
      }
      previousFailures.put(address, closeCause);
      long closedForMs = loop.getMonotonicMs() - connection.getClosedAtMs();
      if (closedForMs < settings.maxRetryDelayMs()) {
        return connection;
      }
      if (closedForMs > settings.connectTimeoutMs()) {
        // An old failure says nothing about the broker now.
        previousFailures.remove(address);
      }
    }
    connection = new BrokerConnection(loop, network, address, helloSupplier.get(), settings);
    connections.put(address, connection);
    return connection;
  }

  private @Nullable Failure findFailure(String address, BrokerConnection connection) {
    if (connection.isEstablished()) {
      return null;
    }
    Failure failure = previousFailures.get(address);
    return failure == null && connection.isConnectOverdue()
        ? Failures.create(FailureCode.UNAVAILABLE, "connection to " + address + ": no response")
        : failure;
  }

  private void refuseRequest(@Nullable ResponseHandler handler, Failure failure) {
    if (handler != null) {
      loop.execute(() -> handler.onResponse(Response.newBuilder().setFailure(failure).build()));
    }
  }
}
