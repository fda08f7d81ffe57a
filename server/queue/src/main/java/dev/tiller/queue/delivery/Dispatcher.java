package dev.tiller.queue.delivery;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.GrantWriter;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.flow.TokenBucket;
import dev.tiller.queue.lease.IsolatedAttempts;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Principal;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches ready keys with credit. Queues take turns, and so do the workers of a queue and the
 * queues of a worker, one grant at a time.
 */
final class Dispatcher {
  private static final int MAX_STEPS_PER_TASK = 512;
  private static final long BACK_PRESSURE_POLL_MS = 2;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final LeaseTable leases;
  private final RunLoader loader;
  private final DeliveryResponder responder;
  private final PollingWorkers pollingWorkers;
  private final BiConsumer<Subscription, Failure> accessFailureHandler;
  private final BacklogHints hints;
  private final GrantProbe grantProbe;
  private final LowDiskPacer lowDiskPacer;
  private final DeliveryRateLimiter rateLimiter;
  private final CoalescingTimer leaseMemoryTimer;
  private final CoalescingTimer dispatchTimer;
  private final CoalescingTimer backPressureTimer;
  private final ArrayDeque<QueueSubscribers> activeQueues = new ArrayDeque<>();
  private final ArrayDeque<Subscription> activeSubscriptions = new ArrayDeque<>();
  private final Set<Subscription> backPressuredSubscriptions = new LinkedHashSet<>();
  private final Set<QueueSubscribers> pacedQueues = new LinkedHashSet<>();
  private boolean dispatching;

  Dispatcher(
      ShardRuntime runtime,
      KeyTable keys,
      LeaseTable leases,
      RunLoader loader,
      DeliveryResponder responder,
      PollingWorkers pollingWorkers,
      BiConsumer<Subscription, Failure> accessFailureHandler) {
    this.runtime = runtime;
    this.keys = keys;
    this.leases = leases;
    this.loader = loader;
    this.responder = responder;
    this.pollingWorkers = pollingWorkers;
    this.accessFailureHandler = accessFailureHandler;
    hints = new BacklogHints(runtime, responder);
    grantProbe = new GrantProbe(runtime);
    lowDiskPacer = new LowDiskPacer(runtime);
    rateLimiter = new DeliveryRateLimiter(runtime, this::activateQueue);
    leaseMemoryTimer = runtime.createTimer(this::retryPacedQueues);
    dispatchTimer = runtime.createTimer(this::dispatchKeys);
    backPressureTimer = runtime.createTimer(this::retryBackPressuredSubscriptions);
  }

  DeliveryRateLimiter getRateLimiter() {
    return rateLimiter;
  }

  /** Reports that a queue may have both ready keys and credit. */
  void activateQueue(QueueSubscribers subscribers) {
    enqueueQueue(subscribers);
    scheduleDispatch();
  }

  /** Reports that a subscription may have both credit and ready keys. */
  void activateSubscription(Subscription subscription) {
    enqueueSubscription(subscription);
    scheduleDispatch();
  }

  /** Makes the grants that are possible now, and sends the responses that are due. */
  void dispatchKeys() {
    dispatchKeys(false);
  }

  private void dispatchKeys(boolean sealing) {
    dispatching = true;
    for (int stepCount = 0;
        !activeQueues.isEmpty() || !activeSubscriptions.isEmpty();
        stepCount++) {
      if (runtime.deliveryMemory.isExhausted() || lowDiskPacer.isPaused()) {

        dispatchTimer.scheduleWithin(BACK_PRESSURE_POLL_MS);
        break;
      }
      if (stepCount == MAX_STEPS_PER_TASK) {
        dispatchTimer.scheduleWithin(0);
        break;
      }
      if (!sealing && runtime.store.isBatchFull()) {
        // The seal continues with one task's steps.
        runtime.store.requestCommit();
        break;
      }

      // Queues that have waited for a subscription's credit go before those that have not.
      if (activeSubscriptions.isEmpty() || (stepCount % 2 == 1 && !activeQueues.isEmpty())) {
        serveQueue(activeQueues.remove());
      } else {
        serveSubscription(activeSubscriptions.remove());
      }
    }
    dispatching = false;
    responder.sendDueResponses();
  }

  /** Like {@link #dispatchKeys()}, but also if the open batch is full. */
  void beforeSeal() {
    dispatchKeys(true);
  }

  private void scheduleDispatch() {
    if (!dispatching) {
      dispatchTimer.scheduleWithin(0);
    }
  }

  private void serveQueue(QueueSubscribers subscribers) {
    subscribers.active = false;
    if (!canStartGrant(subscribers)) {
      return;
    }
    while (!subscribers.availableAttachments.isEmpty()) {
      Attachment attachment = subscribers.availableAttachments.first();
      if (canReceiveGrant(attachment.subscription)) {
        if (rateLimiter.tryTakePermit(subscribers)) {
          subscribers.availableAttachments.addAndMoveToLast(attachment);
          startGrant(attachment);
          enqueueQueue(subscribers);
        }
        return;
      }
      attachment.awaitCredit();
    }
    reportDelayedGrant(subscribers);
    hints.onQueueStarved(subscribers);
  }

  private void serveSubscription(Subscription subscription) {
    subscription.active = false;
    if (!canReceiveGrant(subscription)) {
      return;
    }
    while (!subscription.waitingAttachments.isEmpty()) {
      Attachment attachment = subscription.queueSelector.selectNext(runtime.loop.getWallClockMs());
      if (canStartGrant(attachment.subscribers)
          && rateLimiter.tryTakePermit(attachment.subscribers)) {
        startGrant(attachment);
        enqueueSubscription(subscription);
        return;
      }
      attachment.awaitKeys();
    }
  }

  private void enqueueQueue(QueueSubscribers subscribers) {
    if (!subscribers.active && subscribers.queue.getReadyKeyCount() > 0) {
      subscribers.active = true;
      activeQueues.add(subscribers);
      grantProbe.trackQueue(subscribers);
    }
  }

  private void enqueueSubscription(Subscription subscription) {
    if (!subscription.active && !subscription.waitingAttachments.isEmpty()) {
      subscription.active = true;
      activeSubscriptions.add(subscription);
    }
  }

  private boolean canStartGrant(QueueSubscribers subscribers) {
    if (subscribers.queue.getReadyKeyCount() == 0) {
      return false;
    }
    if (!loader.canStartLoad(subscribers)) {
      reportDelayedGrant(subscribers);
      return false;
    }
    // A paced queue waits for its turn even if there is memory again.
    if (pacedQueues.contains(subscribers) || !keys.hasMemoryForLease(subscribers.queue)) {
      pacedQueues.add(subscribers);
      leaseMemoryTimer.scheduleWithin(BACK_PRESSURE_POLL_MS);
      return false;
    }
    return isFlowOpen(subscribers);
  }

  /** If the queue's flow is closed, activates the queue again in its next turn. */
  private boolean isFlowOpen(QueueSubscribers subscribers) {
    TokenBucket flow = runtime.flows.getDeliveryFlow(subscribers.queue.queueId);
    if (flow.isOpen()) {
      return true;
    }
    if (!subscribers.awaitingTurn) {
      subscribers.awaitingTurn = true;
      reportDelayedGrant(subscribers);
      flow.awaitTurn(
          () -> {
            subscribers.awaitingTurn = false;
            activateQueue(subscribers);
          });
    }
    return false;
  }

  private void reportDelayedGrant(QueueSubscribers subscribers) {
    subscribers.backlogStartMs =
        Math.min(subscribers.backlogStartMs, runtime.loop.getMonotonicMs());
    runtime.flows.onGrantDelayed(
        subscribers.queue.queueId, new QueueBacklog(runtime, loader, subscribers));
  }

  private void retryPacedQueues() {
    pacedQueues.forEach(this::activateQueue);
    pacedQueues.clear();
  }

  private boolean canReceiveGrant(Subscription subscription) {
    if (subscription.credit == 0 || subscription.closed || !subscription.byteLimit.canStartLoad()) {
      return false;
    }
    if (subscription.call.isBackPressured()) {
      backPressuredSubscriptions.add(subscription);
      backPressureTimer.scheduleWithin(BACK_PRESSURE_POLL_MS);
      return false;
    }
    return true;
  }

  private void retryBackPressuredSubscriptions() {
    backPressuredSubscriptions.forEach(this::activateSubscription);
    backPressuredSubscriptions.clear();
  }

  private void startGrant(Attachment attachment) {
    Subscription subscription = attachment.subscription;
    QueueState queue = attachment.subscribers.queue;
    runtime.flows.recordGrantDelay(
        attachment.subscribers.backlogStartMs == WaitSampler.NOT_WAITING
            ? 0
            : new QueueBacklog(runtime, loader, attachment.subscribers).computeGrantDelayMs());
    IsolatedAttempts isolation = leases.getIsolatedAttempts();
    KeyEntry entry =
        isolation.hasClaim(queue)
            ? isolation.takeClaimedKey(queue, subscription.getCaller())
            : null;
    if (entry == null) {
      entry = keys.takeReadyKey(queue);
      grantProbe.onKeyTaken(attachment.subscribers);
    }
    lowDiskPacer.onGrantStarted();
    attachment.subscribers.grantCount++;
    subscription.credit--;
    subscription.reservedCredit++;
    loadGrant(attachment, entry);
  }

  private void loadGrant(Attachment attachment, KeyEntry entry) {
    Subscription subscription = attachment.subscription;
    int queueId = entry.queue.queueId;
    int maxRunLength =
        rateLimiter.limitRunLength(
            queueId, runtime.flows.limitRunLength(queueId, subscription.maxRunLength));
    RunLoader.Run borrowedRun = loader.borrowRun(entry, maxRunLength);
    if (borrowedRun != null) {
      onRunLoaded(attachment, entry, borrowedRun);
      return;
    }
    long estimatedBytes = loader.estimateRunBytes(entry, maxRunLength);
    subscription.byteLimit.addLoadingBytes(estimatedBytes);
    loader.loadRun(
        attachment.subscribers,
        entry,
        maxRunLength,
        run -> {
          if (!subscription.byteLimit.canStartLoad()) {
            activateSubscription(subscription);
          }
          subscription.byteLimit.addLoadingBytes(-estimatedBytes);
          onRunLoaded(attachment, entry, run);
        });
  }

  private void onRunLoaded(Attachment attachment, KeyEntry entry, RunLoader.@Nullable Run run) {
    if (run != null && canSkipTimer(attachment, entry)) {
      runtime.deliveryMemory.releaseBytes(run.heapBytes);
      keys.startSkippingTimers(entry.queue);
      finishGrant(attachment.subscription, entry, null);
      keys.resumeKey(entry);
    } else if (run != null && needsTurn(attachment.subscription, entry)) {
      runtime.deliveryMemory.releaseBytes(run.heapBytes);
      requestTurn(attachment, entry);
    } else {
      finishGrant(attachment.subscription, entry, run);
    }
    activateQueue(attachment.subscribers);
  }

  /**
   * Returns whether the key's head is a timer that no worker of its queue accepts. A worker of an
   * earlier release, which confirms isolation, is refused instead, since it must be upgraded.
   */
  private boolean canSkipTimer(Attachment attachment, KeyEntry entry) {
    return !entry.getHeadTimerName().isEmpty()
        && !attachment.subscription.closed
        && !attachment.subscription.confirmsIsolation
        && attachment.subscribers.timerSubscriptionCount == 0
        && !pollingWorkers.hasTimerWorker(entry.queue.queueId);
  }

  private boolean needsTurn(Subscription subscription, KeyEntry entry) {
    IsolatedAttempts isolation = leases.getIsolatedAttempts();
    return isolation.isIsolated(entry)
        && (subscription.polling || !subscription.confirmsIsolation)
        && !subscription.closed
        && !isolation.hasTurn(entry, subscription.getCaller());
  }

  /** The credit stays reserved meanwhile, so that a receive without a wait time gets the grant. */
  private void requestTurn(Attachment attachment, KeyEntry entry) {
    Subscription subscription = attachment.subscription;
    IsolatedAttempts isolation = leases.getIsolatedAttempts();
    String caller = subscription.getCaller();
    isolation.requestTurn(
        entry,
        caller,
        () -> {
          KeyEntry claimed =
              subscription.closed ? null : isolation.takeClaimedKey(entry.queue, caller);
          if (claimed != null) {
            loadGrant(attachment, claimed);
          } else {
            finishGrant(subscription, entry, null);
            activateQueue(attachment.subscribers);
          }
        });
  }

  private void finishGrant(Subscription subscription, KeyEntry entry, RunLoader.@Nullable Run run) {
    subscription.reservedCredit--;
    int queueId = entry.queue.queueId;
    if (run == null) {
      subscription.credit++;
      rateLimiter.recordGrant(queueId, 0);
      activateSubscription(subscription);
      return;
    }
    QueueDescriptor queue = subscription.closed ? null : findPermittedQueue(subscription, entry);
    int permittedCount = rateLimiter.limitRunLength(queueId, run.messages.size());
    if (permittedCount < run.messages.size()) {
      run.messages = run.messages.subList(0, permittedCount);
    }
    subscription.byteLimit.truncateRun(entry, run);
    rateLimiter.recordGrant(queueId, queue == null ? 0 : run.messages.size());
    if (queue == null || run.messages.isEmpty()) {
      subscription.credit++;
      runtime.deliveryMemory.releaseBytes(run.heapBytes);
    } else {
      lowDiskPacer.onRunGranted(run.heapBytes);
      writeGrant(subscription, queue, entry, run);
    }
    keys.resumeKey(entry);
  }

  /** Returns the key's queue, or ends the subscription if it may not receive the key's head. */
  private @Nullable QueueDescriptor findPermittedQueue(Subscription subscription, KeyEntry entry) {
    int queueId = entry.queue.queueId;
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    Failure failure =
        runtime.checkAccess(subscription.call.getPrincipal(), Principal.Right.CONSUME, queueId);
    if (failure == null && !subscription.acceptsTimerNames && !entry.getHeadTimerName().isEmpty()) {
      failure = createTimerRefusal(queue == null ? "" : queue.getName());
    }
    if (failure != null) {
      accessFailureHandler.accept(subscription, failure);
      return null;
    }
    return queue;
  }

  private static Failure createTimerRefusal(String queueName) {
    return Failures.create(
        FailureCode.UNSUPPORTED_VERSION,
        ("the next message of queue \"%s\" is a timer, which this consumer would take for an"
                + " ordinary message; use a current Tiller client, or the HTTP header"
                + " Tiller-Accepts-Timers: true")
            .formatted(queueName));
  }

  private void writeGrant(
      Subscription subscription, QueueDescriptor queue, KeyEntry entry, RunLoader.Run run) {
    int leaseMs =
        subscription.leaseMs != 0 ? subscription.leaseMs : queue.getSettings().getLeaseMs();
    Principal principal = subscription.call.getPrincipal();
    LeaseView lease =
        leases.grantLease(
            entry,
            run.messages,
            run.state,
            subscription.workerId,
            subscription.sequence,
            principal,
            leaseMs);
    subscription.firstUnansweredToken =
        Math.min(subscription.firstUnansweredToken, lease.firstToken());
    if (entry.getFailedAttempts() > 0) {
      runtime.metrics.redeliveries.increment();
    }
    boolean isolated = leases.getIsolatedAttempts().isIsolated(entry);
    if (isolated && subscription.confirmsIsolation) {
      leases.getIsolatedAttempts().awaitConfirmation(entry, subscription.polling);
    }

    GrantWriter writer = responder.addGrant(subscription, run.heapBytes);
    writer.startGrant(
        lease,
        leaseMs,
        entry.getFailedAttempts() + 1,
        isolated,
        entry.getHeadTimerName(),
        run.state);
    for (StoredMessage message : run.messages) {
      writer.addMessage(
          message.originShardId(), message.number(), message.storedAtMs(), message.content());
    }
  }
}
