package dev.tiller.cli.message;

import dev.tiller.client.TillerClient;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Looks up each destination of a bulk send once. Owned by the command's thread. */
final class QueueLookups {
  private static final int MAX_CONCURRENT_LOOKUPS = 256;

  private final TillerClient client;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_LOOKUPS);
  private final Map<String, CompletableFuture<@Nullable Throwable>> failuresByQueue =
      new HashMap<>();
  private volatile boolean failed;

  QueueLookups(TillerClient client) {
    this.client = client;
  }

  /** Starts the lookup of {@code queue}, unless the send will stop at an earlier one. */
  @SuppressWarnings("FutureReturnValueIgnored") // awaitFailure observes it.
  void prefetchQueue(String queue) {
    if (!failed) {
      failuresByQueue.computeIfAbsent(queue, this::startLookup);
    }
  }

  /** Returns why {@code queue} could not be resolved, or null. */
  @Nullable Throwable awaitFailure(String queue) {
    return failuresByQueue.computeIfAbsent(queue, this::startLookup).join();
  }

  private CompletableFuture<@Nullable Throwable> startLookup(String queue) {
    permits.acquireUninterruptibly();
    return client
        .resolveQueue(queue)
        .handle(
            (unused, failure) -> {
              if (failure != null) {
                failed = true;
              }
              permits.release();
              return failure;
            });
  }
}
