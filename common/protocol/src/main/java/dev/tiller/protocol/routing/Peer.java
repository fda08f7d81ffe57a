package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import org.jspecify.annotations.Nullable;

/**
 * A pool's connections to one address: a direct one and, while that fails, one that another broker
 * relays. Requests use only one of them at a time. Owned by the pool's loop.
 */
final class Peer implements Destination {
  private static final int NO_RELAY_TARGET = 0;
  private static final int MAX_RECONNECT_DELAY_MS = 2000;
  private static final long DELAY_NOT_DRAWN = -1;

  /** A link loses data if this many successive connections time out soon after their handshakes. */
  private static final int LOSSY_CONNECTION_COUNT = 2;

  /** What counts as soon, and for how long a relay then replaces that link. */
  private static final int LOSSY_INTERVAL_MS = 30_000;

  private final ConnectionPool pool;
  private final RouterSettings settings;
  private final String address;
  private final ReconnectBackoff backoff;
  private BrokerConnection direct;
  private long reconnectDelayMs = DELAY_NOT_DRAWN;
  private @Nullable Failure previousFailure;
  private @Nullable BrokerConnection relayed;
  private long relayOpenedAtMs;

  /**
   * The successive connections before {@link #direct} that timed out soon after their handshakes.
   */
  private int timeoutCount;

  Peer(ConnectionPool pool, String address) {
    this.pool = pool;
    this.settings = pool.getSettings();
    this.address = address;
    backoff =
        new ReconnectBackoff(pool.getLoop(), settings.maxRetryDelayMs(), MAX_RECONNECT_DELAY_MS);
    direct = pool.openConnection(address, NO_RELAY_TARGET, address);
  }

  @Override
  public void sendRequest(int shardId, RequestBody body, @Nullable ResponseHandler handler) {
    BrokerConnection connection = selectConnection();
    if (connection == null) {
      pool.refuseRequest(handler, getFailure());
    } else {
      connection.send(shardId, body, handler);
    }
  }

  @Override
  public boolean isUnreachable() {
    return selectConnection() == null;
  }

  @Override
  public @Nullable String findConnectedAddress() {
    BrokerConnection connection = findEstablished();
    return connection == null ? null : connection.getAddress();
  }

  @Override
  public long getRoundTripMs() {
    BrokerConnection connection = findEstablished();
    return connection == null ? 0 : connection.getRoundTripMs();
  }

  /** Returns the connection for the next request, or null. Reconnects if that is due. */
  private @Nullable BrokerConnection selectConnection() {
    // The connection may have been opened for a seed address, before the brokers were known.
    direct.closeIfMisrouted();
    if (direct.isEstablished()) {
      closeRelayed("replaced by a direct connection");
      return direct;
    }
    BrokerConnection established = findEstablished();
    if (direct.getCloseCause() != null && reconnectDelayMs == DELAY_NOT_DRAWN) {
      reconnectDelayMs = backoff.drawDelayMs(direct.wasAccepted());
    }
    reconnectIfDue(established == null ? reconnectDelayMs : settings.connectTimeoutMs());
    if (established != null) {
      return established;
    }
    return previousFailure == null && !direct.isConnectOverdue() ? direct : null;
  }

  /** Returns an established connection, preferably the direct one, or null. */
  private @Nullable BrokerConnection findEstablished() {
    if (direct.isEstablished()) {
      return direct;
    }
    return relayed != null && relayed.isEstablished() ? relayed : null;
  }

  /** Returns why {@link #selectConnection} returned null. */
  private Failure getFailure() {
    return previousFailure != null
        ? previousFailure
        : Failures.create(FailureCode.UNAVAILABLE, "connection to " + address + ": no response");
  }

  @Override
  public void requestRelay(int brokerId, String relayAddress) {
    long nowMs = pool.getLoop().getMonotonicMs();
    if (selectConnection() != null || isRelayRecent(nowMs)) {
      return;
    }
    // Another broker has probably heard from this one, so the backoff does not apply.
    reconnectIfDue(settings.maxRetryDelayMs());
    closeRelayed("replaced by another relay");
    relayed = pool.openConnection(relayAddress, brokerId, address);
    relayOpenedAtMs = nowMs;
  }

  @Override
  public void onLeaderDeposed(int shardId) {
    direct.onLeaderDeposed(shardId);
    if (relayed != null) {
      relayed.onLeaderDeposed(shardId);
    }
  }

  @Override
  public void close(String reason) {
    direct.close(reason);
    closeRelayed(reason);
  }

  private boolean isRelayRecent(long nowMs) {
    if (relayed == null) {
      return false;
    }
    boolean connecting = relayed.getCloseCause() == null;
    return nowMs - relayOpenedAtMs
        < (connecting ? settings.connectTimeoutMs() : settings.silenceTimeoutMs());
  }

  private void closeRelayed(String reason) {
    if (relayed != null) {
      relayed.close(reason);
      relayed = null;
    }
  }

  /** Leaves time to open a relay, which the next successful handshake would close. */
  private int getLossyLinkDelayMs() {
    return findEstablished() == null ? settings.silenceTimeoutMs() : LOSSY_INTERVAL_MS;
  }

  private void reconnectIfDue(long delayMs) {
    Failure closeCause = direct.getCloseCause();
    if (closeCause == null) {
      return;
    }
    previousFailure = closeCause;
    long closedForMs = pool.getLoop().getMonotonicMs() - direct.getClosedAtMs();
    int newTimeoutCount = direct.hasTimedOutWithin(LOSSY_INTERVAL_MS) ? timeoutCount + 1 : 0;
    if (closedForMs
        < (newTimeoutCount < LOSSY_CONNECTION_COUNT ? delayMs : getLossyLinkDelayMs())) {
      return;
    }
    timeoutCount = newTimeoutCount;
    if (closedForMs > settings.connectTimeoutMs() && findEstablished() == null) {
      // An old failure says nothing about the broker now.
      previousFailure = null;
      closeRelayed("replaced by a direct connection");
    }
    direct = pool.openConnection(address, NO_RELAY_TARGET, address);
    reconnectDelayMs = DELAY_NOT_DRAWN;
  }
}
