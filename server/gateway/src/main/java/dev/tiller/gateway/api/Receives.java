package dev.tiller.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.Delivery;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.TimerSupport;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.Problem;
import dev.tiller.gateway.json.JsonOutput;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Runs the receive of a request, alone or beside a batch of commits. */
// Each callback handles every outcome, and a lease whose release fails expires.
@SuppressWarnings({"FutureReturnValueIgnored", "ReturnValueIgnored"})
final class Receives {
  /** How long a receive and the commits of its request wait for each other. */
  private static final long MAX_DELAY_MS = 200;

  /** Deliveries wait for at most this part of their lease. */
  private static final int DELAYS_PER_LEASE = 8;

  /** Not a field, which a broker of release 0.4 would refuse. */
  private static final String ACCEPTS_TIMERS_HEADER = "Tiller-Accepts-Timers";

  private Receives() {}

  static CompletableFuture<List<Delivery>> startReceive(
      ApiRequest request, RequestBodies.Receive body) {
    // Otherwise the long poll of a dead worker would lease the next message to nobody.
    return request.cancelOnDisconnect(
        ClientGroup.receiveForHost(
            request.getClient(),
            request.getRemoteHost(),
            body.queue(),
            body.options(),
            body.confirmsIsolation(),
            isUndeclaredWorker(request, body) ? TimerSupport.UNKNOWN : TimerSupport.SUPPORTED));
  }

  /** The Python and TypeScript workers of every release confirm isolation. */
  private static boolean isUndeclaredWorker(ApiRequest request, RequestBodies.Receive body) {
    return body.confirmsIsolation() && !"true".equals(request.findHeader(ACCEPTS_TIMERS_HEADER));
  }

  static ObjectNode formatReply(List<Delivery> deliveries) {
    return JsonOutput.createObject()
        .putPOJO("deliveries", deliveries.stream().map(JsonOutput::toJson).toList());
  }

  /**
   * Returns the fields that {@code receive} adds to the reply, even if it fails. It may use other
   * shards than {@code commits}, so a slow receive is cancelled, and deliveries that would wait for
   * slow commits are released, because nobody renews their leases meanwhile.
   */
  static CompletableFuture<ObjectNode> joinCommits(
      CompletableFuture<List<Delivery>> receive,
      Duration waitTime,
      CompletableFuture<?> commits,
      Function<String, CompletableFuture<Void>> leaseReleaser) {
    long endNanos = System.nanoTime() + waitTime.toNanos();
    commits.whenComplete(
        (results, failure) -> {
          long waitMs = Math.max(0, TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime()));
          endsWithin(receive, waitMs + MAX_DELAY_MS)
              .thenAccept(
                  ended -> {
                    if (!ended) {
                      receive.cancel(false);
                    }
                  });
        });
    return receive
        .thenCompose(deliveries -> awaitCommits(deliveries, commits, leaseReleaser))
        .handle(
            (deliveries, failure) -> {
              ObjectNode reply = formatReply(failure == null ? deliveries : List.of());
              return failure == null || receive.isCancelled()
                  ? reply
                  : reply.putPOJO("receive_error", Problem.fromFailure(failure));
            });
  }

  /** Returns {@code deliveries} once the commits have ended, or else none. */
  private static CompletableFuture<List<Delivery>> awaitCommits(
      List<Delivery> deliveries,
      CompletableFuture<?> commits,
      Function<String, CompletableFuture<Void>> leaseReleaser) {
    if (deliveries.isEmpty()) {
      return CompletableFuture.completedFuture(deliveries);
    }
    long leaseMs = deliveries.get(0).leaseDuration().toMillis();
    return endsWithin(commits, Math.min(MAX_DELAY_MS, leaseMs / DELAYS_PER_LEASE))
        .thenApply(
            ended -> {
              if (ended) {
                return deliveries;
              }
              releaseDeliveries(deliveries, leaseReleaser);
              return List.of();
            });
  }

  /** The release of a key's first message returns its later ones too. */
  private static void releaseDeliveries(
      List<Delivery> deliveries, Function<String, CompletableFuture<Void>> leaseReleaser) {
    String previousKey = null;
    for (Delivery delivery : deliveries) {
      if (previousKey == null || !previousKey.equals(delivery.key())) {
        leaseReleaser.apply(delivery.lease());
      }
      previousKey = delivery.key();
    }
  }

  private static CompletableFuture<Boolean> endsWithin(
      CompletableFuture<?> future, long timeoutMs) {
    return future
        .handle((result, failure) -> true)
        .completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS);
  }
}
