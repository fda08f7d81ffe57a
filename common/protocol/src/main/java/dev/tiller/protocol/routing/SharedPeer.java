package dev.tiller.protocol.routing;

import dev.tiller.protocol.packed.EncodedRequest;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.List;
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
  public void sendRequest(int shardId, RequestBody body, @Nullable ResponseHandler handler) {
    RequestBody copy = EncodedRequest.createCopy(body);
    ResponseHandler ownerHandler = handler == null ? null : new OwnerHandler(handler);
    owner
        .getLoop()
        .execute(
            () -> {
              owner.send(address, shardId, copy, ownerHandler);
              EncodedRequest.releaseCopy(copy);
            });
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
  public long getRoundTripMs() {
    return 0;
  }

  @Override
  public void requestRelay(int brokerId, String relayAddress) {
    owner.getLoop().execute(() -> owner.connectThroughRelay(brokerId, address, relayAddress));
  }

  @Override
  public void onLeaderDeposed(int shardId) {
    // The owner's router receives the same change.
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

  /** Passes responses from the owner's loop to this one. */
  private final class OwnerHandler implements ResponseHandler {
    private final ResponseHandler handler;

    OwnerHandler(ResponseHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onResponse(Response response) {
      publishState(() -> handler.onResponse(response));
    }

    @Override
    public void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {
      publishState(() -> handler.onDeliveries(status, grants));
    }
  }
}
