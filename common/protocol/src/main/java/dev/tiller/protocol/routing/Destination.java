package dev.tiller.protocol.routing;

import dev.tiller.protocol.packed.RequestBody;
import org.jspecify.annotations.Nullable;

/** How a {@link ConnectionPool} reaches one address. Owned by the pool's loop. */
interface Destination {
  /** See {@link ConnectionPool#send}. */
  void sendRequest(int shardId, RequestBody body, @Nullable ResponseHandler handler);

  /** See {@link ConnectionPool#isUnreachable}. */
  boolean isUnreachable();

  /** Returns where an established connection ends, at the address or at a relay, or null. */
  @Nullable String findConnectedAddress();

  /** See {@link ConnectionPool#getRoundTripMs}. */
  long getRoundTripMs();

  /** Connects through {@code relayAddress}, unless that is needless or was tried recently. */
  void requestRelay(int brokerId, String relayAddress);

  /** See {@link ConnectionPool#onLeaderDeposed}. */
  void onLeaderDeposed(int shardId);

  /** Closes the connections that belong to this pool. */
  void close(String reason);
}
