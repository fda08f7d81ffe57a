package dev.tiller.cli.conformance;

import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.QueueOptions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Times and verifies a two-stage pipeline; see client/benchmark. */
record JavaBenchmark(int messageCount, int bodyBytes, int keyCount) {
  private static final int CONCURRENCY = 256;

  public static void main(String[] arguments) {
    int[] numbers = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    for (int round = 0; round < numbers[3]; round++) {
      try (TillerClient client = TillerClient.connect(arguments[0])) {
        new JavaBenchmark(numbers[0], numbers[1], numbers[2]).runRound(client);
      }
    }
  }

  private void runRound(TillerClient client) {
    List<String> queues = List.of(UUID.randomUUID().toString(), UUID.randomUUID().toString());
    queues.forEach(
        queue -> client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join());
    long startNanos = System.nanoTime();
    sendMessages(client, queues.get(0));
    long sentNanos = System.nanoTime();
    processMessages(client, queues.get(0), queues.get(1));
    System.out.printf(
        "Java: %.0f sends/s, %.0f commits/s%n",
        1e9 * messageCount / (sentNanos - startNanos),
        2e9 * messageCount / (System.nanoTime() - sentNanos));
  }

  private void sendMessages(TillerClient client, String queue) {
    byte[] body = new byte[bodyBytes];
    Arrays.fill(body, (byte) 0xff);
    try (Producer producer = client.openProducer()) {
      for (int index = 0; index < messageCount; index++) {
        producer.send(
            queue, "key-" + index % keyCount, ByteBuffer.wrap(body).putInt(index).array());
      }
    }
    requireEqual(
        client.getAdminClient().getMessageAdmin().getQueueStats(queue).join().storedTotal(),
        messageCount);
  }

  private void processMessages(TillerClient client, String dispatch, String billing) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    AtomicInteger commitCount = new AtomicInteger();
    for (String queue : List.of(dispatch, billing)) {
      client
          .newWorker(queue)
          .concurrency(CONCURRENCY)
          .onError(finished::completeExceptionally)
          .onCommit(
              (message, failure) -> {
                if (failure == null && commitCount.incrementAndGet() == 2 * messageCount) {
                  finished.complete(null);
                }
              })
          .start((message, transaction) -> handleMessage(message, transaction, billing));
    }
    finished.join();
  }

  private void handleMessage(ReceivedMessage message, Transaction transaction, String billing) {
    byte[] body = message.body();
    byte[] state = transaction.getState();
    int index = ByteBuffer.wrap(body).getInt();
    requireEqual(
        index, state != null ? ByteBuffer.wrap(state).getInt() + keyCount : index % keyCount);
    requireEqual(body.length, bodyBytes);
    transaction.setState(Arrays.copyOf(body, Integer.BYTES));
    if (!message.queue().equals(billing)) {
      transaction.send(billing, message.key(), body);
    }
  }

  private static void requireEqual(long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException("expected " + expected + " but got " + actual);
    }
  }
}
