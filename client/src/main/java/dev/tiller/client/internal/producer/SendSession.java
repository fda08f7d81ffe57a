package dev.tiller.client.internal.producer;

import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.ProducerIds;
import dev.tiller.client.internal.SendWindow;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.protocol.wire.Wait;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines the sends of one producer session to its home shard. Owned by the loop.
 *
 * <p>After a failure it waits for all other responses. Trailing batches whose every attempt was
 * refused then give up their sequences, so their sends can fail for good or be batched again. The
 * others keep their identity and are retried, oldest first, until they are resolved.
 */
final class SendSession {
  /** Blocks a session until another has resolved its sends below {@code ordinal}. */
  private record Barrier(SendSession predecessor, long ordinal) {}

  private final ClientContext context;
  private final SendTracker tracker;
  private final long homeKey;
  private final boolean named;
  private final Runnable turnHandler = this::onTurn;
  private final Deque<PendingSend> waitingSends = new ArrayDeque<>(2);
  private final Deque<SendBatch> batches = new ArrayDeque<>(2);
  private final SuspendedSends suspendedSends;
  private final List<Barrier> barriers = new ArrayList<>();
  private final List<SendSession> successors = new ArrayList<>();
  private @Nullable RecreationDetector recreationDetector;
  private @Nullable SessionOpened identity;
  private String producerId = "";

  /** An abandoned identity that must be deleted first, so that its sends cannot be stored late. */
  private @Nullable SessionId retiredId;

  /** The sends of {@link #retiredId} that got no answer. */
  private List<PendingSend> abandonedSends = List.of();

  private @Nullable Failure lastFailure;
  private long lastBackoffEndMs = Long.MIN_VALUE;
  private long nextSequence;
  private long firstUnconfirmedSequence;
  private int inFlightCount;

  /** The failures since the last success. */
  private int failureCount;

  /** The shard throttled the last send that it stored. */
  private boolean throttled;

  private boolean waitedForTurn;
  private boolean hasTurn;

  /** An attempt has failed, and the session is waiting for other responses or for its backoff. */
  private boolean recovering;

  /** Sends may have changed their route keys, so those of one ordering key can have two. */
  private boolean rerouted;

  private boolean transmitScheduled;
  private boolean closed;

  /** Creates an anonymous session, which opens itself at {@code homeKey} when it has a send. */
  SendSession(ClientContext context, SendTracker tracker, long homeKey) {
    this(context, tracker, homeKey, false);
  }

  /** Creates the session of a producer name that was just opened. */
  SendSession(ClientContext context, SendTracker tracker, SessionOpened opened) {
    this(context, tracker, opened.getSession().getRouteKey(), true);
    adoptIdentity(opened);
  }

  private SendSession(ClientContext context, SendTracker tracker, long homeKey, boolean named) {
    this.context = context;
    this.tracker = tracker;
    this.homeKey = homeKey;
    this.named = named;
    suspendedSends = new SuspendedSends(context, this::onSendsResumed);
  }

  @Nullable Failure getLastFailure() {
    return lastFailure;
  }

  /** Passes the waiting sends to {@code detector} while the shard is unavailable. */
  void setRecreationDetector(RecreationDetector detector) {
    recreationDetector = detector;
  }

  /**
   * Holds back this session's sends until those of {@code predecessor} that match {@code filter}
   * now are resolved.
   */
  void addBarrier(SendSession predecessor, Predicate<PendingSend> filter) {
    long ordinal =
        predecessor
            .streamSends()
            .filter(filter)
            .mapToLong(send -> send.routingOrdinal + 1)
            .max()
            .orElse(0);
    if (predecessor.hasSendBelow(ordinal)) {
      barriers.add(new Barrier(predecessor, ordinal));
      predecessor.successors.add(this);
    }
  }

  boolean hasReroutedSends() {
    return rerouted;
  }

  /** Removes and returns the matching sends that have no sequence, and so cannot be stored. */
  List<PendingSend> takeWaitingSends(Predicate<PendingSend> filter) {
    List<PendingSend> sends = waitingSends.stream().filter(filter).toList();
    waitingSends.removeIf(filter);
    // Its successors may have waited only for these.
    scheduleTransmit();
    return sends;
  }

  /** Returns the sends that may still be stored. */
  Stream<PendingSend> streamSends() {
    return Stream.concat(streamRetainedSends(), waitingSends.stream());
  }

  /** Returns those of {@link #streamSends} that {@link #takeWaitingSends} cannot remove. */
  Stream<PendingSend> streamRetainedSends() {
    return Stream.of(
            abandonedSends.stream(),
            batches.stream().flatMap(batch -> batch.sends.stream()),
            suspendedSends.streamSends())
        .flatMap(sends -> sends);
  }

  void enqueueSend(PendingSend send) {
    send.session = this;
    if (!suspendedSends.tryAdd(send)) {
      waitingSends.add(send);
      scheduleTransmit();
    }
  }

  /** Transmits after the tasks already queued, so that their sends share a batch. */
  void scheduleTransmit() {
    if (!transmitScheduled) {
      transmitScheduled = true;
      context.getLoop().execute(this::transmitSends);
    }
  }

  /** Drops the sends, which must all be reported, and deletes an anonymous session. */
  void close() {
    closed = true;
    batches.forEach(batch -> batch.sends.forEach(tracker::releaseSend));
    batches.clear();
    waitingSends.forEach(tracker::releaseSend);
    waitingSends.clear();
    suspendedSends.streamSends().forEach(tracker::releaseSend);
    suspendedSends.clear();
    if (!named && identity != null) {
      // The shard deletes the session after its retention time if this request is lost.
      context.getRouter().sendToKey(homeKey, createClose(identity.getSession()), response -> {});
    }
  }

  /** Closes the session and returns true if it has no work. */
  boolean tryCloseIfIdle() {
    if (hasWork() || !suspendedSends.isEmpty()) {
      return false;
    }
    close();
    successors.forEach(SendSession::scheduleTransmit);
    return true;
  }

  private void transmitSends() {
    transmitScheduled = false;
    if (closed) {
      return;
    }
    boolean hasWork = hasWork();
    barriers.removeIf(barrier -> !barrier.predecessor().hasSendBelow(barrier.ordinal()));
    successors.removeIf(successor -> successor.barriers.isEmpty());
    successors.forEach(SendSession::scheduleTransmit);
    if (recovering || !hasWork) {
      return;
    }
    if (identity == null) {
      requestIdentity();
    } else if (barriers.isEmpty()) {
      transmitBatches(identity);
    }
  }

  private void transmitBatches(SessionOpened current) {
    int maxCount = getMaxBatchCount();
    if (inFlightCount < batches.size()) {
      for (SendBatch batch : batches) {
        if (batch.failure != null) {
          if (inFlightCount >= maxCount || !tryAcquireTurn()) {
            return;
          }
          attemptBatch(current, batch);
        }
      }
    }
    while (batches.size() < maxCount && peekWaitingSend() != null && tryAcquireTurn()) {
      attemptBatch(current, createBatch());
    }
  }

  /**
   * Returns whether the shard's window admits a request, and otherwise waits for that. A session
   * that is neither throttled nor refused may always have one, so other sessions cannot block it.
   */
  private boolean tryAcquireTurn() {
    if (hasTurn || (inFlightCount == 0 && failureCount == 0 && !throttled)) {
      hasTurn = false;
      return true;
    }
    SendWindow window = context.getSendWindow(homeKey);
    if (window.isOpen()) {
      return true;
    }
    window.awaitTurn(turnHandler);
    return false;
  }

  /** From a failure until the next success, one batch probes the shard. */
  private int getMaxBatchCount() {
    return failureCount > 0 ? 1 : context.getTuning().maxBatchesInFlight();
  }

  private void onTurn() {
    waitedForTurn = true;
    hasTurn = true;
    transmitSends();
    waitedForTurn = false;
    hasTurn = false;
  }

  private SendBatch createBatch() {
    PendingSend send = waitingSends.getFirst();
    SendBatch batch =
        new SendBatch(send.hasSuppliedSequence() ? send.suppliedSequence : nextSequence);
    while (send != null && batch.tryAdd(send, context.getTuning().maxBatchBytes())) {
      waitingSends.removeFirst();
      // Resends stay apart from new sends, whose refusal must not be reported for stored messages.
      send = batch.getEndSequence() == firstUnconfirmedSequence ? null : peekWaitingSend();
    }
    nextSequence = batch.getEndSequence();
    batches.add(batch);
    return batch;
  }

  /** Returns the first waiting send, after dropping those that must not be transmitted. */
  private @Nullable PendingSend peekWaitingSend() {
    while (!waitingSends.isEmpty() && tracker.tryDropSend(waitingSends.getFirst())) {
      waitingSends.removeFirst();
    }
    return waitingSends.peekFirst();
  }

  private boolean hasWork() {
    return peekWaitingSend() != null || !batches.isEmpty() || retiredId != null;
  }

  private boolean hasSendBelow(long ordinal) {
    PendingSend oldest = batches.isEmpty() ? peekWaitingSend() : batches.getFirst().sends.get(0);
    return retiredId != null
        || (oldest != null && oldest.routingOrdinal < ordinal)
        // A suspension takes sends out of the order of their ordinals.
        || (rerouted && streamSends().anyMatch(send -> send.routingOrdinal < ordinal));
  }

  private void attemptBatch(SessionOpened current, SendBatch batch) {
    long acceptedMs = batch.sends.get(0).deadlineMs - context.getSettings().sendTimeoutMs();
    Wait.Stage stage =
        acceptedMs <= lastBackoffEndMs ? Wait.Stage.SEND_RETRY : Wait.Stage.SEND_WINDOW;
    context.getRouter().recordWait(stage, homeKey, acceptedMs);
    batch.failure = null;
    batch.attemptedFirst = batches.getFirst() == batch;
    boolean blocked = batches.size() >= getMaxBatchCount() || waitedForTurn;
    int waitingCount = blocked ? waitingSends.size() : 0;
    sendRequest(
        batch.createRequest(current, waitingCount),
        response -> onSendResponse(current, batch, response));
  }

  private void sendRequest(RequestBody request, ResponseHandler handler) {
    inFlightCount++;
    int messageCount = request instanceof SendView send ? send.messages().size() : 0;
    long costBytes = WorkCost.computeCost(messageCount + 1L, request.getSizeBytes());
    context
        .getRouter()
        .sendToKey(
            homeKey, request, context.getSendWindow(homeKey).startRequest(costBytes, handler));
  }

  private void onSendResponse(SessionOpened current, SendBatch batch, Response response) {
    inFlightCount--;
    if (closed) {
      return;
    }
    if (response.hasFailure()) {
      batch.recordFailure(response.getFailure());
      tracker.recordFailedAttempt(response.getFailure());
      recovering = true;
    } else {
      failureCount = 0;
      lastFailure = null;
      throttled = response.getSend().getThrottled();
      batches.remove(batch);
      firstUnconfirmedSequence = Math.max(firstUnconfirmedSequence, batch.getEndSequence());
      resolveStoredBatch(current.getEpoch(), batch, response.getSend());
    }
    if (recovering && inFlightCount == 0) {
      recoverFromFailure(current);
    }
    scheduleTransmit();
  }

  private void resolveStoredBatch(long epoch, SendBatch batch, SendResult result) {
    for (int index = 0; index < batch.sends.size(); index++) {
      boolean duplicate = index < result.getDuplicateCount();
      tracker.resolveSaved(
          batch.sends.get(index),
          new SendReceipt(producerId, epoch, batch.firstSequence + index, duplicate));
    }
  }

  /** Acts on the oldest batch's failure. Those of later batches may only be its consequence. */
  private void recoverFromFailure(SessionOpened current) {
    SendBatch oldest = batches.getFirst();
    Failure failure = Objects.requireNonNull(oldest.failure);
    FailureCode code = failure.getCode();
    boolean gap = code == FailureCode.SEQUENCE_GAP;
    if (Failures.isRetriable(code) || (gap && !oldest.attemptedFirst)) {
      dissolveRefusedBatches();
      startBackoff(failure);
      return;
    }
    recovering = false;
    failureCount++;
    boolean identityLost = code == FailureCode.SESSION_EXPIRED || code == FailureCode.FENCED_EPOCH;
    // Giving the refused sequences to other messages could complete an unanswered batch's prefix.
    boolean sequencesLost =
        !oldest.hasSuppliedSequences()
            && (gap || batches.stream().anyMatch(batch -> batch.mayBeStored));
    if (identityLost || sequencesLost) {
      abandonIdentity(current, failure);
    } else if (code == FailureCode.QUEUE_NOT_FOUND
        && !oldest.sends.stream().allMatch(send -> send.queueVerified)) {
      dissolveRefusedBatches();
      rerouteSends(oldest);
    } else {
      refuseOldestBatch(failure);
    }
  }

  /**
   * The lookup of a deleted queue lasts as long as an outage of the controller. It holds back other
   * queues only if the session promises an order across them.
   */
  private void rerouteSends(SendBatch refused) {
    rerouted = true;
    PendingSend first = refused.sends.get(0);
    boolean ordersQueues = named || first.pinned;
    if (!ordersQueues && refused.collectQueueNames().size() == 1) {
      suspendedSends.suspendQueue(refused, takeWaitingSends(first::hasSameDestination));
      return;
    }
    recovering = true;
    SendRerouter rerouter =
        new SendRerouter(context, refused, streamSends(), this::onSendsRerouted);
    if (!ordersQueues) {
      rerouter.scheduleIsolation();
    }
    rerouter.startLookups();
  }

  private void onSendsResumed(List<PendingSend> sends, @Nullable TillerException lookupFailure) {
    if (lookupFailure != null) {
      lastFailure = Failures.create(FailureCode.UNAVAILABLE, lookupFailure.getDetail());
      // They will probably be refused again, so they share no batch.
      sends.forEach(send -> send.isolated = true);
      sends.forEach(tracker::failIfNearDeadline);
    }
    for (int index = sends.size() - 1; index >= 0; index--) {
      waitingSends.addFirst(sends.get(index));
    }
    scheduleTransmit();
  }

  private void onSendsRerouted(@Nullable TillerException lookupFailure) {
    if (lookupFailure == null || closed) {
      recovering = false;
      scheduleTransmit();
    } else {
      startBackoff(Failures.create(FailureCode.UNAVAILABLE, lookupFailure.getDetail()));
    }
  }

  private void refuseOldestBatch(Failure failure) {
    SendBatch oldest = batches.getFirst();
    if (oldest.hasSingleQueue()) {
      batches.removeFirst();
      dissolveRefusedBatches();
      nextSequence = oldest.firstSequence;
      failBatch(oldest, failure);
      if (!named) {
        failIsolatedSends(oldest.sends.get(0).getQueueId(), failure);
      }
    } else {
      oldest.sends.forEach(send -> send.isolated = true);
      // A batch with supplied sequences is not dissolved if it or a later one may be stored.
      List<SendBatch> parts = batches.removeFirst().splitByQueue();
      for (int index = parts.size() - 1; index >= 0; index--) {
        batches.addFirst(parts.get(index));
      }
      dissolveRefusedBatches();
    }
  }

  /**
   * Fails the other sends to a refused queue that were isolated before its request, and lets the
   * rest share batches again. Otherwise sends that alternate with them would take one request each.
   */
  private void failIsolatedSends(int queueId, Failure failure) {
    boolean forbidden = failure.getCode() == FailureCode.PERMISSION_DENIED;
    boolean missing = failure.getCode() == FailureCode.QUEUE_NOT_FOUND;
    List<PendingSend> refusedSends =
        takeWaitingSends(
            send ->
                send.isolated
                    && send.getQueueId() == queueId
                    && (forbidden || (missing && send.queueVerified)));
    if (!refusedSends.isEmpty()) {
      TillerException exception = Errors.toException(failure);
      refusedSends.forEach(send -> tracker.resolveFailed(send, exception));
      waitingSends.forEach(send -> send.isolated = send.getQueueId() == RouteKeys.MISSING_QUEUE_ID);
    }
  }

  /** Reports unanswered batches as unknown, so that only refused sends get a new identity. */
  private void abandonIdentity(SessionOpened current, Failure failure) {
    List<SendBatch> unansweredBatches =
        batches.stream().filter(batch -> batch.mayBeStored).toList();
    batches.removeAll(unansweredBatches);
    dissolveRefusedBatches();
    if (!named && failure.getCode() != FailureCode.SESSION_EXPIRED) {
      retiredId = current.getSession();
      abandonedSends = unansweredBatches.stream().flatMap(batch -> batch.sends.stream()).toList();
      abandonedSends.forEach(send -> send.abandoned = true);
    }
    unansweredBatches.forEach(batch -> failBatch(batch, failure));
    if (named) {
      String detail =
          "open producer \"%s\" again with previous epoch %d; it stopped because %s"
              .formatted(producerId, current.getEpoch(), failure.getDetail());
      Failure refusal =
          failure.getCode() == FailureCode.FENCED_EPOCH
              ? failure
              : Failures.create(FailureCode.SESSION_EXPIRED, detail);
      tracker.stopAllSends(Errors.toException(refusal));
    } else {
      identity = null;
    }
  }

  private void dissolveRefusedBatches() {
    while (!batches.isEmpty() && !batches.getLast().mayBeStored) {
      SendBatch batch = batches.removeLast();
      nextSequence = batch.firstSequence;
      for (int index = batch.sends.size() - 1; index >= 0; index--) {
        PendingSend send = batch.sends.get(index);
        send.batched = false;
        waitingSends.addFirst(send);
      }
    }
  }

  private void failBatch(SendBatch batch, Failure failure) {
    TillerException exception = Errors.toException(failure, batch.mayBeStored);
    batch.sends.forEach(send -> tracker.resolveFailed(send, exception));
  }

  private void failWaitingSends(Failure failure) {
    TillerException exception = Errors.toReadException(failure);
    while (!waitingSends.isEmpty()) {
      tracker.resolveFailed(waitingSends.removeFirst(), exception);
    }
  }

  private void startBackoff(Failure failure) {
    lastFailure = failure;
    recovering = true;
    long delayMs = context.getRouter().getSettings().getRetryDelayMs(++failureCount);
    context.getLoop().schedule(delayMs, this::endBackoff);
  }

  private void endBackoff() {
    lastBackoffEndMs = context.getMonotonicMs();
    PendingSend oldest = peekWaitingSend();
    while (oldest != null && tracker.failIfNearDeadline(oldest)) {
      oldest = peekWaitingSend();
    }
    if (recreationDetector != null) {
      recreationDetector.checkSends(waitingSends, lastFailure);
    }
    recovering = false;
    scheduleTransmit();
  }

  private void requestIdentity() {
    if (inFlightCount > 0 || !tryAcquireTurn()) {
      return;
    }
    if (retiredId != null) {
      sendRequest(createClose(retiredId), this::onIdentityResponse);
    } else {
      SessionId.Builder home = SessionId.newBuilder().setRouteKey(homeKey);
      sendRequest(
          ProtobufRequest.of(
              Request.newBuilder().setOpenSession(OpenSession.newBuilder().setSession(home))),
          this::onIdentityResponse);
    }
  }

  private void onIdentityResponse(Response response) {
    inFlightCount--;
    Failure failure = response.getFailure();
    if (response.hasSessionOpened()) {
      adoptIdentity(response.getSessionOpened());
    } else if (!response.hasFailure() || failure.getCode() == FailureCode.SESSION_EXPIRED) {
      retiredId = null;
      releaseAbandonedSends();
    } else {
      if (!Failures.isRetriable(failure.getCode())) {
        failWaitingSends(failure);
      }
      startBackoff(failure);
    }
    if (closed) {
      close();
    } else {
      scheduleTransmit();
    }
  }

  private void releaseAbandonedSends() {
    for (PendingSend send : abandonedSends) {
      send.abandoned = false;
      send.releaseKey();
    }
    abandonedSends = List.of();
  }

  private void adoptIdentity(SessionOpened opened) {
    identity = opened;
    producerId = ProducerIds.formatId(opened.getSession());
    nextSequence = opened.getNextSequence();
    firstUnconfirmedSequence = nextSequence;
    failureCount = 0;
  }

  private static RequestBody createClose(SessionId session) {
    return ProtobufRequest.of(
        Request.newBuilder().setCloseSession(CloseSession.newBuilder().setSession(session)));
  }
}
