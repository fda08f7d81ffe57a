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
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Takes sends from application threads and, on the loop, resolves their queues and passes them to
 * sessions in the order of the calls.
 */
public abstract class AbstractProducer extends ClosingResource implements Producer {
  final SendTracker tracker;
  private final SendBuffer buffer;
  private final Semaphore reserveQuota;

  /** The first one waits for its queue's ID or its shard's location, and the others behind it. */
  private final Deque<PendingSend> unroutedSends = new ArrayDeque<>(2);

  private boolean routingSuspended;
  private int routingFailureCount;
  private boolean closing;

  AbstractProducer(ClientContext context, SendBuffer buffer, boolean stopsAtFailure) {
    super(context);
    this.buffer = buffer;
    reserveQuota = buffer.createReserveQuota();
    tracker = new SendTracker(context, stopsAtFailure, this::dropExpiredSends);
  }

  /** Returns the session for a send that has its route key, or null if the send must wait. */
  abstract @Nullable SendSession selectSession(PendingSend send);

  abstract Collection<SendSession> getSessions();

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

  final CompletableFuture<SendReceipt> submitSend(Message message, long sequence) {
    PendingSend send;
    try {
      StagedMessage staged = StagedMessage.copyOf(interceptMessage(message));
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
      recordFailedCall(
          sequence,
          new TillerException(ErrorCode.INVALID_REQUEST, Throwables.formatSafely(failure)));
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
  final void recordFailedCall(long sequence, TillerException cause) {
    if (sequence == PendingSend.NO_SEQUENCE) {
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
    unroutedSends.forEach(tracker::releaseSend);
    unroutedSends.clear();
    getSessions().forEach(SendSession::close);
    markClosed();
  }

  private Message interceptMessage(Message message) {
    try {
      return Objects.requireNonNull(
          context.getInterceptor().onSend(message), "onSend returned null");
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
    send.lookup = context.getQueues().resolveName(send.staged.queue());
    unroutedSends.add(send);
    if (!routingSuspended) {
      routeSends();
    }
  }

  private void routeSends() {
    routingSuspended = false;
    while (!unroutedSends.isEmpty()) {
      if (!tryRoute(unroutedSends.getFirst())) {
        routingSuspended = true;
        return;
      }
      unroutedSends.removeFirst();
    }
  }

  /** Passes on or fails a send. Otherwise, arranges to resume routing and returns false. */
  private boolean tryRoute(PendingSend send) {
    if (tracker.tryDropSend(send)) {
      return true;
    }
    QueueDirectory.Lookup lookup = Objects.requireNonNull(send.lookup);
    if (isTransient(lookup.getFailure())) {
      lookup = context.getQueues().resolveName(send.staged.queue());
      send.lookup = lookup;
    }
    if (!lookup.isFinished()) {
      lookup.whenFinished(finished -> routeSends());
      return false;
    }
    TillerException failure = lookup.getFailure();
    // A supplied sequence may have been stored before the deletion, which only the shard knows.
    if (failure != null && !(lookup.isQueueMissing() && send.hasSuppliedSequence())) {
      tracker.resolveFailed(send, failure);
      return true;
    }
    send.setQueueId(lookup.getQueueId(), context.getRandom());
    SendSession session = selectSession(send);
    if (session == null) {
      context.getRouter().refreshRouting();
      long delayMs = context.getRouter().getSettings().getRetryDelayMs(++routingFailureCount);
      context.getLoop().schedule(delayMs, this::routeSends);
      return false;
    }
    routingFailureCount = 0;
    session.enqueueSend(send);
    return true;
  }

  private static boolean isTransient(@Nullable TillerException failure) {
    return failure != null
        && (failure.getCode() == ErrorCode.UNAVAILABLE
            || failure.getCode() == ErrorCode.OVERLOADED);
  }

  private void dropExpiredSends() {
    while (!unroutedSends.isEmpty() && tracker.tryDropSend(unroutedSends.getFirst())) {
      unroutedSends.removeFirst();
    }
    getSessions().forEach(SendSession::scheduleTransmit);
  }
}
