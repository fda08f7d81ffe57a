package dev.tiller.client.internal.admin;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.lowlevel.DefaultLowLevelClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Moves messages out of a dead-letter queue by committing each with itself as the output. */
final class Redrive {
  private static final String SOURCE_QUEUE_HEADER = "tiller-source-queue";
  private static final Set<String> DEAD_LETTER_HEADERS =
      Set.of(SOURCE_QUEUE_HEADER, "tiller-attempts", "tiller-error");
  private static final int MAX_MESSAGES_PER_STEP = 64;

  private final DefaultLowLevelClient client;
  private final String deadLetterQueue;
  private final @Nullable String targetQueue;
  private final long maxCount;
  private final LongConsumer progressListener;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long movedCount;

  Redrive(
      DefaultLowLevelClient client,
      String deadLetterQueue,
      @Nullable String targetQueue,
      long maxCount,
      LongConsumer progressListener) {
    this.client = client;
    this.deadLetterQueue = deadLetterQueue;
    this.targetQueue = targetQueue;
    this.maxCount = maxCount;
    this.progressListener = progressListener;
  }

  CompletableFuture<Long> moveMessages() {
    startNextStep();
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void startNextStep() {
    if (movedCount >= maxCount || result.isCancelled()) {
      result.complete(movedCount);
      return;
    }
    int stepCount = (int) Math.min(maxCount - movedCount, MAX_MESSAGES_PER_STEP);
    client
        .receive(deadLetterQueue, ReceiveOptions.DEFAULT.withMaxMessages(stepCount))
        .thenCompose(this::commitDeliveries)
        .whenComplete(
            (committedCount, failure) -> {
              if (failure != null) {
                result.completeExceptionally(Errors.unwrapCause(failure));
              } else if (committedCount == 0) {
                result.complete(movedCount);
              } else {
                startNextStep();
              }
            });
  }

  private CompletableFuture<Integer> commitDeliveries(List<Delivery> deliveries) {
    return CompletableFuture.allOf(
            deliveries.stream()
                .map(this::commitOrReturnDelivery)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            committed -> {
              movedCount += deliveries.size();
              progressListener.accept(movedCount);
              return deliveries.size();
            });
  }

  /** A lease that is left to expire would block its key and then count as a failed attempt. */
  private CompletableFuture<CommitReceipt> commitOrReturnDelivery(Delivery delivery) {
    CompletableFuture<CommitReceipt> commit = commitDelivery(delivery);
    return commit.exceptionallyCompose(
        commitFailure ->
            client
                .returnMessage(delivery.lease())
                .exceptionally(returnFailure -> null)
                .thenCompose(returned -> commit));
  }

  private CompletableFuture<CommitReceipt> commitDelivery(Delivery delivery) {
    Map<String, String> headers = new LinkedHashMap<>(delivery.headers());
    String queue = targetQueue != null ? targetQueue : headers.get(SOURCE_QUEUE_HEADER);
    if (queue == null) {
      String detail =
          "message %s has no %s header, so a target queue is required"
              .formatted(delivery.messageId(), SOURCE_QUEUE_HEADER);
      return CompletableFuture.failedFuture(new TillerException(ErrorCode.INVALID_REQUEST, detail));
    }
    headers.keySet().removeAll(DEAD_LETTER_HEADERS);
    Message output = Message.of(queue, delivery.key(), delivery.body()).withHeaders(headers);
    return client.commit(delivery.lease(), StateChange.KEEP, List.of(output));
  }
}
