package dev.tiller.controller.agent;

import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.FetchMetadata;
import dev.tiller.controller.wire.MetadataPage;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Updates the metadata cache outside heartbeats: from the controller after a cache miss, and from
 * peers while the controller is unavailable. Owned by the agent's loop.
 */
final class MetadataSynchronizer {
  /** Receives the outcome of a refresh. */
  interface Callback {
    /** Receives null if the cache is now as new as the source was, or else the reason. */
    void onRefreshed(@Nullable Failure failure);
  }

  /** Further cache misses are refused with {@code OVERLOADED}. */
  private static final int MAX_WAITING_CALLBACKS = 100_000;

  private final AgentContext context;
  private final AtomicBoolean refreshRequested = new AtomicBoolean();
  private final CompletableFuture<Void> firstRefresh = new CompletableFuture<>();
  private List<Callback> waitingCallbacks = new ArrayList<>();
  private boolean refreshing;
  private boolean fetchingFromRequester;
  private int peerIndex;
  private volatile boolean verified;

  MetadataSynchronizer(AgentContext context) {
    this.context = context;
  }

  /**
   * Returns whether the controller has refreshed the cache since this process started. Until then
   * the cache may list a token that this broker refused before its restart. Thread-safe.
   */
  boolean isVerified() {
    return verified;
  }

  /**
   * Runs {@code action} once a refresh from the controller has succeeded or failed. Thread-safe.
   */
  void runAfterFirstRefresh(Runnable action) {
    if (firstRefresh.isDone()) {
      action.run();
    } else {
      context.environment().runWhenComplete(firstRefresh, unused -> action.run());
    }
  }

  /** Starts a refresh soon, unless an earlier call's refresh is unfinished. Thread-safe. */
  void requestRefresh() {
    if (refreshRequested.compareAndSet(false, true)) {
      scheduleRefresh(failure -> refreshRequested.set(false));
    }
  }

  /** Calls {@link #refreshFromController} on the agent's loop. Thread-safe. */
  void scheduleRefresh(Callback callback) {
    context.getLoop().execute(() -> refreshFromController(callback));
  }

  /**
   * Fetches every change that was committed before this call. Callers share a fetch, but never one
   * that is already in flight.
   */
  void refreshFromController(Callback callback) {
    if (context.getClusterId().isEmpty()) {
      callback.onRefreshed(context.createNoClusterRefusal().getFailure());
    } else if (waitingCallbacks.size() >= MAX_WAITING_CALLBACKS) {
      callback.onRefreshed(
          Failures.create(
              FailureCode.OVERLOADED,
              MAX_WAITING_CALLBACKS + " requests already wait for the controller"));
    } else {
      waitingCallbacks.add(callback);
      if (!refreshing) {
        startRefresh();
      }
    }
  }

  /** Fetches from the next seed or known broker. */
  void refreshFromPeer(Callback callback) {
    Set<String> addresses = new LinkedHashSet<>(context.configuration().seedAddresses());
    context.metadata().getBrokers().forEach(broker -> addresses.add(broker.getAddress()));
    addresses.remove(context.configuration().address());
    if (addresses.isEmpty()) {
      callback.onRefreshed(Failures.create(FailureCode.UNAVAILABLE, "no other broker is known"));
      return;
    }
    // The offset keeps all brokers from asking the same peer at once.
    int index = Math.floorMod(context.membership().getBrokerId() + peerIndex++, addresses.size());
    fetchUpdate(context.client().getAgent(List.copyOf(addresses).get(index)), callback);
  }

  /**
   * Makes a broker fetch from this one if its cache is older. It may be running, but with a cache
   * that lists none of the controller's current replicas.
   */
  void offerMetadata(int brokerId) {
    BrokerRecord broker = context.metadata().findBroker(brokerId);
    if (broker != null) {
      fetchUpdate(context.client().getAgent(broker.getAddress()), failure -> {});
    }
  }

  /**
   * Answers a peer's fetch. If the peer is ahead, this broker fetches in turn: after a power loss,
   * a recently added broker may be the only one whose cache holds its address.
   */
  MetadataPage serveFetch(FetchMetadata fetch) {
    if (context.getClusterId().isEmpty()) {
      throw context.createNoClusterRefusal();
    }
    if (fetch.getAfterVersion() > context.metadata().getVersion() && !fetchingFromRequester) {
      RequestChecks.checkAddress(fetch.getRequesterAddress());
      fetchingFromRequester = true;
      fetchUpdate(
          context.client().getAgent(fetch.getRequesterAddress()),
          failure -> fetchingFromRequester = false);
    }
    return context
        .metadata()
        .createPage(fetch.getAfterVersion(), context.getSettings().metadataPageSize());
  }

  private void startRefresh() {
    refreshing = !waitingCallbacks.isEmpty();
    if (!refreshing) {
      return;
    }
    List<Callback> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    fetchUpdate(
        context.client().getController(),
        failure -> {
          if (failure == null) {
            verified = true;
            context.membership().onRefreshedFromController();
          }
          firstRefresh.complete(null);
          Failure refusal =
              failure == null
                  ? null
                  : Failures.create(
                      FailureCode.UNAVAILABLE,
                      "the controller is unavailable: " + failure.getDetail());
          callbacks.forEach(callback -> callback.onRefreshed(refusal));
          // The delay bounds the load that requests for unknown names put on the controller.
          context
              .getLoop()
              .schedule(context.getSettings().getCoalescingDelayMs(), this::startRefresh);
        });
  }

  private void fetchUpdate(ControlClient.Endpoint source, Callback callback) {
    context
        .client()
        .fetchMetadata(
            source,
            context.metadata().getVersion(),
            update -> {
              context.membership().applyUpdate(update);
              callback.onRefreshed(null);
            },
            callback::onRefreshed);
  }
}
