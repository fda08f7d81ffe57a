package dev.tiller.client.internal.subscription;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes one consumer to every shard of its queues, and follows splits and the deletion and
 * creation of those queues. Owned by the loop.
 */
public final class SubscriptionSet {
  /** Unlike a {@link LeaseView}, it does not refer to the bytes of its grant. */
  private record HeldLease(long routeKey, long firstToken) {}

  private final ClientContext context;
  private SubscriptionListener listener;
  private final CreditAllocator allocator;
  private final PendingRevocation revocation;
  private final int leaseMs;
  private final Runnable rangeListener = this::assignQueuesToShards;
  private final Map<String, Integer> queueIdsByName = new LinkedHashMap<>();

  /** Includes deleted queues, whose grants may still be in flight. */
  private final Map<Integer, String> queueNamesById = new HashMap<>();

  private final Set<String> resolvingNames = new HashSet<>();

  /** The names that have not resolved since the listener was told that their queue is missing. */
  private final Set<String> missingNames = new HashSet<>();

  private final Map<Integer, ShardSubscription> subscriptionsByShardId = new HashMap<>();
  private long workerId;
  private int subscribeSequence;
  private int runLength = 1;
  private int maxBytesPerShard;
  private boolean polling;
  private String proxiedHost = "";
  private int shardCount;
  private int creditedShardCount;
  private int routingFailureCount;
  private @Nullable Failure lastFailure;

  /** Every resolved queue has a subscription on each of its shards. */
  private boolean assigned;

  /** A shard that is new after this may have inherited grants from the one it was split from. */
  private boolean everAssigned;

  private boolean assignmentScheduled;
  private boolean allocationScheduled;
  private boolean recallScheduled;
  private boolean cancelled;
  private boolean paused;

  /** The consumer is stopped, and a shard was found since then whose grants it may have lost. */
  private boolean revoking;

  /** The leases that the consumer has failed to return since it stopped. */
  private final Set<HeldLease> unreturnedLeases = new HashSet<>();

  /** The listener forgets these if it is detached, or if it is a worker whose close times out. */
  private List<HeldLease> leasesAtCancellation = List.of();

  /**
   * Creates a set without subscriptions.
   *
   * @param capacity the most grants that the consumer may hold or be sent
   * @param leaseMs 0 selects each queue's setting
   */
  public SubscriptionSet(
      ClientContext context, SubscriptionListener listener, int capacity, int leaseMs) {
    this.context = context;
    this.listener = listener;
    this.leaseMs = leaseMs;
    revocation = new PendingRevocation(context, this::unsubscribeShards);
    allocator = new CreditAllocator(capacity, context.getTuning().recallDelayMs());
  }

  /** Subscribes to distinct, valid queue names. Call it once. */
  public void subscribeQueues(Collection<String> names) {
    workerId = polling ? context.getRandom().nextLong() : context.createWorkerId();
    context.getRouter().addRangeListener(rangeListener);
    names.forEach(name -> resolveQueue(name, false));
  }

  /** Ends all subscriptions. Grants arrive until {@link #hasOutstandingCredit} is false. */
  public void cancelAll() {
    if (!cancelled) {
      cancelled = true;
      if (!polling) {
        leasesAtCancellation = streamHeldLeases().toList();
      }
      context.getRouter().removeRangeListener(rangeListener);
      stopSubscriptions();
    }
  }

  /**
   * Keeps a revocation of lost grants from retaining the listener and its messages. Call it after
   * {@link #cancelAll}, once no credit is outstanding.
   */
  public void detachListener() {
    if (revoking) {
      leasesAtCancellation = streamHeldLeases().toList();
      listener = DetachedListener.INSTANCE;
    }
  }

  /** Ends all subscriptions as {@link #cancelAll} does, or starts them again. */
  public void setPaused(boolean newPaused) {
    if (paused == newPaused) {
      return;
    }
    paused = newPaused;
    if (paused) {
      stopSubscriptions();
    } else {
      unreturnedLeases.clear();
      // The subscriptions that only revoke grants take no credit.
      unsubscribeShards();
      assignQueuesToShards();
    }
  }

  boolean isStopped() {
    return cancelled || paused;
  }

  private void stopSubscriptions() {
    unsubscribeShards();
    revoking = mayHaveLostGrants();
    assignQueuesToShards();
  }

  private void unsubscribeShards() {
    subscriptionsByShardId.values().forEach(subscription -> subscription.setQueueIds(List.of()));
  }

  private boolean mayHaveLostGrants() {
    return subscriptionsByShardId.values().stream().anyMatch(ShardSubscription::mayHaveLostGrants);
  }

  /** Returns the number of subscribed queues that are known to exist. */
  public int getQueueCount() {
    return queueIdsByName.size();
  }

  public boolean hasOutstandingCredit() {
    return allocator.hasOutstandingCredit();
  }

  /** Returns whether every shard of the queues has responded to its current subscription. */
  public boolean isAnswered() {
    return assigned
        && resolvingNames.isEmpty()
        && subscriptionsByShardId.values().stream().allMatch(ShardSubscription::isAnswered);
  }

  /** Returns whether the last response of any shard reported ready messages. */
  public boolean isBacklogReported() {
    return subscriptionsByShardId.values().stream().anyMatch(ShardSubscription::isBacklogReported);
  }

  /** Returns the longest known round trip to a shard that holds credit, or 0. */
  public long getCreditedRoundTripMs() {
    return subscriptionsByShardId.values().stream()
        .filter(ShardSubscription::hasCredit)
        .mapToLong(ShardSubscription::getRoundTripMs)
        .max()
        .orElse(0);
  }

  /** Returns why a shard has not answered. */
  public Failure getLastFailure() {
    return lastFailure != null
        ? lastFailure
        : Failures.create(FailureCode.UNAVAILABLE, "a shard of the queue did not respond");
  }

  /** Sets the most messages per grant. Each shard learns of it with its next credit. */
  public void setRunLength(int runLength) {
    this.runLength = runLength;
  }

  /**
   * Sets {@code Subscribe.polling} and {@code Subscribe.proxied_host} of each later subscription.
   */
  public void markPolling(String proxiedHost) {
    polling = true;
    this.proxiedHost = proxiedHost;
  }

  /** Limits what each later subscription is granted. See {@code Subscribe.max_bytes}. */
  public void setMaxBytesPerShard(int maxBytesPerShard) {
    this.maxBytesPerShard = maxBytesPerShard;
  }

  /** Makes the next attempt to subscribe list the held leases anew. */
  public void invalidateHeldTokens() {
    subscriptionsByShardId.values().forEach(ShardSubscription::invalidateHeldTokens);
  }

  /** Treats a grant as lost if {@code response} to its return says that no attempt succeeded. */
  public void onReturnEnded(LeaseHandle lease, Response response) {
    if (!Failures.isRetriable(response.getFailure().getCode())) {
      return;
    }
    subscriptionsByShardId
        .values()
        .forEach(subscription -> subscription.markGrantLost(lease.getRouteKey()));
    if (isStopped()) {
      unreturnedLeases.add(new HeldLease(lease.getRouteKey(), lease.getFirstToken()));
      stopSubscriptions();
    }
  }

  /** Lets the consumer hold {@code count} more grants. */
  public void addCapacity(int count) {
    allocator.addCapacity(count);
    scheduleAllocation();
  }

  /** Frees the capacity of one grant. Call {@link #allocateCredit} afterwards. */
  public void releaseSlot(CreditAccount origin) {
    allocator.releaseSlot(origin);
  }

  /** Sends the free capacity to shards now, so that it shares the frames of pending commits. */
  public void allocateCredit() {
    if (allocator.allocateCredit(context.getMonotonicMs()) && !recallScheduled) {
      recallScheduled = true;
      context.getLoop().schedule(context.getTuning().recallDelayMs(), this::onRecallDue);
    }
  }

  /**
   * Regards the shards that hold credit as stalled, and gives new credit to the others that report
   * a backlog. A shard cannot return credit for which it has started a read.
   *
   * @return whether any shard got credit
   */
  public boolean bypassStalledShards() {
    List<ShardSubscription> stalledSubscriptions =
        subscriptionsByShardId.values().stream().filter(ShardSubscription::hasCredit).toList();
    if (!allocator.overcommitCredit()) {
      return false;
    }
    stalledSubscriptions.forEach(ShardSubscription::recordStall);
    allocateCredit();
    return true;
  }

  /** Calls {@link #allocateCredit} after the tasks that are already queued. */
  public void scheduleAllocation() {
    if (!allocationScheduled && !cancelled) {
      allocationScheduled = true;
      context.getLoop().execute(this::onAllocationDue);
    }
  }

  long getWorkerId() {
    return workerId;
  }

  int getRunLength() {
    return runLength;
  }

  /** Returns among how many shards new subscriptions divide the capacity. */
  int getCreditedShardCount() {
    return creditedShardCount;
  }

  /** Returns whether the consumer is a receive, which uses the {@code BacklogHistory}. */
  boolean isPolling() {
    return polling;
  }

  public int getShardCount() {
    return shardCount;
  }

  Subscribe.Builder createSubscribe(ShardLocation shard, boolean afterFailure) {
    subscribeSequence++;
    return Subscribe.newBuilder()
        .setWorkerId(workerId)
        .setSequence(subscribeSequence)
        .setLeaseMs(leaseMs)
        .setConfirmsIsolation(listener.confirmsIsolation())
        .setAcceptsTimerNames(listener.acceptsTimers())
        .setMaxRunLength(runLength)
        .setMaxBytes(maxBytesPerShard)
        .setPolling(polling)
        .setProxiedHost(proxiedHost)
        .setEndKey(shard.getEndKey())
        .setReconnecting(afterFailure || everAssigned);
  }

  /**
   * Returns whether a subscription from before the split that created {@code shard} is still open.
   */
  boolean isParentSubscribed(ShardLocation shard) {
    return everAssigned
        && subscriptionsByShardId.values().stream()
            .anyMatch(subscription -> subscription.isOpenFor(shard.getStartKey()));
  }

  /**
   * Gives {@code requester} its held tokens, and in the same pass over the leases every other
   * subscription that will need them. A broker's failure ends many at once.
   */
  void collectHeldTokens(ShardSubscription requester) {
    ShardSubscription[] receivers =
        Stream.concat(
                Stream.of(requester),
                subscriptionsByShardId.values().stream()
                    .filter(ShardSubscription::awaitsHeldTokens))
            .toArray(ShardSubscription[]::new);
    for (ShardSubscription receiver : receivers) {
      receiver.startHeldTokens();
    }
    streamHeldLeases()
        .forEach(
            lease -> {
              for (ShardSubscription receiver : receivers) {
                receiver.addHeldToken(lease.routeKey(), lease.firstToken());
              }
            });
  }

  private Stream<HeldLease> streamHeldLeases() {
    return Stream.concat(
            listener
                .streamHeldLeases()
                .map(lease -> new HeldLease(lease.routeKey(), lease.firstToken())),
            leasesAtCancellation.stream())
        .filter(lease -> !unreturnedLeases.contains(lease));
  }

  void onGrant(GrantView grant, CreditAccount origin) {
    listener.onGrant(getQueueName(RouteKeys.getQueueId(grant.lease().routeKey())), grant, origin);
  }

  void onResponseProcessed(ShardSubscription subscription) {
    if (isStopped()) {
      revoking |= subscription.mayHaveLostGrants();
      assignQueuesToShards();
    }
    listener.onSubscriptionResponse();
    scheduleAllocation();
  }

  void onSubscriptionFailed(Failure failure, List<Integer> queueIds) {
    lastFailure = failure;
    if (failure.getCode() == FailureCode.QUEUE_NOT_FOUND) {
      List<Integer> suspectQueueIds =
          failure.getDeletedQueueIdsCount() > 0 ? failure.getDeletedQueueIdsList() : queueIds;
      suspectQueueIds.forEach(queueId -> resolveQueue(getQueueName(queueId), true));
    } else if (!Failures.isRetriable(failure.getCode())) {
      TillerException error = Errors.toReadException(failure);
      listener.onError(
          queueIds.size() == 1
              ? error.withSubject(getQueueName(queueIds.get(0)), null, null)
              : error);
    }
  }

  /**
   * Leaves out queues that a shard has denied until their next retry, so that the others deliver.
   */
  void suspendQueues(List<Integer> deniedQueueIds) {
    for (int queueId : deniedQueueIds) {
      String name = getQueueName(queueId);
      if (queueIdsByName.remove(name, queueId)) {
        Failure failure =
            Failures.create(
                FailureCode.PERMISSION_DENIED,
                "the token lacks the CONSUME right on queue \"" + name + "\"");
        retryQueueLater(name, Errors.toReadException(failure));
      }
    }
    assignQueuesToShards();
  }

  private void retryQueueLater(String name, TillerException failure) {
    context.getLoop().schedule(context.getTuning().errorRetryMs(), () -> resolveQueue(name, false));
    if (failure.getCode() != ErrorCode.QUEUE_NOT_FOUND || missingNames.add(name)) {
      listener.onError(failure.withSubject(name, null, null));
    }
  }

  private String getQueueName(int queueId) {
    return Objects.requireNonNull(queueNamesById.get(queueId), "queue was never subscribed");
  }

  private void onAllocationDue() {
    allocationScheduled = false;
    allocateCredit();
  }

  private void onRecallDue() {
    recallScheduled = false;
    allocateCredit();
  }

  private void resolveQueue(String name, boolean verify) {
    // After a cancellation, only a revocation that a shard has refused verifies names.
    if ((!cancelled || verify) && resolvingNames.add(name)) {
      QueueDirectory queues = context.getQueues();
      QueueDirectory.Lookup lookup =
          verify
              ? queues.verifyName(name)
              : polling ? queues.resolveRecentName(name) : queues.refreshName(name);
      lookup.whenFinished(finished -> onQueueResolved(name, finished));
    }
  }

  private void onQueueResolved(String name, QueueDirectory.Lookup lookup) {
    resolvingNames.remove(name);
    TillerException failure = lookup.getFailure();
    if (failure == null) {
      missingNames.remove(name);
      queueIdsByName.put(name, lookup.getQueueId());
      queueNamesById.put(lookup.getQueueId(), name);
    } else {
      if (failure.getCode() == ErrorCode.QUEUE_NOT_FOUND) {
        queueIdsByName.remove(name);
      }
      if (!cancelled) {
        retryQueueLater(name, failure);
      }
    }
    if (resolvingNames.isEmpty()) {
      assignQueuesToShards();
    } else {
      // A slow lookup must not hold back the queues that are resolved.
      scheduleAssignment(context.getRouter().getSettings().maxRetryDelayMs());
    }
  }

  private void scheduleAssignment(long delayMs) {
    if (!assignmentScheduled) {
      assignmentScheduled = true;
      context.getLoop().schedule(delayMs, this::onAssignmentDue);
    }
  }

  private void onAssignmentDue() {
    assignmentScheduled = false;
    assignQueuesToShards();
  }

  private void assignQueuesToShards() {
    if (!isStopped() || (revoking && !revocation.isAborted())) {
      updateSubscriptions();
    }
    revocation.setActive(
        isStopped()
            && revoking
            && (!assigned
                || subscriptionsByShardId.values().stream()
                    .anyMatch(ShardSubscription::hasQueues)));
  }

  private void updateSubscriptions() {
    Map<Integer, List<Integer>> queueIdsByShardId = groupQueuesByShard();
    assigned = queueIdsByShardId != null;
    if (queueIdsByShardId == null) {
      context.getRouter().refreshRouting();
      scheduleAssignment(context.getRouter().getSettings().getRetryDelayMs(++routingFailureCount));
      return;
    }
    routingFailureCount = 0;
    shardCount = queueIdsByShardId.size();
    // The first shards get the credit, so consumers with little capacity start at different ones.
    List<Map.Entry<Integer, ShardSubscription>> entries =
        new ArrayList<>(subscriptionsByShardId.entrySet());
    Collections.rotate(entries, context.getRandom().nextInt());
    creditedShardCount = polling ? moveOldestFirst(entries, queueIdsByShardId) : shardCount;
    for (Map.Entry<Integer, ShardSubscription> entry : entries) {
      if (!isStopped() || entry.getValue().mayHaveLostGrants()) {
        entry.getValue().setQueueIds(queueIdsByShardId.getOrDefault(entry.getKey(), List.of()));
      }
    }
    everAssigned |= shardCount > 0;
  }

  /**
   * Moves the shards whose last known backlog is about as old as the oldest to the front, and
   * returns their count. With equal credit, the backlog would collect on the largest shards.
   */
  private int moveOldestFirst(
      List<Map.Entry<Integer, ShardSubscription>> entries,
      Map<Integer, List<Integer>> queueIdsByShardId) {
    long nowMs = context.getMonotonicMs();
    Map<Integer, Long> agesMs = new HashMap<>();
    queueIdsByShardId.forEach(
        (shardId, queueIds) ->
            agesMs.put(shardId, context.getBacklogHistory().getAgeMs(shardId, queueIds, nowMs)));
    long maxAgeMs = agesMs.values().stream().max(Long::compare).orElse(0L);
    agesMs.values().removeIf(ageMs -> CreditAllocator.isMuchOlder(maxAgeMs, ageMs));
    entries.sort(Comparator.comparing(entry -> !agesMs.containsKey(entry.getKey())));
    return agesMs.size();
  }

  /** Creates missing subscriptions. Returns null if the location of a shard is not known. */
  private @Nullable Map<Integer, List<Integer>> groupQueuesByShard() {
    Map<Integer, List<Integer>> queueIdsByShardId = new HashMap<>();
    // The child of a split inherits its parent's leases.
    boolean inheritsLostGrants = isStopped() || mayHaveLostGrants();
    for (int queueId : queueIdsByName.values()) {
      List<ShardLocation> shards =
          context
              .getRouter()
              .getTable()
              .findShards(RouteKeys.getQueueStart(queueId), RouteKeys.getQueueEnd(queueId));
      if (shards == null) {
        return null;
      }
      for (ShardLocation shard : shards) {
        subscriptionsByShardId.computeIfAbsent(
            shard.getShardId(),
            shardId -> new ShardSubscription(context, this, allocator, shard, inheritsLostGrants));
        queueIdsByShardId
            .computeIfAbsent(shard.getShardId(), shardId -> new ArrayList<>())
            .add(queueId);
      }
    }
    return queueIdsByShardId;
  }
}
