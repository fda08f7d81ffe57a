package dev.tiller.client.internal.producer;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.ClosingResource;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.client.internal.Throwables;
import dev.tiller.protocol.FeatureLevel;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes sends from application threads and, on the loop, resolves their queues and passes them to
 * sessions. The sends of one routing group keep the order of their calls.
 */
public abstract class AbstractProducer extends ClosingResource implements Producer {
  final SendTracker tracker;
  private final SendBuffer buffer;
  private final Semaphore reserveQuota;

  /**
   * The sends that wait to be routed, by {@link #getRoutingGroup}. The first of a group waits for
   * its queue's ID, its shard's location or earlier sends of its key, and the others behind it.
   */
  private final Map<String, Deque<PendingSend>> unroutedSends = new LinkedHashMap<>(2);

  private long routedCount;
  private int routingFailureCount;
  private boolean closing;

  AbstractProducer(ClientContext context, SendBuffer buffer, boolean stopsAtFailure) {
    super(context);
    this.buffer = buffer;
    reserveQuota = buffer.createReserveQuota();
    tracker = new SendTracker(context, stopsAtFailure, this::dropExpiredSends);
  }

  /** Receives each send in the order of the calls, before it is routed. */
  void onSendAccepted(PendingSend send) {}

  /** Returns the session for a send that has its route key, or null if the send must wait. */
  abstract @Nullable SendSession selectSession(PendingSend send);

  abstract Collection<SendSession> getSessions();

  /** Returns a name that is equal for sends that must not overtake each other. */
  abstract String getRoutingGroup(PendingSend send);

  /** Makes the client close this producer. Call it once, on the loop. */
  public final void register() {
    if (!context.getResources().tryRegister(this)) {
      abortWork();
    }
  }

  @Override
  public CompletableFuture<SendReceipt> send(Message message) {
    return submitSend(message, PendingSend.NO_SEQUENCE);
  }

  @Override
  public final CompletableFuture<SendReceipt> send(
      String queue, @Nullable String key, byte[] body) {
    Message message;
    try {
      message = Message.of(queue, key, body);
    } catch (NullPointerException failure) {
      recordFailedCall(PendingSend.NO_SEQUENCE, failure);
      throw failure;
    }
    return send(message);
  }

  final CompletableFuture<SendReceipt> submitSend(Message message, long sequence) {
    PendingSend send;
    try {
      StagedMessage staged =
          StagedMessage.copyOf(interceptMessage(context.getInterceptor()::onSend, message));
      send =
          new PendingSend(
              staged,
              sequence,
              buffer.allocateBytes(staged.getEncodedBytes(), reserveQuota),
              context.createFuture());
    } catch (TillerException refusal) {
      recordFailedCall(sequence, refusal);
      return CompletableFuture.failedFuture(
          refusal.withSubject(message.queue(), message.key(), null));
    } catch (Throwable failure) {
      recordFailedCall(sequence, failure);
      throw failure;
    }
    if (!context.tryExecute(() -> acceptSend(send))) {
      send.allocation.releaseBytes();
      return CompletableFuture.failedFuture(
          send.staged.describeFailure(Errors.createClosed("producer")));
    }
    return send.future;
  }

  /** Keeps a named producer from giving the sequence of a failed call to the next message. */
  final void recordFailedCall(long sequence, Throwable failure) {
    if (sequence == PendingSend.NO_SEQUENCE) {
      TillerException cause =
          failure instanceof TillerException refusal
              ? refusal
              : new TillerException(ErrorCode.INVALID_REQUEST, Throwables.formatSafely(failure));
      context.tryExecute(() -> tracker.recordRefusedCall(cause));
    }
  }

  @Override
  public final CompletableFuture<Void> flush() {
    CompletableFuture<Void> flushed = context.createFuture();
    Runnable listener = () -> context.executeCallback(() -> flushed.complete(null));
    if (!context.tryExecute(() -> tracker.addFlushListener(listener))) {
      flushed.complete(null);
    }
    return flushed;
  }

  @Override
  public final void startClosing() {
    closing = true;
    tracker.addFlushListener(this::abortWork);
  }

  @Override
  public final void abortWork() {
    if (isClosed()) {
      return;
    }
    closing = true;
    tracker.failAll("the producer was closed before the send had a result");
    unroutedSends.values().forEach(sends -> sends.forEach(tracker::releaseSend));
    unroutedSends.clear();
    getSessions().forEach(SendSession::close);
    markClosed();
  }

  static Message interceptMessage(UnaryOperator<Message> interceptor, Message message) {
    try {
      return Objects.requireNonNull(interceptor.apply(message), "the interceptor returned null");
    } catch (RuntimeException exception) {
      TillerException refusal =
          new TillerException(
              ErrorCode.INVALID_REQUEST,
              "the interceptor failed with " + Throwables.formatSafely(exception));
      refusal.initCause(exception);
      throw refusal;
    }
  }

  private void acceptSend(PendingSend send) {
    if (closing) {
      tracker.resolveFailed(send, Errors.createClosed("producer"));
      return;
    }
    tracker.trackSend(send);
    onSendAccepted(send);
    send.lookup = context.getQueues().resolveName(send.staged.queue());
    String group = getRoutingGroup(send);
    if (unroutedSends.containsKey(group) || !tryRoute(send)) {
      unroutedSends.computeIfAbsent(group, unused -> new ArrayDeque<>(2)).add(send);
    }
  }

  final Stream<PendingSend> streamUnresolvedSends() {
    return Stream.concat(
        getSessions().stream().flatMap(SendSession::streamSends),
        unroutedSends.values().stream().flatMap(Deque::stream));
  }

  /** Resumes the routing of {@code group} in a later task. */
  final void scheduleRouting(String group) {
    context.getLoop().execute(() -> routeSends(group));
  }

  /** Routes {@code sends}, which have left their sessions, before the others of their groups. */
  final void routeSendsAgain(List<PendingSend> sends) {
    Set<String> groups = new LinkedHashSet<>();
    for (int index = sends.size() - 1; index >= 0; index--) {
      PendingSend send = sends.get(index);
      send.session = null;
      send.lookup = context.getQueues().resolveName(send.staged.queue());
      String group = getRoutingGroup(send);
      unroutedSends.computeIfAbsent(group, unused -> new ArrayDeque<>(2)).addFirst(send);
      groups.add(group);
    }
    groups.forEach(this::scheduleRouting);
  }

  private void routeSends(String group) {
    Deque<PendingSend> sends = unroutedSends.get(group);
    while (sends != null && !sends.isEmpty()) {
      if (!tryRoute(sends.getFirst())) {
        return;
      }
      sends.removeFirst();
    }
    unroutedSends.remove(group);
  }

  /** A shard would refuse the send's whole batch, with the messages that have no options. */
  private void checkFeatureLevel(PendingSend send, String group) {
    context
        .getFeatureLevels()
        .requireLevel(
            FeatureLevel.V4,
            "a message with a TTL",
            context.getSettings().sendTimeoutMs(),
            failure -> {
              send.levelRefusal = failure;
              scheduleRouting(group);
            });
  }

  /** Passes on or fails a send. Otherwise, arranges to resume routing and returns false. */
  private boolean tryRoute(PendingSend send) {
    if (tracker.tryDropSend(send)) {
      return true;
    }
    if (send.isBlockedByKey()) {
      return false;
    }
    String group = getRoutingGroup(send);
    if (send.levelRefusal != null) {
      tracker.resolveFailed(send, send.levelRefusal);
      return true;
    }
    QueueDirectory.Lookup lookup = Objects.requireNonNull(send.lookup);
    if (QueueDirectory.isTransient(lookup.getFailure())) {
      lookup = context.getQueues().resolveName(send.staged.queue());
      send.lookup = lookup;
    }
    if (!lookup.isFinished()) {
      lookup.whenFinished(finished -> routeSends(group));
      return false;
    }
    TillerException failure = lookup.getFailure();
    // A supplied sequence may have been stored before the deletion, which only the shard knows.
    if (failure != null && !(lookup.isQueueMissing() && send.hasSuppliedSequence())) {
      tracker.resolveFailed(send, failure);
      return true;
    }
    if (send.message.hasOptions() && !context.getFeatureLevels().isConfirmed(FeatureLevel.V4)) {
      checkFeatureLevel(send, group);
      return false;
    }
    send.setQueueId(lookup.getQueueId(), context.getRandom());
    SendSession session = selectSession(send);
    if (session == null) {
      context.getRouter().refreshRouting();
      long delayMs = context.getRouter().getSettings().getRetryDelayMs(++routingFailureCount);
      context.getLoop().schedule(delayMs, () -> routeSends(group));
      return false;
    }
    routingFailureCount = 0;
    send.routingOrdinal = routedCount++;
    session.enqueueSend(send);
    return true;
  }

  private void dropExpiredSends() {
    for (Deque<PendingSend> sends : unroutedSends.values()) {
      while (!sends.isEmpty() && tracker.tryDropSend(sends.getFirst())) {
        sends.removeFirst();
      }
    }
    getSessions().forEach(SendSession::scheduleTransmit);
  }
}
