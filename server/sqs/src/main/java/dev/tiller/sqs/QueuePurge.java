package dev.tiller.sqs;

import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.QueueEntry;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One execution of {@code PurgeQueue}.
 *
 * <p>It deletes only with a shard's ticket that was issued before the controller last confirmed its
 * stamp. A later purge thus makes the controller refuse the stamp, or invalidates the ticket.
 */
final class QueuePurge {
  private final SqsRequest request;
  private final long dateMs;
  private final long deadlineMs = getMonotonicMs() + Limits.LAST_HTTP_PURGE_STEP_MS;
  private final PutQueue stampUpdate;
  private final CompletableFuture<Void> disconnection;
  private volatile boolean mayHaveDeleted;

  private QueuePurge(SqsRequest request) {
    this.request = request;
    dateMs = request.requireAdminDateMs();
    stampUpdate =
        PutQueue.newBuilder()
            .setName(request.getQueue())
            .setMode(PutQueue.Mode.UPDATE)
            .setPurge(
                request
                    .createStamp(dateMs, "")
                    .setExecutionId(ThreadLocalRandom.current().nextLong()))
            .build();
    disconnection = request.http().cancelOnDisconnect(new CompletableFuture<>());
  }

  /** Succeeds only once every message is deleted. An SDK's retry deletes the rest. */
  static CompletableFuture<?> purgeQueue(SqsRequest request) {
    request.parameters().allowOnly("QueueUrl");
    QueuePurge purge = new QueuePurge(request);
    // A refusal is reported only once the copy that was admitted has ended.
    return purge
        .recordStamp(Limits.LAST_HTTP_PURGE_STEP_MS)
        .thenCompose(entry -> purge.deleteMessages(entry, ""))
        .exceptionally(
            failure -> {
              throw purge.convertFailure(failure);
            })
        .thenApply(count -> Map.of());
  }

  /** Records the stamp, or confirms that it is still the queue's last. */
  private CompletableFuture<QueueEntry> recordStamp(long refusalDelayMs) {
    return SqsException.delayIfSuperseded(
        request
            .getCalls()
            .writeController(ControllerRequest.newBuilder().setPutQueue(stampUpdate))
            .thenApply(ControllerResponse::getQueue),
        refusalDelayMs);
  }

  /** The empty {@code ticket} deletes nothing, and obtains a valid one. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback only passes a cancellation on.
  private CompletableFuture<Long> deleteMessages(QueueEntry entry, String ticket) {
    String queue = entry.getQueue().getName();
    SqsRequest.checkDate(dateMs, entry.getChangedAtMs(), queue);
    long timeoutMs = deadlineMs - getMonotonicMs();
    if (timeoutMs <= 0 || disconnection.isDone()) {
      throw SqsError.SERVICE_UNAVAILABLE.createException("the purge has not started in time");
    }
    CompletableFuture<Long> operation =
        ClientGroup.startWithTicket(
            ticket,
            () ->
                request
                    .http()
                    .getMessageAdmin()
                    .purgeQueue(queue, entry.getQueue().getQueueId(), count -> {}));
    disconnection.whenComplete((unused, failure) -> operation.cancel(false));
    return operation
        .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(failure -> restartIfStale(entry, unwrapFailure(failure)));
  }

  private CompletableFuture<Long> restartIfStale(QueueEntry entry, Throwable failure) {
    if (failure instanceof StaleTicketException stale) {
      return recordStamp(SqsRequest.DATE_RESOLUTION_MS)
          .thenCompose(current -> deleteMessages(current, stale.getTicket()));
    }
    if (failure instanceof CancellationException) {
      // Another purge or a change of leader has invalidated a later step's ticket.
      mayHaveDeleted = true;
      return deleteMessages(entry, "");
    }
    return CompletableFuture.failedFuture(failure);
  }

  private SqsException convertFailure(Throwable failure) {
    return mayHaveDeleted || unwrapFailure(failure) instanceof TimeoutException
        ? SqsError.INTERNAL_FAILURE.createException(
            "the purge has not finished; repeat it to delete the other messages")
        : SqsException.fromFailure(failure);
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
