package dev.tiller.protocol.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker for requests that any broker answers, so that the routers of a cluster do not
 * all use the same one. Owned by one loop.
 */
final class BrokerChooser {
  /**
   * One in this many refreshes of a series opens a connection, in case all connected brokers are
   * stale. Connections stay open, so the short series of an election must open none.
   */
  private static final int REFRESHES_PER_NEW_CONNECTION = 4;

  /** A longer gap between two refreshes ends their series. */
  private static final int MAX_SERIES_GAP_MS = 5000;

  /** The first choice is a seed, which all clients share. Later ones are connected brokers. */
  private static final int REQUESTS_PER_CHOICE = 64;

  private final ConnectionPool pool;
  private final RoutingTable table;
  private final List<String> seedAddresses;

  /** Differs between routers. */
  private final int offset;

  private @Nullable String chosenAddress;
  private int requestCount;
  private int failureCount;
  private int refreshCount;
  private int seriesLength;
  private long seriesEndMs = Long.MIN_VALUE;
  private int unconnectedRefreshCount;

  BrokerChooser(ConnectionPool pool, RoutingTable table, List<String> seedAddresses) {
    this.pool = pool;
    this.table = table;
    this.seedAddresses = List.copyOf(seedAddresses);
    offset = new SplittableRandom(pool.getLoop().getMonotonicNanos()).nextInt();
  }

  /** Returns the broker for a request such as a lookup. Successive requests share frames. */
  String chooseForRequest() {
    if (++requestCount % REQUESTS_PER_CHOICE == 0) {
      chosenAddress = findConnectedAddress(offset + failureCount);
    }
    return getCurrentAddress();
  }

  /** Returns the choice of {@link #chooseForRequest} without counting a request. */
  String getCurrentAddress() {
    return chosenAddress == null ? findReachableAddress(failureCount) : chosenAddress;
  }

  int getFailureCount() {
    return failureCount;
  }

  /** Changes the choice, unless that has happened since the request read {@code failureCount}. */
  void onRequestFailed(int failureCountAtStart) {
    if (failureCount == failureCountAtStart) {
      failureCount++;
      chosenAddress = null;
    }
  }

  /** Returns another broker for each refresh of the routing. */
  String chooseForRefresh() {
    long nowMs = pool.getLoop().getMonotonicMs();
    seriesLength = nowMs > seriesEndMs ? 1 : seriesLength + 1;
    seriesEndMs = nowMs + MAX_SERIES_GAP_MS;
    String connected =
        seriesLength % REFRESHES_PER_NEW_CONNECTION == 0
            ? null
            : findConnectedAddress(offset + refreshCount++);
    if (connected != null) {
      return connected;
    }
    int firstIndex = table.getAddresses().isEmpty() ? 0 : offset;
    return findReachableAddress(firstIndex + unconnectedRefreshCount++);
  }

  /** Returns the connected broker at {@code index} modulo their count, or null. */
  @Nullable String findConnectedAddress(int index) {
    List<String> addresses =
        table.getAddresses().values().stream().filter(pool::isConnected).toList();
    return addresses.isEmpty() ? null : addresses.get(Math.floorMod(index, addresses.size()));
  }

  /** Returns the first reachable address from {@code firstIndex} among the seeds and brokers. */
  private String findReachableAddress(int firstIndex) {
    List<String> addresses = new ArrayList<>(seedAddresses);
    addresses.addAll(table.getAddresses().values());
    for (int count = 0; count < addresses.size(); count++) {
      String address = addresses.get(Math.floorMod(firstIndex + count, addresses.size()));
      if (!pool.isUnreachable(address)) {
        return address;
      }
    }
    return addresses.get(Math.floorMod(firstIndex, addresses.size()));
  }
}
