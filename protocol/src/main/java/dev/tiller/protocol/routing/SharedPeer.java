package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Uses the connection of another loop's pool. It holds a copy of that connection's state, which is
 * updated before each response. Owned by the loop that uses it.
 */
final class SharedPeer implements Destination {
  private final EventLoop loop;
  private final ConnectionPool owner;
  private final String address;
  private boolean unreachable;
  private @Nullable String connectedAddress;
  private boolean refreshing;

  SharedPeer(EventLoop loop, ConnectionPool owner, String address) {
    this.loop = loop;
    this.owner = owner;
    this.address = address;
  }

  @Override
  public void sendRequest(Request.Builder request, @Nullable ResponseHandler handler) {
    // The caller may reuse its builder for another attempt.
    Request.Builder copy = request.clone();
    ResponseHandler ownerHandler =
        handler == null ? null : response -> publishState(() -> handler.onResponse(response));
    owner.getLoop().execute(() -> owner.send(address, copy, ownerHandler));
  }

  @Override
  public boolean isUnreachable() {
    if (unreachable && !refreshing) {
      refreshing = true;
      owner.getLoop().execute(() -> publishState(() -> refreshing = false));
    }
    return unreachable;
  }

  @Override
  public @Nullable String findConnectedAddress() {
    return connectedAddress;
  }

  @Override
  public void requestRelay(int brokerId, String relayAddress) {
    owner.getLoop().execute(() -> owner.connectThroughRelay(brokerId, address, relayAddress));
  }

  @Override
  public void close(String reason) {
    // The owner's other users still need the connection.
  }

  /** Copies the state and then runs {@code action} on this loop. Call it on the owner's loop. */
  private void publishState(Runnable action) {
    boolean currentlyUnreachable = owner.isUnreachable(address);
    String currentAddress = owner.findConnectedAddress(address);
    loop.execute(
        () -> {
          unreachable = currentlyUnreachable;
          connectedAddress = currentAddress;
          action.run();
        });
  }
}
