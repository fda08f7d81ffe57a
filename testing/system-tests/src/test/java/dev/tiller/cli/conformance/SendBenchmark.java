package dev.tiller.cli.conformance;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TopicAdmin;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Compares idempotent sends with a producer's, and a topic with as many outputs. Workers consume
 * everything meanwhile, and the queues' counts are verified. See docs/benchmarking.md.
 */
final class SendBenchmark {
  private enum Mode {
    PRODUCER,
    IDEMPOTENT,
    OUTPUTS,
    TOPIC
  }

  private static final int KEY_COUNT = 100_000;
  private static final int CONCURRENCY = 1024;
  private static final int MAX_UNCOMMITTED_COUNT = 20_000;

  private final TillerClient client;
  private final Mode mode;
  private final String input = UUID.randomUUID().toString();
  private final List<String> subscribers;
  private final Semaphore permits = new Semaphore(MAX_UNCOMMITTED_COUNT);
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  private SendBenchmark(TillerClient client, Mode mode) {
    this.client = client;
    this.mode = mode;
    subscribers =
        mode == Mode.OUTPUTS || mode == Mode.TOPIC
            ? List.of(input + "-a", input + "-b", input + "-c")
            : List.of();
  }

  /** Takes the bootstrap addresses, the mode, the message count and the body's size in bytes. */
  public static void main(String[] arguments) throws InterruptedException {
    try (TillerClient client = TillerClient.connect(arguments[0])) {
      new SendBenchmark(client, Mode.valueOf(arguments[1].toUpperCase(Locale.ROOT)))
          .runBenchmark(Integer.parseInt(arguments[2]), new byte[Integer.parseInt(arguments[3])]);
    }
  }

  private void runBenchmark(int messageCount, byte[] body) throws InterruptedException {
    createQueues();
    ThreadLocalRandom.current().nextBytes(body);
    List<Worker> workers =
        Stream.concat(Stream.of(input), subscribers.stream()).map(this::startWorker).toList();
    long startNanos = System.nanoTime();
    try (Producer producer = client.openProducer()) {
      for (int index = 0; index < messageCount && firstFailure.get() == null; index++) {
        permits.acquire(Math.max(1, subscribers.size()));
        long random = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        Message message = Message.of(input, "key-" + random % KEY_COUNT, body);
        observeSend(
            mode == Mode.IDEMPOTENT
                ? client.sendIdempotent(message, new UUID(random, index).toString())
                : producer.send(message));
      }
    }
    permits.acquire(MAX_UNCOMMITTED_COUNT);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (firstFailure.get() != null) {
      throw new IllegalStateException("a send or commit failed", firstFailure.get());
    }
    workers.forEach(Worker::close);
    verifyAndDeleteQueue(input, messageCount);
    subscribers.forEach(queue -> verifyAndDeleteQueue(queue, messageCount));
    System.out.printf("%s: %.0f sends/s%n", mode, messageCount / seconds);
  }

  private void createQueues() {
    TopicAdmin topics = client.getAdminClient().getTopicAdmin();
    client.getAdminClient().createQueue(input, QueueOptions.DEFAULT).join();
    if (mode == Mode.TOPIC) {
      topics.putTopic(input).join();
    }
    for (String queue : subscribers) {
      client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join();
      if (mode == Mode.TOPIC) {
        topics.putSubscription(input, queue).join();
      }
    }
  }

  private Worker startWorker(String queue) {
    boolean isLastStage = subscribers.isEmpty() || !queue.equals(input);
    return client
        .newWorker(queue)
        .concurrency(CONCURRENCY)
        .onCommit(
            (message, failure) -> {
              if (failure == null && isLastStage) {
                permits.release();
              }
            })
        .start(isLastStage ? (message, transaction) -> {} : this::forwardMessage);
  }

  private void forwardMessage(ReceivedMessage message, Transaction transaction) {
    if (mode == Mode.TOPIC) {
      transaction.send(Message.toTopic(input, message.key(), message.body()));
    } else {
      subscribers.forEach(queue -> transaction.send(queue, message.key(), message.body()));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records the failure.
  private void observeSend(CompletableFuture<?> send) {
    send.whenComplete(
        (receipt, failure) -> {
          if (failure != null && firstFailure.compareAndSet(null, failure)) {
            permits.release(2 * MAX_UNCOMMITTED_COUNT);
          }
        });
  }

  private void verifyAndDeleteQueue(String queue, int expectedCount) {
    long storedCount =
        client.getAdminClient().getMessageAdmin().getQueueStats(queue).join().storedTotal();
    if (storedCount != expectedCount) {
      throw new IllegalStateException(queue + " stored " + storedCount + " of " + expectedCount);
    }
    client.getAdminClient().deleteQueue(queue).join();
  }
}
