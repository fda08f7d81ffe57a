package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.ForwardedRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a broker's small requests in two hops, first along its row of a square grid of all brokers
 * and then along a column. A broker among 200 then has 27 peers, each with enough traffic to fill
 * frames. Brokers need not agree on the grid, and a change of path may reorder requests. Requests
 * are direct until {@link #joinGrid}. Owned by one loop. See {@code journal/transfer-grid.md}.
 */
public final class ForwardingGrid {
  /** A request of this size fills a frame by itself. */
  private static final int LARGE_REQUEST_BYTES = 32 << 10;

  /** How long requests to a broker stay direct after a large one or a failure. */
  private static final int DIRECT_INTERVAL_MS = 5000;

  private static final int FORWARDERS_PER_SLOW_FORWARDER = 3;

  private final ConnectionPool pool;
  private final RoutingTable table;
  private final Map<Integer, Long> directUntilMs = new HashMap<>();

  /**
   * Brokers whose path through a forwarder has failed and that have not yet answered a direct ping.
   * Their requests are refused, so that none waits a second time for a silent broker.
   */
  private final Set<Integer> suspectedIds = new HashSet<>();

  private final Map<String, Forwarder> forwardersByAddress = new HashMap<>();

  private int[] brokerIds = {};
  private int ownIndex = -1;
  private int width;

  ForwardingGrid(ConnectionPool pool, RoutingTable table) {
    this.pool = pool;
    this.table = table;
  }

  /** Arranges the table's brokers in a grid if there are at least {@code minBrokerCount}. */
  public void joinGrid(int ownId, int minBrokerCount) {
    brokerIds = table.getAddresses().keySet().stream().mapToInt(id -> id).sorted().toArray();
    ownIndex = brokerIds.length < minBrokerCount ? -1 : Arrays.binarySearch(brokerIds, ownId);
    width = (int) Math.ceil(Math.sqrt(brokerIds.length));
    if (ownIndex >= 0) {
      pool.shareAllAddresses();
    }
    directUntilMs.keySet().retainAll(table.getAddresses().keySet());
  }

  /** Makes the second hop of another broker's request. */
  public void forwardRequest(int shardId, ForwardedRequest request, ResponseHandler handler) {
    String address = table.findAddress(request.targetId());
    if (address == null) {
      pool.refuseRequest(handler, createUnreachable(request.targetId()));
      return;
    }
    pool.send(
        address,
        shardId,
        request.body(),
        response ->
            handler.onResponse(
                response.hasFailure() && pool.isUnreachable(address)
                    ? Response.newBuilder()
                        .setFailure(response.getFailure().toBuilder().setForwardingFailed(true))
                        .build()
                    : response));
  }

  /** Does {@link ConnectionPool#send}, through a forwarder if there is one. */
  void sendRequest(
      int targetId, String address, int shardId, RequestBody body, ResponseHandler handler) {
    if (isSuspected(targetId)) {
      pool.refuseRequest(handler, createUnreachable(targetId));
      return;
    }
    String forwarder = ownIndex < 0 ? null : findForwarder(targetId, body);
    if (forwarder == null
        || getForwarder(forwarder).isAvoided()
        || pool.isUnreachable(forwarder)
        || pool.isUnreachable(address)) {
      pool.send(address, shardId, body, handler);
      return;
    }
    getForwarder(forwarder)
        .sendRequest(
            shardId,
            new ForwardedRequest(targetId, body),
            response -> {
              if (response.hasFailure()
                  && (response.getFailure().getForwardingFailed()
                      || pool.isUnreachable(forwarder))) {
                probeBroker(targetId, address);
              }
              handler.onResponse(response);
            });
  }

  /** Sends directly for a while what would go through {@code address}. */
  void avoidForwarder(String address) {
    if (ownIndex >= 0) {
      getForwarder(address).avoidForMs(DIRECT_INTERVAL_MS);
    }
  }

  private Forwarder getForwarder(String address) {
    return forwardersByAddress.computeIfAbsent(
        address, unused -> new Forwarder(pool, address, this::onSlowForwarder));
  }

  /** If many forwarders are slow, the cause is load, which direct connections would increase. */
  private void onSlowForwarder(Forwarder forwarder) {
    long avoidedCount = forwardersByAddress.values().stream().filter(Forwarder::isAvoided).count();
    if (avoidedCount <= width / FORWARDERS_PER_SLOW_FORWARDER) {
      forwarder.avoidForMs(DIRECT_INTERVAL_MS);
    }
  }

  boolean isSuspected(int brokerId) {
    return !suspectedIds.isEmpty() && suspectedIds.contains(brokerId);
  }

  private @Nullable String findForwarder(int targetId, RequestBody body) {
    if (body.getSizeBytes() >= LARGE_REQUEST_BYTES) {
      bypassForwarder(targetId);
    }
    int targetIndex = Arrays.binarySearch(brokerIds, targetId);
    Long untilMs = directUntilMs.get(targetId);
    if (targetIndex < 0 || (untilMs != null && pool.getLoop().getMonotonicMs() < untilMs)) {
      return null;
    }
    int index = ownIndex - ownIndex % width + targetIndex % width;
    if (index >= brokerIds.length) {
      // The last row is incomplete, so the column comes first.
      index = targetIndex - targetIndex % width + ownIndex % width;
    }
    return index == ownIndex || index == targetIndex ? null : table.findAddress(brokerIds[index]);
  }

  /** Once the ping has its outcome, the pool knows whether the broker is reachable from here. */
  private void probeBroker(int brokerId, String address) {
    if (suspectedIds.add(brokerId)) {
      pool.send(
          address,
          Request.newBuilder().setPing(Ping.getDefaultInstance()),
          response -> {
            suspectedIds.remove(brokerId);
            bypassForwarder(brokerId);
          });
    }
  }

  private void bypassForwarder(int targetId) {
    directUntilMs.put(targetId, pool.getLoop().getMonotonicMs() + DIRECT_INTERVAL_MS);
  }

  private static Failure createUnreachable(int brokerId) {
    return Failures.create(FailureCode.UNAVAILABLE, "no forwarder reaches broker " + brokerId)
        .toBuilder()
        .setForwardingFailed(true)
        .build();
  }
}
