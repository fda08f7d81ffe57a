package dev.tiller.client.internal.producer;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.IntrusiveList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reports the outcome of each send of one producer exactly once, enforces the send timeout with one
 * timer, and runs flush listeners. Owned by the loop.
 *
 * <p>A producer that stops at a failure refuses every send after one that ends without being saved.
 * Otherwise (1) row 5 times out, (2) row 6 is stored with sequence 5, and (3) the application
 * resumes from the next sequence, 6, which loses row 5 and repeats row 6. Supplied sequences need
 * no such rule, because the shard sees the gap.
 */
final class SendTracker {
  private static final long MAX_RETRY_MARGIN_MS = 1000;
  private static final int RETRY_MARGIN_DIVISOR = 10;

  private record Flush(long endOrdinal, Runnable listener) {}

  /** The sends from {@code firstOrdinal} on fail with {@code refusal}. */
  private record Stop(long firstOrdinal, TillerException refusal) {}

  private final ClientContext context;
  private final boolean stopsAtFailure;
  private final Runnable timeoutListener;

  /** In the order of the calls, which is also that of the deadlines. */
  private final IntrusiveList<PendingSend> unreportedSends = new IntrusiveList<>();

  private final Deque<Flush> flushes = new ArrayDeque<>(1);
  private final AtomicLong maxDepthRefusalCount = new AtomicLong();
  private long nextOrdinal;
  private @Nullable Stop stop;
  private EventLoop.@Nullable Timer timeoutTimer;

  /** Creates a tracker that runs {@code timeoutListener} after it has failed overdue sends. */
  SendTracker(ClientContext context, boolean stopsAtFailure, Runnable timeoutListener) {
    this.context = context;
    this.stopsAtFailure = stopsAtFailure;
    this.timeoutListener = timeoutListener;
  }

  void trackSend(PendingSend send) {
    long timeoutMs = context.getSettings().sendTimeoutMs();
    send.ordinal = nextOrdinal++;
    send.deadlineMs = context.getMonotonicMs() + timeoutMs;
    unreportedSends.addLast(send);
    if (timeoutTimer == null) {
      timeoutTimer = context.getLoop().schedule(timeoutMs, this::expireSends);
    }
  }

  void recordFailedAttempt(Failure failure) {
    if (failure.getAtMaxDepth()) {
      maxDepthRefusalCount.incrementAndGet();
    }
  }

  /** Any thread may call it. */
  long getMaxDepthRefusalCount() {
    return maxDepthRefusalCount.get();
  }

  /** Runs {@code listener} once every send tracked so far is reported. */
  void addFlushListener(Runnable listener) {
    flushes.add(new Flush(nextOrdinal, listener));
    runFlushListeners();
  }

  /**
   * Resolves a stored send. It keeps its buffer space until its callback runs, which bounds the
   * waiting callbacks.
   */
  void resolveSaved(PendingSend send, SendReceipt receipt) {
    send.releaseKey();
    if (markReported(send)) {
      context.executeCallback(
          () -> {
            send.allocation.releaseBytes();
            send.future.complete(receipt);
          });
      runFlushListeners();
    } else {
      send.allocation.releaseBytes();
    }
  }

  /** Resolves a send that will not be attempted again. */
  void resolveFailed(PendingSend send, TillerException failure) {
    // The future's callbacks may need the space for their own sends.
    context.executeCallback(send.allocation::releaseBytes);
    send.releaseKey();
    stopSuccessors(send, failure);
    reportFailure(send, failure);
  }

  /** Resolves a send that is already reported. */
  void releaseSend(PendingSend send) {
    send.allocation.releaseBytes();
    send.releaseKey();
    if (send.reportedFailure != null) {
      stopSuccessors(send, send.reportedFailure);
    }
  }

  /** Makes every send that is in no batch, now or later, fail with {@code refusal}. */
  void stopAllSends(TillerException refusal) {
    stop = new Stop(0, refusal);
  }

  /** Records a call of {@code send} that was refused on the caller's thread. */
  void recordRefusedCall(TillerException refusal) {
    stopSends(nextOrdinal, refusal);
  }

  /**
   * Resolves a send that is in no batch, if it has timed out or the producer has stopped before it.
   *
   * @return whether it was resolved, in which case the caller must discard it
   */
  boolean tryDropSend(PendingSend send) {
    if (stop != null && send.ordinal >= stop.firstOrdinal()) {
      reportFailure(send, stop.refusal());
    }
    if (send.reported) {
      releaseSend(send);
    }
    return send.reported;
  }

  /**
   * Fails a waiting send whose timeout is near. An attempt in flight at the deadline would turn its
   * definite refusal into an unknown outcome.
   *
   * @return whether the send was failed
   */
  boolean failIfNearDeadline(PendingSend send) {
    long timeoutMs = context.getSettings().sendTimeoutMs();
    long marginMs = Math.min(MAX_RETRY_MARGIN_MS, timeoutMs / RETRY_MARGIN_DIVISOR);
    if (context.getMonotonicMs() < send.deadlineMs - marginMs) {
      return false;
    }
    reportFailure(
        send, describeInterruption(send, "not accepted within " + (timeoutMs - marginMs) + " ms"));
    return true;
  }

  /** Reports every unreported send as failed or unknown, and stops the timer. */
  void failAll(String reason) {
    failSendsUntil(Long.MAX_VALUE, reason);
    if (timeoutTimer != null) {
      timeoutTimer.cancel();
    }
  }

  private void stopSuccessors(PendingSend send, TillerException cause) {
    if (!send.hasSuppliedSequence()) {
      stopSends(send.ordinal, cause);
    }
  }

  private void stopSends(long firstOrdinal, TillerException cause) {
    if (stopsAtFailure && (stop == null || firstOrdinal < stop.firstOrdinal())) {
      String detail =
          "open the producer again; it stopped when a send failed with " + cause.getMessage();
      stop = new Stop(firstOrdinal, new TillerException(ErrorCode.SESSION_EXPIRED, detail));
    }
  }

  private void expireSends() {
    long nowMs = context.getMonotonicMs();
    failSendsUntil(nowMs, "no result within " + context.getSettings().sendTimeoutMs() + " ms");
    PendingSend oldest = unreportedSends.peekFirst();
    timeoutTimer =
        oldest == null
            ? null
            : context.getLoop().schedule(oldest.deadlineMs - nowMs, this::expireSends);
    timeoutListener.run();
  }

  private void failSendsUntil(long maxDeadlineMs, String reason) {
    PendingSend send = unreportedSends.peekFirst();
    while (send != null && send.deadlineMs <= maxDeadlineMs) {
      reportFailure(send, describeInterruption(send, reason));
      send = unreportedSends.peekFirst();
    }
  }

  private TillerException describeInterruption(PendingSend send, String reason) {
    Failure cause =
        send.session == null
            ? context.getRouter().getRoutingFailure()
            : send.session.getLastFailure();
    ErrorCode code = ErrorCode.UNAVAILABLE;
    if (send.batched) {
      code = ErrorCode.OUTCOME_UNKNOWN;
    } else if (cause != null && cause.getCode() == FailureCode.OVERLOADED) {
      code = ErrorCode.OVERLOADED;
    }
    return new TillerException(
        code, cause == null ? reason : reason + "; last failure: " + cause.getDetail());
  }

  private void reportFailure(PendingSend send, TillerException failure) {
    if (markReported(send)) {
      send.reportedFailure = failure;
      context.getQueues().onSendFailed(send.staged.queue(), failure);
      context.executeCallback(
          () -> send.future.completeExceptionally(send.staged.describeFailure(failure)));
      runFlushListeners();
    }
  }

  private boolean markReported(PendingSend send) {
    boolean first = !send.reported;
    send.reported = true;
    unreportedSends.remove(send);
    return first;
  }

  /** Listeners run as new tasks, because they may close the session that is reporting a send. */
  private void runFlushListeners() {
    while (!flushes.isEmpty()) {
      PendingSend oldest = unreportedSends.peekFirst();
      if (oldest != null && oldest.ordinal < flushes.getFirst().endOrdinal()) {
        return;
      }
      context.getLoop().execute(flushes.removeFirst().listener());
    }
  }
}
