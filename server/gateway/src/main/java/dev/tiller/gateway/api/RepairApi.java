package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.POST;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.PurgeListener;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.http.ExtendedProblemException;
import dev.tiller.gateway.http.Problem;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes with which an operator retries, deletes and moves messages. */
public final class RepairApi {
  /** The result of a purge's steps so far. {@code nextAfter} is null after the last one. */
  private record Progress(long messageCount, @Nullable String nextAfter) {
    ObjectNode formatReply() {
      ObjectNode reply =
          JsonOutput.createObject()
              .put("message_count", messageCount)
              .put("complete", nextAfter == null);
      return nextAfter == null ? reply : reply.put("next_after", nextAfter);
    }
  }

  /** Above the client's request timeout, and below the 10 s within which a request ends. */
  private static final long BULK_TIMEOUT_MS = 9000;

  /** A request starts no later step of a purge. */
  private static final long LAST_PURGE_STEP_MS = 5000;

  /** After a purge's ticket was issued, no request with it deletes what is stored this late. */
  private static final long PURGE_COPY_LIFETIME_MS = Limits.PURGE_TICKET_MS + LAST_PURGE_STEP_MS;

  private static final RedriveOptions REDRIVE_DEFAULTS =
      RedriveOptions.DEFAULT.withMaxCount(10_000).withTimeout(Duration.ofMillis(BULK_TIMEOUT_MS));

  private static final String PURGE_PATH = "/v1/queues/:queue/purge";

  private static final int RETRY_PAGE_SIZE = 1000;

  private RepairApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(
        POST, "/v1/heads/:head/retry", request -> resolveHead(request, MessageAdmin::retryHead));
    api.addRoute(
        POST,
        "/v1/heads/:head/discard",
        request -> resolveHead(request, MessageAdmin::discardHead));
    api.addRoute(POST, "/v1/queues/:queue/retry", RepairApi::retryParkedKeys, "after");
    api.addRoute(POST, PURGE_PATH, RepairApi::purgeQueue, "id", "ticket", "after");
    api.delayRefusals(POST, PURGE_PATH, PURGE_COPY_LIFETIME_MS);
    api.addRoute(POST, "/v1/queues/:queue/redrive", RepairApi::redriveMessages, "ticket");
  }

  private static CompletableFuture<?> resolveHead(
      ApiRequest request, BiFunction<MessageAdmin, String, CompletableFuture<Void>> action)
      throws IOException {
    request.requireEmptyBody();
    return request.startWrite(
        () -> action.apply(request.getMessageAdmin(), request.getPathParameter("head")));
  }

  /** The cursor makes a series of requests end, even if the keys are parked again meanwhile. */
  private static CompletableFuture<?> retryParkedKeys(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    MessageAdmin admin = request.getMessageAdmin();
    return request
        .cancelOnDisconnect(
            admin.listKeyPage(
                request.getPathParameter("queue"),
                true,
                request.findQueryParameter("after"),
                RETRY_PAGE_SIZE))
        .thenCompose(page -> retryPage(request, page));
  }

  private static CompletableFuture<ObjectNode> retryPage(ApiRequest request, Page<KeyInfo> page) {
    List<String> headReferences =
        page.items().stream()
            .filter(key -> key.status() == KeyInfo.Status.PARKED)
            .map(KeyInfo::headReference)
            .toList();
    OperationMemory.reserveOperations(request, headReferences.size());
    return BulkResult.applyAction(headReferences, request.getMessageAdmin()::retryHead)
        .thenApply(
            result -> {
              ObjectNode reply = JsonOutput.createObject().put("key_count", result.appliedCount());
              TillerException failure = result.getOverallFailure();
              if (failure != null) {
                throw new ExtendedProblemException(failure, reply);
              }
              return reply.put("next_after", page.nextCursor());
            });
  }

  private static CompletableFuture<?> purgeQueue(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    AtomicReference<Progress> progress = new AtomicReference<>(new Progress(0, ""));
    CompletableFuture<Void> stopSignal = new CompletableFuture<>();
    long startNanos = System.nanoTime();
    AtomicInteger stepCount = new AtomicInteger();
    // The listener runs between two steps.
    PurgeListener listener =
        (count, cursor) -> {
          progress.set(new Progress(count, cursor));
          stepCount.incrementAndGet();
          if (getElapsedMs(startNanos) > LAST_PURGE_STEP_MS) {
            stopSignal.complete(null);
          }
        };
    Function<Integer, CompletableFuture<Long>> starter =
        queueId ->
            startPurge(request, queueId, listener, stopSignal)
                .orTimeout(BULK_TIMEOUT_MS - getElapsedMs(startNanos), TimeUnit.MILLISECONDS);
    // A ticket is valid for only one queue ID, so it needs no id.
    Supplier<CompletableFuture<Long>> ticketedStarter = () -> starter.apply(request.findQueueId());
    CompletableFuture<Long> purge =
        request.hasTicket()
            ? request.startWrite(ticketedStarter)
            : AdminApi.startQueueWrite(request, starter);
    String ticket = request.findQueryParameter("ticket");
    return purge
        .exceptionallyCompose(
            // The second step invalidates the ticket. Until then, a proxy's copy of this request
            // may be the one that runs, and the caller must not learn of an end before it has.
            failure ->
                ticket != null && !ticket.isEmpty() && stepCount.get() < 2
                    ? failAfterCopies(request, failure, startNanos, ticketedStarter)
                    : CompletableFuture.failedFuture(failure))
        .thenApply(count -> new Progress(count, null).formatReply())
        .exceptionally(failure -> formatInterruptedPurge(failure, requireNonNull(progress.get())));
  }

  /** Reports {@code failure} once no request with the same ticket can delete a later message. */
  private static CompletableFuture<Long> failAfterCopies(
      ApiRequest request,
      Throwable failure,
      long startNanos,
      Supplier<CompletableFuture<Long>> starter) {
    long delayMs = PURGE_COPY_LIFETIME_MS - getElapsedMs(startNanos);
    if (failure.getCause() instanceof TillerException refusal) {
      if (refusal.getCode() == ErrorCode.INVALID_REQUEST) {
        delayMs = 0;
      } else if (refusal.getCause() instanceof StaleTicketException stale) {
        delayMs = Math.min(delayMs, PURGE_COPY_LIFETIME_MS - stale.getMinAgeMs());
        if (delayMs > 0) {
          // The refusal's fresh ticket would expire during the delay.
          return ReplyDelay.delayReply(delayMs)
              .thenCompose(unused -> request.renewStaleTicket(starter));
        }
      }
    }
    return ReplyDelay.delayReply(delayMs)
        .thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  private static long getElapsedMs(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback only passes a cancellation on.
  private static CompletableFuture<Long> startPurge(
      ApiRequest request,
      @Nullable Integer queueId,
      PurgeListener listener,
      CompletableFuture<Void> stopSignal) {
    String queue = request.getPathParameter("queue");
    CompletableFuture<Long> operation =
        ClientGroup.continuePurge(
            request.getClient(),
            queue,
            queueId == null ? OptionalInt.empty() : OptionalInt.of(queueId),
            request.findQueryParameter("after"),
            listener);
    stopSignal.thenRun(() -> operation.cancel(false));
    return operation;
  }

  private static ObjectNode formatInterruptedPurge(Throwable failure, Progress progress) {
    long messageCount = progress.messageCount();
    Throwable cause = failure.getCause();
    if (cause instanceof CancellationException) {
      return progress.formatReply();
    }
    if (cause instanceof TimeoutException) {
      cause =
          new TillerException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the purge deleted %d messages, and its next step had no result in time"
                  .formatted(messageCount));
    }
    if (cause instanceof TillerException exception
        && exception.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      throw new ExtendedProblemException(
          exception, JsonOutput.createObject().put("message_count", messageCount));
    }
    throw failure instanceof CompletionException wrapped
        ? wrapped
        : new CompletionException(failure);
  }

  /** The ticket is a first cursor, with which all copies of the request are one redrive. */
  private static CompletableFuture<?> redriveMessages(ApiRequest request) throws IOException {
    RedriveOptions given =
        request.parseBody(input -> RequestBodies.parseRedrive(input, REDRIVE_DEFAULTS));
    String ticket = request.findQueryParameter("ticket");
    RedriveOptions options =
        given.cursor() != null || ticket == null || ticket.isEmpty()
            ? given
            : given.withCursor(ticket);
    if (options.cursor() != null || options.maxCount() <= 0) {
      return startRedrive(request, options).thenApply(result -> formatRedrive(result, options));
    }
    return startRedrive(request, options.withMaxCount(0))
        .thenCompose(
            result ->
                CompletableFuture.failedFuture(
                    result.failure() != null
                        ? result.failure()
                        : request.createGuardRequired(requireNonNull(result.cursor()))));
  }

  private static CompletableFuture<RedriveResult> startRedrive(
      ApiRequest request, RedriveOptions options) {
    return request.cancelOnDisconnect(
        request
            .getMessageAdmin()
            .redriveMessages(request.getPathParameter("queue"), options, count -> {}));
  }

  /**
   * A refusal says that nothing happened, so after any progress it is only a field of the reply.
   * Skipping a key is progress, since it uses up a cursor, whose repetition would skip that key
   * again.
   */
  private static ObjectNode formatRedrive(RedriveResult result, RedriveOptions options) {
    ObjectNode reply = JsonOutput.createObject().put("message_count", result.movedCount());
    if (result.skippedCount() > 0) {
      reply.put("skipped_count", result.skippedCount());
    }
    if (result.cursor() != null) {
      reply.put("cursor", result.cursor());
    }
    TillerException failure = result.failure();
    if (failure == null) {
      return reply.put(
          "complete", result.cursor() == null || result.movedCount() >= options.maxCount());
    }
    boolean progressed = result.movedCount() > 0 || result.skippedCount() > 0;
    if (!progressed || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      throw new ExtendedProblemException(failure, reply);
    }
    return reply.put("complete", false).putPOJO("error", Problem.fromFailure(failure));
  }
}
