package dev.tiller.queue.delivery;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ReserveDeliveries;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.WorkerGroup;
import dev.tiller.queue.collection.QueueMaps;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.TicketIssuer;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, changes and ends the subscriptions of workers. */
public final class Subscriptions {
  /** A subscription that names deleted queues serves its others for at most this long. */
  private static final long DELETION_REPORT_DELAY_MS = 1000;

  private static final int MAX_HOST_LENGTH = 64;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final QueueTable queues;
  private final LeaseTable leases;
  private final DeliveryResponder responder;
  private final Dispatcher dispatcher;
  private final WorkerAssignment assignment;
  private final SubscriptionMemory memory;
  private final PollingWorkers pollingWorkers;
  private final TicketIssuer<Long> tickets;
  private final EndedSubscriptions endedSubscriptions = new EndedSubscriptions();
  private final Map<WorkerKey, Subscription> subscriptionsByWorker = new LinkedHashMap<>();
  private final CoalescingTimer deletionReportTimer;
  private final Int2ObjectMap<QueueSubscribers> subscribersByQueue = QueueMaps.createMap();

  /** Creates an instance without subscriptions. */
  public Subscriptions(ShardRuntime runtime, KeyTable keys, LeaseTable leases, RunLoader loader) {
    this.runtime = runtime;
    this.keys = keys;
    this.leases = leases;
    queues = keys.getQueues();
    tickets = new TicketIssuer<>(runtime.loop, runtime.random);
    memory = new SubscriptionMemory(runtime.subscriptionPool);
    runtime.addStopAction(memory::releaseAll);
    pollingWorkers = new PollingWorkers(runtime, leases);
    responder = new DeliveryResponder(runtime, leases);
    dispatcher =
        new Dispatcher(
            runtime, keys, leases, loader, responder, pollingWorkers, this::failSubscription);
    assignment = new WorkerAssignment(runtime.range, responder, dispatcher, runtime::createTimer);
    deletionReportTimer = runtime.createTimer(this::reportSkippedQueues);
  }

  /** Handles another shard's request for a part of a queue's delivery rate. */
  public void onReserveDeliveries(Call call, ReserveDeliveries request) {
    dispatcher.getRateLimiter().onReserveDeliveries(call, request);
  }

  /** Handles a {@link Subscribe}. */
  public void onSubscribe(Call call) {
    Subscribe request = call.getRequest().getSubscribe();
    List<Integer> skippedQueueIds = listSkippedQueueIds(request);
    Failure failure = checkRequest(call.getPrincipal(), request, !skippedQueueIds.isEmpty());
    if (failure == null && call.getRequest().hasTicket()) {
      failure = tickets.checkTicket(call.getRequest().getTicket(), request.getWorkerId());
    }
    if (failure != null) {
      call.fail(failure);
      return;
    }
    Subscription replaced = findSubscription(call.getPrincipal(), request.getWorkerId());
    if (replaced != null) {
      closeSubscription(replaced, Response.newBuilder());
    }
    SubscriptionMemory.Reservation reservation = memory.tryReserve(request);
    if (reservation == null) {
      call.fail(FailureCode.OVERLOADED, "the broker's memory for subscriptions is full");
      return;
    }
    Subscription subscription = new Subscription(call, reservation);
    call.releaseRequest();
    subscriptionsByWorker.put(subscription.getWorkerKey(), subscription);
    if (subscription.polling) {
      subscription.poller =
          pollingWorkers.startReceive(
              request.getQueueIds(0),
              subscription.host,
              call.getPrincipal().getName(),
              subscription.acceptsTimerNames);
    }
    subscription.skippedQueueIds = skippedQueueIds;
    if (!skippedQueueIds.isEmpty()) {
      deletionReportTimer.scheduleWithin(DELETION_REPORT_DELAY_MS);
    }
    request.getQueueIdsList().stream()
        .distinct()
        .filter(queueId -> runtime.overlapsQueue(queueId) && !runtime.catalog.isDeleted(queueId))
        .forEach(queueId -> attachQueue(subscription, queueId));
    responder.watchSubscription(subscription);
    dispatcher.activateSubscription(subscription);
    if (request.getReconnecting()) {
      leases.revokeLostGrants(subscription.workerId, subscription::isLostGrant);
    }
    call.setDisconnectHandler(
        () -> {
          subscription.disconnected = true;
          closeSubscription(subscription, Response.newBuilder());
        });
  }

  /**
   * Handles a {@link SubscriptionUpdate}. One for an unknown or earlier subscription changes
   * nothing.
   */
  public void onUpdateSubscription(Call call) {
    SubscriptionUpdate update = (SubscriptionUpdate) call.getBody();
    Subscription subscription = findSubscription(call.getPrincipal(), update.workerId());
    if (subscription != null && subscription.sequence == update.sequence()) {
      updateSubscription(subscription, update);
    }
    call.respond(Response.newBuilder());
  }

  /** Reports that a queue has got ready keys or has finished loading. */
  public void onQueueChanged(QueueState queue) {
    QueueSubscribers subscribers = subscribersByQueue.get(queue.queueId);
    if (subscribers != null) {
      dispatcher.activateQueue(subscribers);
    }
  }

  /** Returns whether a lease's worker has reconnected without it. */
  public boolean isLostGrant(Lease lease) {
    Subscription subscription =
        subscriptionsByWorker.get(new WorkerKey(lease.principalName, lease.workerId));
    return subscription != null && subscription.isLostGrant(lease);
  }

  /**
   * Returns the credit of a worker that has sent no update since the grant of {@code lease}. If it
   * is cut off, it gets no more grants; otherwise it adds the credit again.
   */
  public void onLeaseExpired(Lease lease) {
    Subscription subscription =
        subscriptionsByWorker.get(new WorkerKey(lease.principalName, lease.workerId));
    if (subscription != null
        && subscription.credit > 0
        && subscription.firstUnansweredToken <= lease.firstToken) {
      returnCredit(subscription, subscription.credit);
    }
  }

  /** Adds the grants that are possible to the open batch. */
  public void beforeSeal() {
    dispatcher.beforeSeal();
  }

  /** Returns the number of workers of a queue, including those between two receives. */
  public int countWorkers(int queueId) {
    QueueSubscribers subscribers = subscribersByQueue.get(queueId);
    return (subscribers == null ? 0 : subscribers.subscriptionCount)
        + (int) pollingWorkers.streamAbsentWorkers(queueId).count();
  }

  /** Describes the workers that {@link #countWorkers} counts. */
  public Stream<WorkerGroup> streamWorkers(int queueId) {
    Map<WorkerGroup, Integer> counts = new LinkedHashMap<>();
    for (Subscription subscription : subscriptionsByWorker.values()) {
      if (subscription.hasQueue(queueId)) {
        counts.merge(subscription.describeWorker(), 1, Integer::sum);
      }
    }
    return Stream.concat(
        counts.entrySet().stream()
            .map(entry -> entry.getKey().toBuilder().setWorkerCount(entry.getValue()).build()),
        pollingWorkers.streamAbsentWorkers(queueId));
  }

  /** Ends the subscriptions that include a deleted queue. */
  public void closeDeletedQueues() {
    dispatcher.getRateLimiter().removeUnlimitedQueues();
    for (Subscription subscription : List.copyOf(subscriptionsByWorker.values())) {
      if (subscription.streamQueueIds().anyMatch(runtime.catalog::isDeleted)) {
        reportDeletedQueues(subscription);
      }
    }
  }

  private void reportSkippedQueues() {
    subscriptionsByWorker.values().stream()
        .filter(subscription -> !subscription.skippedQueueIds.isEmpty())
        .toList()
        .forEach(this::reportDeletedQueues);
  }

  private void reportDeletedQueues(Subscription subscription) {
    List<Integer> deletedQueueIds =
        Stream.concat(
                subscription.skippedQueueIds.stream(),
                subscription.streamQueueIds().filter(runtime.catalog::isDeleted))
            .toList();
    failSubscription(
        subscription,
        ShardRuntime.createQueueNotFound(deletedQueueIds.get(0)).toBuilder()
            .addAllDeletedQueueIds(deletedQueueIds)
            .build());
  }

  /**
   * Returns the deleted queues of a worker that also has others. A refusal would stall those for as
   * long as deletions are more frequent than the worker's lookups.
   */
  private List<Integer> listSkippedQueueIds(Subscribe request) {
    List<Integer> deletedQueueIds =
        request.getQueueIdsList().stream().filter(runtime.catalog::isDeleted).toList();
    return request.getPolling() || deletedQueueIds.size() == request.getQueueIdsCount()
        ? List.of()
        : deletedQueueIds;
  }

  /** Ends every subscription once the open batch has committed. */
  public void failAll(Failure failure) {
    List.copyOf(subscriptionsByWorker.values())
        .forEach(subscription -> failSubscription(subscription, failure));
  }

  private @Nullable Failure checkRequest(
      Principal principal, Subscribe request, boolean skipsDeletedQueues) {
    if (request.getEndKey() > runtime.range.end()) {
      return runtime.createWrongShard();
    }
    Subscription replaced = findSubscription(principal, request.getWorkerId());
    if (replaced != null && replaced.isLaterThan(request.getSequence())) {
      return Failures.create(
          FailureCode.UNAVAILABLE,
          "sequence is %d but the worker has subscribed with %d"
              .formatted(request.getSequence(), replaced.sequence));
    }
    WorkerKey worker = new WorkerKey(principal.getName(), request.getWorkerId());
    if (endedSubscriptions.hasEnded(worker, request.getSequence())) {
      return Failures.create(
          FailureCode.UNAVAILABLE,
          "sequence " + request.getSequence() + " is not above that of an ended subscription");
    }
    int queueCount = request.getQueueIdsCount();
    Failure failure =
        Validation.checkRange("queue count", queueCount, 1, Limits.MAX_QUEUES_PER_SUBSCRIPTION);
    if (failure == null) {
      failure = Validation.checkLeaseMs(request.getLeaseMs());
    }
    if (failure == null) {
      failure = Validation.checkRange("credit", request.getCredit(), 0, Limits.MAX_CREDIT);
    }
    if (failure == null) {
      int maxRunLength = request.getMaxRunLength();
      failure = Validation.checkRange("max_run_length", maxRunLength, 0, Limits.MAX_RUN_LENGTH);
    }
    if (failure == null) {
      failure =
          Validation.checkRange(
              "proxied_host length", request.getProxiedHost().length(), 0, MAX_HOST_LENGTH);
    }
    if (failure == null) {
      failure = Validation.checkQueueIds(request.getQueueIdsList());
    }
    for (int index = 0; failure == null && index < queueCount; index++) {
      int queueId = request.getQueueIds(index);
      if (!skipsDeletedQueues || !runtime.catalog.isDeleted(queueId)) {
        failure = runtime.checkAccess(principal, Principal.Right.CONSUME, queueId);
      }
    }
    return failure != null && failure.getCode() == FailureCode.PERMISSION_DENIED
        ? failure.toBuilder().addAllDeniedQueueIds(listDeniedQueueIds(principal, request)).build()
        : failure;
  }

  private List<Integer> listDeniedQueueIds(Principal principal, Subscribe request) {
    return request.getQueueIdsList().stream()
        .map(runtime.catalog::findQueue)
        .filter(Objects::nonNull)
        .filter(queue -> !principal.hasRight(Principal.Right.CONSUME, queue.getName()))
        .map(QueueDescriptor::getQueueId)
        .toList();
  }

  private void attachQueue(Subscription subscription, int queueId) {
    QueueState queue = queues.getQueue(queueId);
    keys.onSubscribed(queue);
    QueueSubscribers subscribers =
        subscribersByQueue.computeIfAbsent(queueId, unused -> new QueueSubscribers(queue));
    Attachment attachment = new Attachment(subscription, subscribers);
    subscription.attachments.add(attachment);
    subscribers.availableAttachments.add(attachment);
    subscribers.subscriptionCount++;
    if (subscription.acceptsTimerNames) {
      subscribers.timerSubscriptionCount++;
      keys.stopSkippingTimers(queue);
    }
    assignment.addAttachment(attachment);
    dispatcher.activateQueue(subscribers);
  }

  private void updateSubscription(Subscription subscription, SubscriptionUpdate update) {
    if (update.cancel()) {
      closeSubscription(subscription, Response.newBuilder());
      return;
    }
    subscription.firstUnansweredToken = Long.MAX_VALUE;
    if (update.maxRunLength() != 0) {
      subscription.maxRunLength = limitUnsigned(update.maxRunLength(), Limits.MAX_RUN_LENGTH);
    }
    if (update.addedCredit() != 0) {
      int addedCredit = limitUnsigned(update.addedCredit(), Limits.MAX_CREDIT);
      subscription.credit = Math.min(Limits.MAX_CREDIT, subscription.credit + addedCredit);
      // Others may have taken the backlog for which the credit was sent.
      if (subscription.isStandby() || (subscription.polling && subscription.hinted)) {
        responder.watchSubscription(subscription);
      }
      subscription.hinted = false;
      dispatcher.activateSubscription(subscription);
    }
    if (update.recalledCredit() != 0) {
      recallCredit(subscription, update.recalledCredit());
    }
  }

  /** Returns only the credit that no ready key can use. */
  private void recallCredit(Subscription subscription, int recalledCredit) {
    dispatcher.dispatchKeys();
    if (!subscription.closed) {
      returnCredit(subscription, limitUnsigned(recalledCredit, subscription.credit));
    }
  }

  private void returnCredit(Subscription subscription, int returnedCredit) {
    subscription.credit -= returnedCredit;
    responder.sendDeliveries(subscription, returnedCredit);
  }

  private void failSubscription(Subscription subscription, Failure failure) {
    closeSubscription(subscription, Response.newBuilder().setFailure(failure));
  }

  private void closeSubscription(Subscription subscription, Response.Builder finalResponse) {
    if (subscription.closed) {
      return;
    }
    responder.sendFinalResponse(subscription, finalResponse);
    subscription.closed = true;
    memory.release(subscription.reservation);
    subscriptionsByWorker.remove(subscription.getWorkerKey());
    endedSubscriptions.recordEnd(subscription);
    if (subscription.poller != null) {
      pollingWorkers.endReceive(subscription.poller, subscription.workerId);
    }
    for (Attachment attachment : subscription.attachments) {
      QueueSubscribers subscribers = attachment.subscribers;
      subscribers.availableAttachments.remove(attachment);
      subscribers.hintCandidates.remove(attachment);
      assignment.removeAttachment(attachment);
      if (subscription.acceptsTimerNames) {
        subscribers.timerSubscriptionCount--;
      }
      if (--subscribers.subscriptionCount == 0) {
        subscribersByQueue.remove(subscribers.queue.queueId);
      }
    }
  }

  private @Nullable Subscription findSubscription(Principal principal, long workerId) {
    return subscriptionsByWorker.get(new WorkerKey(principal.getName(), workerId));
  }

  private static int limitUnsigned(int value, int max) {
    return (int) Math.min(Integer.toUnsignedLong(value), max);
  }
}
