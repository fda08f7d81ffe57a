package dev.tiller.cli.bench.interfaces;

import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Sends with one producer and consumes with one worker of the Java client. */
record JavaLoad(TillerClient client) {
  private static final int MAX_CONCURRENCY = 4096;
  private static final int MAX_LEASED_BYTES = 32 << 20;
  private static final int DRAIN_TIMEOUT_S = 300;

  void sendMessages(MessageSet messages) {
    try (Producer producer = client.openProducer()) {
      int groupSize = messages.isSequential() ? 1 : messages.getMessageCount();
      for (int start = 0; start < messages.getMessageCount(); start += groupSize) {
        IntStream.range(start, start + groupSize)
            .mapToObj(index -> producer.send(messages.createMessage(index)))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  void consumeMessages(MessageSet messages) throws InterruptedException {
    try (Worker unused =
        client
            .newWorker(messages.getQueue())
            .concurrency(
                messages.isSequential()
                    ? 1
                    : Math.min(MAX_CONCURRENCY, MAX_LEASED_BYTES / messages.getBodyBytes()))
            .onCommit(
                (message, failure) -> {
                  if (failure == null) {
                    messages.getRemainingCommits().countDown();
                  }
                })
            .startAsync(
                (message, transaction) -> {
                  messages.recordDelivery(message.body());
                  return CompletableFuture.completedFuture(null);
                })) {
      if (!messages.getRemainingCommits().await(DRAIN_TIMEOUT_S, TimeUnit.SECONDS)) {
        throw new IllegalStateException("the queue is not empty after " + DRAIN_TIMEOUT_S + " s");
      }
    }
  }
}
