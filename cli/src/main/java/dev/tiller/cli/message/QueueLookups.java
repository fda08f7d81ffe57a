package dev.tiller.cli.message;

import dev.tiller.client.Message;
import dev.tiller.client.TillerClient;
import dev.tiller.client.internal.StagedMessage;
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

  /** Starts the lookup of a destination, unless the send will stop at an earlier one. */
  @SuppressWarnings("FutureReturnValueIgnored") // awaitFailure observes it.
  void prefetchDestination(Message message) {
    if (!failed) {
      failuresByQueue.computeIfAbsent(
          StagedMessage.getCatalogName(message), unused -> startLookup(message));
    }
  }

  /** Returns why a destination could not be resolved, or null. */
  @Nullable Throwable awaitFailure(Message message) {
    return failuresByQueue
        .computeIfAbsent(StagedMessage.getCatalogName(message), unused -> startLookup(message))
        .join();
  }

  private CompletableFuture<@Nullable Throwable> startLookup(Message message) {
    permits.acquireUninterruptibly();
    CompletableFuture<?> lookup =
        message.isTopic()
            ? client.getAdminClient().getTopicAdmin().getTopic(message.queue())
            : client.resolveQueue(message.queue());
    return lookup.handle(
        (unused, failure) -> {
          if (failure != null) {
            failed = true;
          }
          permits.release();
          return failure;
        });
  }
}
