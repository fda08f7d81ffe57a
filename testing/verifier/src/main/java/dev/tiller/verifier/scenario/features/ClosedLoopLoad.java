package dev.tiller.verifier.scenario.features;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.localcluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Sends as fast as workers commit, through several clients, so that the brokers limit the rate. Its
 * methods block.
 */
final class ClosedLoopLoad implements AutoCloseable {
  static final int BODY_BYTES = 1024;

  /** A backlog on this many keys is stored by key, and one on distinct keys in tails. */
  static final int FEW_KEYS = 10_000;

  private static final int CLIENT_COUNT = 4;
  private static final int CONCURRENCY_PER_CLIENT = 2048;
  private static final int MAX_UNCOMMITTED_COUNT = 20_000;
  private static final int EXPECTED_SENDS_PER_SECOND = 100_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<TillerClient> clients;
  private final List<Producer> producers;
  private final Semaphore permits = new Semaphore(MAX_UNCOMMITTED_COUNT);
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  /** Sends the message {@code index} with one of the clients, or with that client's producer. */
  interface Sender {
    CompletableFuture<?> sendMessage(TillerClient client, Producer producer, int index);
  }

  ClosedLoopLoad(LocalCluster cluster) {
    clients =
        Stream.generate(() -> cluster.createClientBuilder().requestTimeout(TIMEOUT).build())
            .limit(CLIENT_COUNT)
            .toList();
    producers = clients.stream().map(TillerClient::openProducer).toList();
  }

  static byte[] createBody(int sizeBytes) {
    byte[] body = new byte[sizeBytes];
    ThreadLocalRandom.current().nextBytes(body);
    return body;
  }

  AdminClient getAdmin() {
    return clients.get(0).getAdminClient();
  }

  /** Creates a queue that is split in advance, and returns its name. */
  String createQueue() {
    String queue = UUID.randomUUID().toString();
    getAdmin()
        .createQueue(queue, QueueOptions.DEFAULT.withExpectedRate(EXPECTED_SENDS_PER_SECOND))
        .join();
    return queue;
  }

  QueueStats readStats(String queue) {
    return getAdmin().getMessageAdmin().getQueueStats(queue).join();
  }

  /** Starts a worker in each client. The commits of a last stage admit further sends. */
  void startWorkers(
      String queue, boolean isLastStage, BiConsumer<ReceivedMessage, Transaction> handler) {
    CompletableFuture<Void> handled = CompletableFuture.completedFuture(null);
    for (TillerClient client : clients) {
      client
          .newWorker(queue)
          .concurrency(CONCURRENCY_PER_CLIENT)
          .onError(error -> firstFailure.compareAndSet(null, error))
          .onCommit(
              (message, failure) -> {
                if (failure == null && isLastStage) {
                  permits.release();
                }
              })
          .startAsync(
              (message, transaction) -> {
                handler.accept(message, transaction);
                return handled;
              });
    }
  }

  /**
   * Returns the sends per second, until all their last-stage commits have succeeded.
   *
   * @param commitsPerSend of the last stage; 0 waits only until each message is saved
   */
  double measureRate(int sendCount, int commitsPerSend, Sender sender) {
    long startNs = System.nanoTime();
    Threads.runInParallel(
        CLIENT_COUNT,
        clientIndex -> {
          for (int index = clientIndex; index < sendCount; index += CLIENT_COUNT) {
            acquirePermits(Math.max(1, commitsPerSend));
            observeSend(
                sender.sendMessage(clients.get(clientIndex), producers.get(clientIndex), index),
                commitsPerSend == 0);
          }
        });
    acquirePermits(MAX_UNCOMMITTED_COUNT);
    permits.release(MAX_UNCOMMITTED_COUNT);
    return sendCount * 1e9 / (System.nanoTime() - startNs);
  }

  /** Saves {@code messageCount} messages that no worker consumes, and returns their queue. */
  String saveBacklog(int messageCount, int bodyBytes, int keyCount) {
    String queue = createQueue();
    byte[] body = createBody(bodyBytes);
    measureRate(
        messageCount,
        0,
        (client, producer, index) -> producer.send(queue, "key-" + index % keyCount, body));
    return queue;
  }

  /** Requires that {@code queue} has stored and committed {@code expectedCount} messages. */
  void verifyCounts(String queue, long expectedCount) {
    QueueStats stats = readStats(queue);
    if (stats.storedTotal() != expectedCount || stats.committedTotal() != expectedCount) {
      throw new IllegalStateException("expected " + expectedCount + " messages, but got " + stats);
    }
  }

  @Override
  public void close() {
    clients.forEach(client -> client.close(Duration.ZERO));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records the failure.
  private void observeSend(CompletableFuture<?> send, boolean releasesPermit) {
    send.whenComplete(
        (receipt, failure) -> {
          if (failure != null) {
            firstFailure.compareAndSet(null, failure);
          } else if (releasesPermit) {
            permits.release();
          }
        });
  }

  private void acquirePermits(int count) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, count, TIMEOUT)
        || firstFailure.get() != null) {
      throw new IllegalStateException("the load has failed or stalled", firstFailure.get());
    }
  }
}
