package dev.tiller.client.internal.lowlevel;

import com.google.protobuf.ByteString;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.Resource;
import dev.tiller.client.internal.lease.GrantedMessage;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.client.internal.subscription.CreditAccount;
import dev.tiller.client.internal.subscription.SubscriptionListener;
import dev.tiller.client.internal.subscription.SubscriptionSet;
import dev.tiller.client.proxy.spi.TimerSupport;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.packed.DeliverySize;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One receive: subscribes to all shards of a queue, collects what they have ready, and
 * unsubscribes. It delays the client's close until it has returned the grants that the caller did
 * not get. Owned by the loop.
 */
final class ReceiveCall implements SubscriptionListener, Resource {
  private enum Phase {
    COLLECTING,
    /** Waiting for the grants that the shards made before they saw the cancellation. */
    UNSUBSCRIBING,
    FINISHED
  }

  private record KeyId(long routeKey, ByteString key) {}

  /** Collecting and unsubscribing each use at most this part of the first grant's lease. */
  private static final int LINGER_TIMES_PER_LEASE = 8;

  /** What one shard may grant: the limit and one more message with its headers, key and state. */
  private static final int MAX_KEPT_BYTES =
      Limits.MAX_RECEIVE_BYTES + Limits.MAX_BODY_BYTES + 2 * Limits.MAX_STATE_BYTES;

  private static final int OBJECTS_PER_SUBSCRIPTION = 2;
  private static final long INITIAL_STALL_TIMEOUT_MS = 500;

  private final ClientContext context;
  private final ClientCall<List<Delivery>> operation;
  private final String queue;
  private final boolean confirmsIsolation;
  private final TimerSupport timerSupport;
  private final long waitMs;
  private final int maxGrantCount;
  private final SubscriptionSet subscriptions;
  private final Map<KeyId, GrantView> grants = new LinkedHashMap<>();
  private final List<EventLoop.Timer> timers = new ArrayList<>();
  private Phase phase = Phase.COLLECTING;
  private boolean waitElapsed;
  private boolean awaitingFirstGrant;
  private boolean firstGrantOverdue;
  private boolean lingering;
  private long keptBytes;
  private boolean full;
  private int reservedShardCount;
  private int pendingReturnCount;

  /** Runs while a backlog is reported and no grant has arrived. */
  private EventLoop.@Nullable Timer stallTimer;

  /**
   * Doubles with each bypass, which limits the surplus grants of a cluster that is slow overall.
   */
  private long stallTimeoutMs = INITIAL_STALL_TIMEOUT_MS;

  /** The caller has the result, or the return of its grants has started. */
  private boolean resultHandled;

  ReceiveCall(
      ClientContext context,
      ClientCall<List<Delivery>> operation,
      String queue,
      ReceiveOptions options,
      boolean confirmsIsolation,
      TimerSupport timerSupport) {
    this.context = context;
    this.operation = operation;
    this.queue = queue;
    this.confirmsIsolation = confirmsIsolation;
    this.timerSupport = timerSupport;
    waitMs = options.waitTime().toMillis();
    int runLength = Math.min(options.maxMessagesPerKey(), options.maxMessages());
    maxGrantCount = options.maxMessages() / runLength;
    subscriptions =
        new SubscriptionSet(context, this, maxGrantCount, (int) options.leaseDuration().toMillis());
    subscriptions.setRunLength(runLength);
    subscriptions.setMaxBytesPerShard(Limits.MAX_RECEIVE_BYTES);
  }

  void startCollecting(String proxiedHost) {
    // The operation has just been registered, so the client is not closing.
    context.getResources().tryRegister(this);
    subscriptions.markPolling(proxiedHost);
    operation.setClosingListener(this::stopCollecting);
    startTimer(waitMs, this::onWaitElapsed);
    startTimer(waitMs + context.getSettings().requestTimeoutMs(), this::onTimeout);
    subscriptions.subscribeQueues(List.of(queue));
  }

  @Override
  public void onGrant(String grantQueue, GrantView grant, CreditAccount origin) {
    long grantBytes = DeliverySize.measureGrant(grant);
    full |= keptBytes + grantBytes >= Limits.MAX_RECEIVE_BYTES;
    boolean isSurplus = grants.size() >= maxGrantCount && !grants.containsKey(createKeyId(grant));
    if (phase == Phase.FINISHED || isSurplus || keptBytes + grantBytes > MAX_KEPT_BYTES) {
      returnGrant(grant);
      return;
    }
    try {
      operation.getRetention().reserveGrant(grant, grantBytes);
      keepGrant(grant);
      keptBytes += grantBytes;
    } catch (TillerException refusal) {
      returnGrant(grant);
      onError(refusal);
    }
  }

  private static KeyId createKeyId(GrantView grant) {
    return new KeyId(grant.lease().routeKey(), grant.lease().key().copyToByteString());
  }

  private void keepGrant(GrantView grant) {
    int maxLingerMs = grant.leaseMs() / LINGER_TIMES_PER_LEASE;
    if (grants.isEmpty() && maxLingerMs < context.getTuning().receiveLingerMs()) {
      startTimer(maxLingerMs, this::stopCollecting);
      startTimer(2L * maxLingerMs, this::deliverGrants);
    }
    // A key has one live lease, so of two grants the one with the lower token has ended.
    grants.merge(
        createKeyId(grant),
        grant,
        BinaryOperator.maxBy(Comparator.comparingLong(value -> value.lease().firstToken())));
  }

  @Override
  public void onError(TillerException error) {
    if (grants.isEmpty()) {
      operation.fail(error);
    }
    stopCollecting();
  }

  @Override
  public void onSubscriptionResponse() {
    if (phase == Phase.COLLECTING) {
      checkProgress();
    } else if (!subscriptions.hasOutstandingCredit()) {
      isolateGrant();
      // The caller's next receive must find the returned messages ready.
      if (pendingReturnCount == 0) {
        deliverGrants();
      }
      if (pendingReturnCount == 0 && resultHandled) {
        subscriptions.detachListener();
        context.getResources().unregister(this);
      }
    }
  }

  @Override
  public void startClosing() {
    stopCollecting();
  }

  @Override
  public void abortWork() {
    context.getResources().unregister(this);
  }

  @Override
  public Stream<LeaseView> streamHeldLeases() {
    return grants.values().stream().map(GrantView::lease);
  }

  @Override
  public boolean confirmsIsolation() {
    return confirmsIsolation;
  }

  @Override
  public boolean acceptsTimers() {
    return timerSupport == TimerSupport.SUPPORTED
        || (timerSupport == TimerSupport.UNKNOWN
            && context.getRouter().getFeatureLevel() < FeatureLevel.V5
            && !context.getFeatureLevels().isConfirmed(FeatureLevel.V5));
  }

  /**
   * Starts a check and returns true if a timer was granted by a cached feature level. If the level
   * has risen or is unknown, the timer returns to its shard.
   */
  private boolean tryCheckTimerLevel() {
    if (timerSupport != TimerSupport.UNKNOWN
        || grants.values().stream().allMatch(grant -> grant.timerName().isEmpty())) {
      return false;
    }
    context
        .getFeatureLevels()
        .requireLevel(
            FeatureLevel.V5,
            "the refusal of a timer",
            context.getSettings().requestTimeoutMs() / 4,
            failure -> {
              if (failure == null || failure.getCode() != ErrorCode.UNSUPPORTED_VERSION) {
                List<GrantView> timerGrants =
                    grants.values().stream().filter(grant -> !grant.timerName().isEmpty()).toList();
                timerGrants.forEach(grant -> grants.remove(createKeyId(grant)));
                timerGrants.forEach(this::returnGrant);
              }
              completeOperation();
            });
    return true;
  }

  private void onWaitElapsed() {
    waitElapsed = true;
    onSubscriptionResponse();
  }

  /**
   * An empty result would claim that nothing is ready, which is unknown while a shard is silent.
   */
  private void onTimeout() {
    onError(Errors.toReadException(subscriptions.getLastFailure()));
  }

  private boolean tryReserveSubscriptions() {
    int newShardCount = subscriptions.getShardCount() - reservedShardCount;
    try {
      if (newShardCount > 0) {
        reservedShardCount += newShardCount;
        operation.getRetention().reserveObjects((long) newShardCount * OBJECTS_PER_SUBSCRIPTION);
      }
      return true;
    } catch (TillerException refusal) {
      onError(refusal);
      return false;
    }
  }

  private void checkProgress() {
    if (!tryReserveSubscriptions()) {
      return;
    }
    updateStallTimer();
    boolean answered = subscriptions.isAnswered();
    if (grants.isEmpty() && !(waitElapsed && answered)) {
      return;
    }
    if (full
        || grants.size() >= maxGrantCount
        || (answered && !subscriptions.isBacklogReported())) {
      stopCollecting();
    } else if (grants.isEmpty()) {
      awaitFirstGrant();
    } else if (!lingering) {
      lingering = true;
      startTimer(context.getTuning().receiveLingerMs(), this::stopCollecting);
    }
  }

  /**
   * Moving credit to the shard with the backlog takes two round trips, and its grant may need a
   * disk read. The shard reports it if others take the backlog, but not if it withholds deliveries.
   */
  private void awaitFirstGrant() {
    if (firstGrantOverdue) {
      stopCollecting();
    } else if (!awaitingFirstGrant) {
      awaitingFirstGrant = true;
      startTimer(context.getSettings().requestTimeoutMs() / 2, this::onFirstGrantOverdue);
    }
  }

  private void updateStallTimer() {
    boolean isNeeded =
        phase == Phase.COLLECTING && grants.isEmpty() && subscriptions.isBacklogReported();
    if (isNeeded && stallTimer == null) {
      stallTimer = context.getLoop().schedule(stallTimeoutMs, this::extendStallTimer);
    } else if (!isNeeded && stallTimer != null) {
      stallTimer.cancel();
      stallTimer = null;
    }
  }

  /** A distant shard needs one round trip for its ticket, and another for its grant. */
  private void extendStallTimer() {
    long extensionMs =
        Math.min(
            2 * subscriptions.getCreditedRoundTripMs(),
            context.getSettings().requestTimeoutMs() / 4);
    stallTimer = context.getLoop().schedule(extensionMs, this::onStallTimeout);
  }

  private void onStallTimeout() {
    stallTimer = null;
    if (subscriptions.bypassStalledShards()) {
      stallTimeoutMs *= 2;
    }
    updateStallTimer();
  }

  private void onFirstGrantOverdue() {
    firstGrantOverdue = true;
    onSubscriptionResponse();
  }

  private void stopCollecting() {
    if (phase == Phase.COLLECTING) {
      phase = Phase.UNSUBSCRIBING;
      updateStallTimer();
      subscriptions.cancelAll();
      startTimer(context.getTuning().receiveLingerMs(), this::deliverGrants);
      onSubscriptionResponse();
    }
  }

  private void deliverGrants() {
    if (phase == Phase.FINISHED) {
      return;
    }
    phase = Phase.FINISHED;
    timers.forEach(EventLoop.Timer::cancel);
    if (!tryCheckTimerLevel()) {
      completeOperation();
    }
  }

  private void completeOperation() {
    isolateGrant();
    List<Delivery> deliveries = new ArrayList<>();
    for (GrantView grant : grants.values()) {
      for (int index = 0; index < grant.messages().size(); index++) {
        deliveries.add(new GrantedMessage(queue, grant, index));
      }
    }
    operation.complete(List.copyOf(deliveries), () -> grants.values().forEach(this::returnGrant));
    // This takes the same path as the operation's completion, and so runs after it.
    context.executeCallback(() -> context.tryExecute(this::onResultHandled));
  }

  private void onResultHandled() {
    resultHandled = true;
    onSubscriptionResponse();
  }

  /** If a grant must be processed alone, returns all others to their shards. */
  private void isolateGrant() {
    GrantView isolated =
        grants.values().stream().filter(GrantView::isolated).findFirst().orElse(null);
    Iterator<GrantView> iterator = grants.values().iterator();
    while (isolated != null && iterator.hasNext()) {
      GrantView grant = iterator.next();
      if (!grant.lease().equals(isolated.lease())) {
        iterator.remove();
        returnGrant(grant);
      }
    }
  }

  private void returnGrant(GrantView grant) {
    pendingReturnCount++;
    LeaseHandle lease = grant.lease().toHandle();
    context
        .getRouter()
        .callKey(
            lease.getRouteKey(),
            Request.newBuilder().setNack(new LeaseReference(lease, 0).createReturn()),
            context.getSettings().requestTimeoutMs(),
            (response, earlierOutcomeUnknown) -> {
              subscriptions.onReturnEnded(lease, response);
              if (--pendingReturnCount == 0) {
                onSubscriptionResponse();
              }
            });
  }

  private void startTimer(long delayMs, Runnable task) {
    timers.add(context.getLoop().schedule(delayMs, task));
  }
}
