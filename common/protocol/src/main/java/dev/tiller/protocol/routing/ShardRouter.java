package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to shard leaders and learns from the responses where the leaders are. It needs no
 * controller: a failed target is replaced by the shard's next replica, which names the leader.
 * Clients and brokers both use it. Owned by one loop.
 */
public final class ShardRouter {
  private final ConnectionPool pool;
  private final EventLoop loop;
  private final WaitSampler waits;
  private final BrokerChooser brokers;
  private final ForwardingGrid grid;
  private final RoutingTable table = new RoutingTable();
  private final List<Runnable> rangeListeners = new ArrayList<>();

  /** The shards whose target has failed since the last refresh. */
  private final Set<ShardLocation> failedShards = new LinkedHashSet<>();

  private @Nullable ClientWatches watches;
  private int relayIndex;
  private int featureLevel = FeatureLevel.V3;

  /** That of the last complete view. */
  private long brokerDigest;

  private long nextRefreshMs = Long.MIN_VALUE;
  private long nextFailoverRefreshMs = Long.MIN_VALUE;
  private @Nullable Failure refreshFailure;

  /** Creates a router that first asks {@code seedAddresses}, at least one, for the routing. */
  public ShardRouter(ConnectionPool pool, List<String> seedAddresses) {
    this(pool, seedAddresses, new WaitSampler(pool.getLoop(), new WaitLog()));
  }

  /** Creates a router that records the durations of sends and commits in {@code waits}. */
  public ShardRouter(ConnectionPool pool, List<String> seedAddresses, WaitSampler waits) {
    if (seedAddresses.isEmpty()) {
      throw new IllegalArgumentException("seedAddresses must name at least one broker");
    }
    this.pool = pool;
    this.waits = waits;
    this.loop = pool.getLoop();
    brokers = new BrokerChooser(pool, table, seedAddresses);
    grid = new ForwardingGrid(pool, table);
    pool.setAdvertisedAddressTest(table.getAddresses()::containsValue);
  }

  /** Returns the table. A caller that misses a shard calls {@link #refreshRouting} and retries. */
  public RoutingTable getTable() {
    return table;
  }

  public ConnectionPool getPool() {
    return pool;
  }

  public ForwardingGrid getGrid() {
    return grid;
  }

  public RouterSettings getSettings() {
    return pool.getSettings();
  }

  /** Runs {@code listener} directly after each change of the table's ranges. */
  public void addRangeListener(Runnable listener) {
    rangeListeners.add(listener);
  }

  /** Undoes {@link #addRangeListener}. */
  public void removeRangeListener(Runnable listener) {
    rangeListeners.remove(listener);
  }

  /** Makes a client's router ask brokers for leader changes. A broker's router is told them. */
  public void enableWatches() {
    watches = new ClientWatches(pool, table, this::applyLeaderChange);
  }

  /**
   * Starts missing watches at the replicas of {@code shard}. Returns whether the router would learn
   * of the failure of any one leader without pings.
   */
  public boolean tryWatchLeaders(ShardLocation shard) {
    return watches != null && watches.tryCompleteWatches(shard);
  }

  /** Redirects a shard's requests, including those that wait at its deposed leader. */
  public void applyLeaderChange(LeaderChange change) {
    ShardLocation shard = table.findShardById(change.getShardId());
    if (shard != null && isUsable(change.getLeaderId())) {
      shard.redirectTarget(change.getLeaderId());
      // Routing tables still name the deposed leader.
      shard.confirmTarget();
    }

    String deposedAddress = table.findAddress(change.getDeposedLeaderId());
    if (deposedAddress != null) {
      grid.avoidForwarder(deposedAddress);
      pool.onLeaderDeposed(deposedAddress, change.getShardId());
    }
  }

  /** Merges a view of the cluster into the table. */
  public void applyRouting(Routing routing) {
    featureLevel = Math.max(featureLevel, routing.getFeatureLevel());
    if (!routing.getPartial()) {
      brokerDigest = routing.getBrokerDigest();
    }
    if (table.merge(routing)) {
      List.copyOf(rangeListeners).forEach(Runnable::run);
    }
  }

  /**
   * Asks the next broker for the table's gaps, or for everything if it has none, unless one was
   * asked very recently.
   */
  public void refreshRouting() {
    if (isRefreshDue()) {
      refreshRoutingFrom(
          brokers.chooseForRefresh(), GetRouting.newBuilder().addAllRanges(table.listGaps()));
    }
  }

  /**
   * Asks the next broker for the table's gaps, or else for everything if the cluster's brokers have
   * changed. Other changes reach the router through responses, as long as it knows a running
   * broker.
   */
  public void refreshBrokers() {
    if (isRefreshDue()) {
      refreshRoutingFrom(
          brokers.chooseForRefresh(),
          GetRouting.newBuilder().addAllRanges(table.listGaps()).setBrokerDigest(brokerDigest));
    }
  }

  /** Returns the highest {@link FeatureLevel} of any view. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Returns why a shard is missing from the table, such as a refused token. */
  public Failure getRoutingFailure() {
    return refreshFailure != null
        ? refreshFailure
        : Failures.create(FailureCode.UNAVAILABLE, "no broker has reported the shard's location");
  }

  /**
   * Makes one attempt of a request at the shard's probable leader.
   *
   * @param handler null asks for no response
   * @return the address used, to which updates of a subscription go, or null if none is known
   */
  public @Nullable String sendToShard(
      ShardLocation shard, RequestBody body, @Nullable ResponseHandler handler) {
    String address = table.findAddress(shard.getTargetId());
    if (address == null) {
      shard.rotateTarget();
      refuseUnroutedRequest(handler);
      return null;
    }
    if (handler == null) {
      pool.send(address, shard.getShardId(), body, null);
    } else {
      ShardAttempt attempt = new ShardAttempt(shard, address, body.getType(), handler);
      handler.setTimeoutListener(attempt);
      grid.sendRequest(shard.getTargetId(), address, shard.getShardId(), body, attempt);
      tryWatchLeaders(shard);
    }
    return address;
  }

  public @Nullable String sendToShard(
      ShardLocation shard, Request.Builder request, @Nullable ResponseHandler handler) {
    return sendToShard(shard, ProtobufRequest.of(request), handler);
  }

  /** Makes one attempt of a request at the probable leader of {@code routeKey}'s shard. */
  public void sendToKey(long routeKey, RequestBody body, ResponseHandler handler) {
    ShardLocation shard = table.findShard(routeKey);
    if (shard == null) {
      refuseUnroutedRequest(handler);
    } else {
      sendToShard(shard, body, handler);
    }
  }

  public void sendToKey(long routeKey, Request.Builder request, ResponseHandler handler) {
    sendToKey(routeKey, ProtobufRequest.of(request), handler);
  }

  /** Records that a request for {@code routeKey} has waited to be sent since {@code startMs}. */
  public void recordWait(Wait.Stage stage, long routeKey, long startMs) {
    ShardLocation shard = waits.isRecordable(startMs) ? table.findShard(routeKey) : null;
    if (shard != null) {
      waits.recordWait(stage, shard.getShardId(), 0, startMs);
    }
  }

  /** Makes one attempt of a request that any broker answers. */
  public void sendToAnyBroker(Request.Builder request, ResponseHandler handler) {
    int failureCount = brokers.getFailureCount();
    handler.setTimeoutListener(() -> brokers.onRequestFailed(failureCount));
    pool.send(
        brokers.chooseForRequest(),
        request,
        response -> {
          if (Failures.isRetriable(response.getFailure().getCode())) {
            brokers.onRequestFailed(failureCount);
          }
          handler.onResponse(response);
        });
  }

  /** Returns the network round trip to the probable leader of {@code routeKey}'s shard, or 0. */
  public long getRoundTripMs(long routeKey) {
    ShardLocation shard = table.findShard(routeKey);
    String address = shard == null ? null : table.findAddress(shard.getTargetId());
    return address == null ? 0 : pool.getRoundTripMs(address);
  }

  /** Returns the network round trip to the broker that {@link #sendToAnyBroker} uses, or 0. */
  public long getAnyBrokerRoundTripMs() {
    return pool.getRoundTripMs(brokers.getCurrentAddress());
  }

  /** Repeats {@link #sendToKey} as {@link RetryingRequest} describes. */
  public void callKey(
      long routeKey, Request.Builder request, long timeoutMs, RetryingRequest.Callback callback) {
    callKey(routeKey, ProtobufRequest.of(request), timeoutMs, callback);
  }

  /** Repeats a request whose {@code body} stays valid until the outcome. */
  public void callKey(
      long routeKey, RequestBody body, long timeoutMs, RetryingRequest.Callback callback) {
    RetryingRequest.start(
        pool, timeoutMs, retry -> sendToKey(routeKey, retry.attachTicket(body), retry), callback);
  }

  /** Repeats {@link #sendToAnyBroker} as {@link RetryingRequest} describes. */
  public void callAnyBroker(
      Request.Builder request, long timeoutMs, RetryingRequest.Callback callback) {
    RetryingRequest.start(pool, timeoutMs, handler -> sendToAnyBroker(request, handler), callback);
  }

  private void refuseUnroutedRequest(@Nullable ResponseHandler handler) {
    refreshRouting();
    if (handler != null) {
      Response response = Response.newBuilder().setFailure(getRoutingFailure()).build();
      loop.execute(() -> handler.onResponse(response));
    }
  }

  private void updateTarget(ShardLocation shard, String address, Response response) {
    if (!response.hasFailure()) {
      shard.confirmTarget();
      if (response.getSend().getBeyondRange()) {
        refreshRange(shard, address);
      }
      return;
    }
    Failure failure = response.getFailure();
    switch (failure.getCode()) {
      case NOT_LEADER -> followLeaderHint(shard, failure.getLeaderId(), address);
      case WRONG_SHARD -> refreshRange(shard, address);
      default -> {
        if (pool.isUnreachable(address) || grid.isSuspected(shard.getTargetId())) {
          chooseNextReplica(shard);
        } else if (Failures.isRetriable(failure.getCode())
            && shard.tryStartRangeCheck(loop.getMonotonicMs(), getSettings().connectTimeoutMs())) {
          // A stopped or full shard can refuse a request for a part that has been split off.
          requestRouting(address, GetRouting.newBuilder().addRanges(shard.getRange()));
        }
      }
    }
  }

  /**
   * The broker that split the shard is the first to know its parts. Every caller of the shard asks
   * at once, so each asks only for the range that it took for the shard's.
   */
  private void refreshRange(ShardLocation shard, String address) {
    if (shard.tryStartRefresh(loop.getMonotonicMs(), getSettings().maxRetryDelayMs())) {
      requestRouting(address, GetRouting.newBuilder().addRanges(shard.getRange()));
    }
  }

  private void followLeaderHint(ShardLocation shard, int leaderId, String followerAddress) {
    if (isUsable(leaderId)) {
      shard.redirectTarget(leaderId);
    } else {
      // A follower that names a leader has recently heard from it.
      requestRelay(leaderId, followerAddress);
      chooseNextReplica(shard);
    }
  }

  private void requestRelay(int brokerId, @Nullable String relayAddress) {
    String address = table.findAddress(brokerId);
    if (address != null && relayAddress != null) {
      pool.requestRelay(brokerId, address, relayAddress);
    }
  }

  private void chooseNextReplica(ShardLocation shard) {
    for (int count = 0; count < shard.getReplicaIds().size(); count++) {
      shard.rotateTarget();
      if (isUsable(shard.getTargetId())) {
        break;
      }
    }
    // The shard may have moved away from all the replicas that the table lists. An election is far
    // more likely, and makes every router of the cluster arrive here, so this refresh is small.
    failedShards.add(shard);
    if (loop.getMonotonicMs() >= nextFailoverRefreshMs && isRefreshDue()) {
      nextFailoverRefreshMs = loop.getMonotonicMs() + getSettings().pingIntervalMs();
      GetRouting.Builder request = GetRouting.newBuilder();
      // Only its range finds the successor of a retired shard.
      failedShards.forEach(
          failed -> request.addShardIds(failed.getShardId()).addRanges(failed.getRange()));
      failedShards.clear();
      refreshRoutingFrom(brokers.chooseForRefresh(), request);
    }
    if (!isUsable(shard.getTargetId())) {
      requestRelay(shard.getTargetId(), brokers.findConnectedAddress(relayIndex++));
    }
  }

  private boolean isUsable(int brokerId) {
    String address = table.findAddress(brokerId);
    return address != null && !pool.isUnreachable(address) && !grid.isSuspected(brokerId);
  }

  private boolean isRefreshDue() {
    return loop.getMonotonicMs() >= nextRefreshMs;
  }

  private void refreshRoutingFrom(String address, GetRouting.Builder request) {
    nextRefreshMs = loop.getMonotonicMs() + getSettings().maxRetryDelayMs();
    requestRouting(address, request);
  }

  private void requestRouting(String address, GetRouting.Builder request) {
    pool.send(address, Request.newBuilder().setGetRouting(request), this::onRoutingResponse);
  }

  private void onRoutingResponse(Response response) {
    if (response.hasRouting()) {
      refreshFailure = null;
      applyRouting(response.getRouting());
    } else if (response.getFailure().getCode() != FailureCode.OUTCOME_UNKNOWN) {
      refreshFailure = response.getFailure();
    }
  }

  /** Learns from the responses to one request, and passes them on. */
  private final class ShardAttempt implements ResponseHandler, ResponseHandler.TimeoutListener {
    private final ShardLocation shard;
    private final int brokerId;
    private final String address;
    private final Wait.Stage stage;
    private final long startMs;
    private final ResponseHandler handler;

    ShardAttempt(ShardLocation shard, String address, RequestType type, ResponseHandler handler) {
      this.shard = shard;
      this.address = address;
      this.handler = handler;
      brokerId = shard.getTargetId();
      stage = type == RequestType.SEND ? Wait.Stage.SEND_REQUEST : Wait.Stage.COMMIT_REQUEST;
      startMs =
          type == RequestType.SEND || type == RequestType.COMMIT
              ? waits.startWait()
              : WaitSampler.NOT_WAITING;
    }

    @Override
    public void onResponse(Response response) {
      waits.recordWait(stage, shard.getShardId(), brokerId, startMs);
      if (shard.getTargetId() == brokerId) {
        updateTarget(shard, address, response);
      }
      handler.onResponse(response);
    }

    /** A broker can answer pings while the shard's loop is stalled and another replica leads. */
    @Override
    public void onAttemptTimedOut() {
      if (shard.getTargetId() == brokerId) {
        chooseNextReplica(shard);
      }
    }

    @Override
    public boolean canWaitWithoutPings() {
      return handler.canWaitWithoutPings();
    }

    @Override
    public void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {
      if (shard.getTargetId() == brokerId) {
        shard.confirmTarget();
      }
      handler.onDeliveries(status, grants);
    }
  }
}
