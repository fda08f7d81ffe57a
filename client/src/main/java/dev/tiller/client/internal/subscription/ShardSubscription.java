package dev.tiller.client.internal.subscription;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one consumer subscribed to one shard through failures. For a stopped consumer it subscribes
 * without credit, which only revokes the grants that a failure has lost. Owned by the loop.
 */
final class ShardSubscription implements ResponseHandler {
  private enum State {
    IDLE,
    BACKING_OFF,
    SUBSCRIBED,
    CANCELLING
  }

  /**
   * A new leader revokes a lost grant when it loads the lease, if the subscription is still open.
   */
  private static final long REVOCATION_LINGER_MS = 5000;

  /**
   * How long a revocation is repeated at a shard that answers but fails it. An unreachable shard
   * needs no limit, because no further consumer can lose grants there, so that time is not counted.
   */
  private static final long REVOCATION_TIMEOUT_MS = 60_000;

  /** After this many failures, a revocation is repeated at the slower rate for errors. */
  private static final int FAST_REVOCATION_RETRY_COUNT = 600;

  private final ClientContext context;
  private final SubscriptionSet owner;
  private final CreditAllocator allocator;
  private final ShardLocation shard;
  private final CreditAccount account = new CreditAccount(this::sendCreditChange);
  private List<Integer> queueIds = List.of();

  /** Those of the last subscribe request, to which the responses refer. */
  private List<Integer> subscribedQueueIds = List.of();

  private State state = State.IDLE;
  private @Nullable String address;

  /** Kept between failed attempts, which add no grant, because listing them visits every lease. */
  private @Nullable List<Long> heldTokens;

  /** The end of the range at the last subscribe request, or the minimum before the first. */
  private long subscribedEndKey = Long.MIN_VALUE;

  /** The request that a refusal with a ticket repeats. Null from the first deliveries on. */
  private @Nullable Subscribe unansweredRequest;

  /**
   * The updates that followed {@link #unansweredRequest}, which a shard that refuses it ignores.
   */
  private final List<SubscriptionUpdate> unansweredUpdates = new ArrayList<>();

  private long subscribedAtMs;
  private long revocationDeadlineMs = Long.MAX_VALUE;
  private long revocationFailedAtMs;
  private int sequence;
  private int failureCount;
  private boolean answered;
  private boolean backlogReported;

  /** The last request had a ticket or got deliveries, so the shard may have executed it. */
  private boolean mayBeAccepted;

  private boolean mayHaveLostGrants;

  ShardSubscription(
      ClientContext context,
      SubscriptionSet owner,
      CreditAllocator allocator,
      ShardLocation shard,
      boolean mayHaveLostGrants) {
    this.context = context;
    this.owner = owner;
    this.allocator = allocator;
    this.shard = shard;
    this.mayHaveLostGrants = mayHaveLostGrants;
  }

  boolean mayHaveLostGrants() {
    return mayHaveLostGrants;
  }

  /** Does nothing unless {@code routeKey} belongs to this shard. */
  void markGrantLost(long routeKey) {
    if (shard.getStartKey() <= routeKey && routeKey < shard.getEndKey()) {
      mayHaveLostGrants = true;
      heldTokens = null;
    }
  }

  boolean hasQueues() {
    return !queueIds.isEmpty();
  }

  /** Returns whether the shard has responded to the current subscription, if one is needed. */
  boolean isAnswered() {
    return answered || queueIds.isEmpty();
  }

  boolean isBacklogReported() {
    return backlogReported;
  }

  boolean hasCredit() {
    return account.credit > 0;
  }

  long getRoundTripMs() {
    return context.getBacklogHistory().getRoundTripMs(shard.getShardId());
  }

  void recordStall() {
    context.getBacklogHistory().recordStall(shard.getShardId(), context.getMonotonicMs());
  }

  /** Returns whether grants for {@code routeKey} can still arrive through this subscription. */
  boolean isOpenFor(long routeKey) {
    return (state == State.SUBSCRIBED || state == State.CANCELLING)
        && shard.getStartKey() <= routeKey
        && routeKey < subscribedEndKey;
  }

  void invalidateHeldTokens() {
    heldTokens = null;
  }

  /** Returns whether it will subscribe again and need held tokens, and gets no grant until then. */
  boolean awaitsHeldTokens() {
    return state == State.BACKING_OFF && heldTokens == null && subscribedEndKey != Long.MIN_VALUE;
  }

  void startHeldTokens() {
    heldTokens = new ArrayList<>();
  }

  /** Does nothing unless {@code routeKey} belongs to this shard. */
  void addHeldToken(long routeKey, long firstToken) {
    if (shard.getStartKey() <= routeKey && routeKey < shard.getEndKey()) {
      requireNonNull(heldTokens).add(firstToken);
    }
  }

  /** Sets the queues to receive from. An empty list unsubscribes. */
  void setQueueIds(List<Integer> newQueueIds) {
    if (queueIds.equals(newQueueIds)) {
      return;
    }
    queueIds = newQueueIds;
    if (state == State.IDLE) {
      subscribe();
    } else if (state == State.SUBSCRIBED) {
      // The next subscription starts after the final response, so that it lists every grant.
      state = State.CANCELLING;
      answered = false;
      allocator.deactivateAccount(account);
      sendUpdate(
          new SubscriptionUpdate(owner.getWorkerId(), sequence, 0, 0, 0, /* cancel= */ true));
    }
  }

  private void subscribe() {
    if (queueIds.isEmpty()) {
      state = State.IDLE;
      return;
    }
    if (subscribedEndKey == Long.MIN_VALUE && owner.isParentSubscribed(shard)) {
      // Grants for this range may still be in flight, and subscribing now would revoke them.
      state = State.BACKING_OFF;
      context
          .getLoop()
          .schedule(
              context.getRouter().getSettings().getRetryDelayMs(++failureCount), this::subscribe);
      return;
    }
    state = State.SUBSCRIBED;
    subscribedEndKey = shard.getEndKey();
    subscribedQueueIds = queueIds;
    if (heldTokens == null) {
      owner.collectHeldTokens(this);
    }
    Subscribe.Builder request =
        owner
            .createSubscribe(shard, failureCount > 0)
            .addAllQueueIds(queueIds)
            .addAllHeldTokens(requireNonNull(heldTokens))
            .setCredit(
                owner.isStopped()
                    ? 0
                    : allocator.activateAccount(account, owner.getCreditedShardCount()));
    sequence = request.getSequence();
    subscribedAtMs = context.getMonotonicMs();
    // After a failure, a recent ticket says nothing about the connection.
    Ticket ticket =
        owner.isPolling() && failureCount == 0
            ? context.getBacklogHistory().findRecentTicket(shard.getShardId(), subscribedAtMs)
            : null;
    mayBeAccepted = ticket != null;
    unansweredRequest = request.build();
    sendRequest(unansweredRequest, ticket == null ? Ticket.getDefaultInstance() : ticket);
  }

  private void sendRequest(Subscribe request, Ticket ticket) {
    address =
        context
            .getRouter()
            .sendToShard(shard, Request.newBuilder().setSubscribe(request).setTicket(ticket), this);
    unansweredUpdates.forEach(this::sendUpdate);
  }

  private void clearUnansweredRequest() {
    unansweredRequest = null;
    unansweredUpdates.clear();
  }

  private void sendCreditChange(int addedCredit, int recalledCredit) {
    SubscriptionUpdate update =
        new SubscriptionUpdate(
            owner.getWorkerId(),
            sequence,
            addedCredit,
            recalledCredit,
            owner.getRunLength(),
            /* cancel= */ false);
    if (unansweredRequest != null) {
      unansweredUpdates.add(update);
    }
    sendUpdate(update);
  }

  private void sendUpdate(SubscriptionUpdate update) {
    if (address != null) {

      context.getRouter().getPool().send(address, shard.getShardId(), update, null);
    }
  }

  @Override
  public void onResponse(Response response) {
    boolean hasTicket = response.getFailure().hasTicket();
    if (hasTicket && !mayBeAccepted && owner.isPolling()) {
      context
          .getBacklogHistory()
          .recordRoundTrip(shard.getShardId(), context.getMonotonicMs() - subscribedAtMs);
    }
    if (hasTicket && owner.isPolling()) {
      context
          .getBacklogHistory()
          .recordTicket(
              shard.getShardId(), response.getFailure().getTicket(), context.getMonotonicMs());
    }
    if (hasTicket && state == State.SUBSCRIBED && unansweredRequest != null) {
      mayBeAccepted = true;
      sendRequest(unansweredRequest, response.getFailure().getTicket());
      return;
    }
    if (hasTicket && owner.isPolling() && unansweredRequest != null) {
      new BacklogProbe(context, shard, unansweredRequest)
          .sendRequest(response.getFailure().getTicket());
    }
    clearUnansweredRequest();
    // A subscription that was cancelled before it had a ticket has not failed.
    onSubscriptionEnded(hasTicket ? Response.getDefaultInstance() : response);
    owner.onResponseProcessed(this);
  }

  @Override
  public boolean canWaitWithoutPings() {
    ShardRouter router = context.getRouter();
    return answered
        && router.tryWatchLeaders(shard)
        && router.getTable().getAddresses().size() >= context.getTuning().minWatchBrokers();
  }

  @Override
  public void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {
    clearUnansweredRequest();
    failureCount = 0;
    heldTokens = null;
    mayBeAccepted = true;
    if (!owner.isStopped()) {
      mayHaveLostGrants = false;
      revocationDeadlineMs = Long.MAX_VALUE;
    } else if (state == State.SUBSCRIBED && !answered) {
      int answeredSequence = sequence;
      context.getLoop().schedule(REVOCATION_LINGER_MS, () -> finishRevocation(answeredSequence));
    }
    answered = state == State.SUBSCRIBED;
    backlogReported = status.backlog() != 0;
    if (owner.isPolling()) {
      context
          .getBacklogHistory()
          .recordStatus(shard.getShardId(), subscribedQueueIds, status, context.getMonotonicMs());
    }
    if (!grants.isEmpty()) {
      allocator.onGrants(account, grants.size());
    } else if (!status.returnsCredit()) {
      allocator.onHint(account);
    }
    allocator.setStandby(account, status.standby());
    if (status.returnsCredit()) {
      allocator.onRecallAnswered(account, status.returnedCredit());
    }
    allocator.onBacklogReported(
        account,
        Integer.toUnsignedLong(status.backlog()),
        status.backlogAgeMs(),
        context.getMonotonicMs());
    grants.forEach(grant -> owner.onGrant(grant, account));
    owner.onResponseProcessed(this);
  }

  private void finishRevocation(int answeredSequence) {
    if (owner.isStopped() && answered && sequence == answeredSequence) {
      mayHaveLostGrants = false;
      revocationDeadlineMs = Long.MAX_VALUE;
      setQueueIds(List.of());
    }
  }

  private void updateLostGrants(FailureCode code) {
    if (code == FailureCode.OUTCOME_UNKNOWN) {
      mayHaveLostGrants |= mayBeAccepted && hasCredit();
    }
    if (owner.isStopped() && !tryRepeatRevocation(code)) {
      mayHaveLostGrants = false;
      queueIds = List.of();
    }
    if (!owner.isStopped() || !mayHaveLostGrants) {
      revocationDeadlineMs = Long.MAX_VALUE;
    }
  }

  private boolean tryRepeatRevocation(FailureCode code) {
    // The owner finds and removes a deleted queue, and the others may still have lost grants.
    boolean hasOtherQueues = code == FailureCode.QUEUE_NOT_FOUND && subscribedQueueIds.size() > 1;
    if (!Failures.isRetriable(code) && !hasOtherQueues) {
      return false;
    }
    boolean isShardReachable =
        mayBeAccepted || hasOtherQueues || code == FailureCode.STALE_METADATA;
    long nowMs = context.getMonotonicMs();
    if (revocationDeadlineMs == Long.MAX_VALUE) {
      revocationDeadlineMs = nowMs + REVOCATION_TIMEOUT_MS;
    } else if (!isShardReachable) {
      revocationDeadlineMs += nowMs - revocationFailedAtMs;
    }
    revocationFailedAtMs = nowMs;
    return nowMs < revocationDeadlineMs;
  }

  private void onSubscriptionEnded(Response response) {
    if (response.hasFailure()) {
      updateLostGrants(response.getFailure().getCode());
    }
    allocator.onSubscriptionEnded(account);
    answered = false;
    backlogReported = false;
    if (response.hasFailure() && owner.isPolling()) {
      context.getBacklogHistory().forgetBacklog(shard.getShardId(), subscribedQueueIds);
    }
    if (queueIds.isEmpty() || (state == State.CANCELLING && !response.hasFailure())) {
      subscribe();
      return;
    }
    state = State.BACKING_OFF;
    long delayMs = context.getRouter().getSettings().getRetryDelayMs(++failureCount);
    Failure failure = response.getFailure();
    int deniedCount = failure.getDeniedQueueIdsCount();
    if (deniedCount > 0 && !Set.copyOf(failure.getDeniedQueueIdsList()).containsAll(queueIds)) {
      owner.suspendQueues(failure.getDeniedQueueIdsList());
    } else if (response.hasFailure()) {
      FailureCode code = failure.getCode();
      if ((!Failures.isRetriable(code) && code != FailureCode.QUEUE_NOT_FOUND)
          || (owner.isStopped() && failureCount > FAST_REVOCATION_RETRY_COUNT)) {
        delayMs = context.getTuning().errorRetryMs();
      }
      owner.onSubscriptionFailed(failure, queueIds);
    }
    context.getLoop().schedule(delayMs, this::subscribe);
  }
}
