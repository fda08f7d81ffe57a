package dev.tiller.client;

import dev.tiller.client.admin.AdminClient;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Tiller cluster. It is thread-safe; share one in a process. It has one I/O
 * thread and one connection per broker, which carry all its producers and workers. Closing it
 * closes them.
 *
 * <pre>{@code
 * try (TillerClient client = TillerClient.connect("localhost:7400");
 *     Producer producer = client.openProducer();
 *     Worker worker = client.newWorker("dispatch").concurrency(64).start((message, transaction) -> {
 *       transaction.setState(bookTruck(transaction.getState(), message.body()));
 *       transaction.send("billing", customerId(message), createInvoice(message));
 *     })) {
 *   producer.send("dispatch", "container-17", body).join();
 * }
 * }</pre>
 */
public interface TillerClient extends GracefulCloseable {
  /**
   * Creates a client with default settings. It connects in the background.
   *
   * @param bootstrap comma-separated {@code host:port} addresses of some brokers
   */
  static TillerClient connect(String bootstrap) {
    return builder(bootstrap).build();
  }

  /**
   * Starts to configure a client.
   *
   * @param bootstrap comma-separated {@code host:port} addresses of some brokers
   */
  static ClientBuilder builder(String bootstrap) {
    return new ClientBuilder(bootstrap);
  }

  /**
   * Opens an anonymous producer, without blocking. Its retries are deduplicated while it is open.
   */
  Producer openProducer();

  /**
   * Stores a message unless its queue has stored one with the same key and {@code idempotencyKey}
   * within the queue's idempotency window. It needs no producer, so any process can repeat it. It
   * blocks only while the send buffer is full, and retries until {@link
   * ClientBuilder#requestTimeout}. Concurrent calls have no order.
   *
   * <p>The future fails with {@link ErrorCode#CONFLICT} if the earlier message had other content.
   *
   * @param idempotencyKey 1 to 256 bytes of UTF-8
   */
  default CompletableFuture<IdempotentReceipt> sendIdempotent(
      Message message, String idempotencyKey) {
    return sendIdempotent(message, idempotencyKey, null);
  }

  /**
   * Does {@link #sendIdempotent(Message, String)}, and stores no second copy even after the window:
   * a repeat whose record may have been trimmed gets {@link ErrorCode#IDEMPOTENCY_KEY_EXPIRED}.
   *
   * @param createdAt a time that is equal in all repeats, such as that of the order; null is now
   */
  CompletableFuture<IdempotentReceipt> sendIdempotent(
      Message message, String idempotencyKey, @Nullable Instant createdAt);

  /**
   * Looks up a queue as a send does, and caches the result. The future fails with {@link
   * ErrorCode#QUEUE_NOT_FOUND} if the queue is missing. A cached queue may have been deleted since.
   */
  CompletableFuture<Void> resolveQueue(String queue);

  /**
   * Opens a named producer without a previous epoch. A name that is new or was deleted starts at
   * sequence 1, so use {@link #openProducer(String, long)} to resume.
   */
  default NamedProducer openProducer(String name) {
    return openProducer(name, 0);
  }

  /**
   * Opens a named producer and waits for its epoch.
   *
   * @param previousEpoch any earlier {@link NamedProducer#getEpoch} of the name, or 0 on first use
   * @throws TillerException if the name could not be opened. {@link ErrorCode#SESSION_EXPIRED}
   *     means that it was deleted since {@code previousEpoch}, or the cluster was restored. Its
   *     message says how to continue.
   * @throws IllegalStateException if called on the client's callback thread
   */
  NamedProducer openProducer(String name, long previousEpoch);

  /** Does {@link #openProducer(String)} without blocking. */
  default CompletableFuture<NamedProducer> openProducerAsync(String name) {
    return openProducerAsync(name, 0);
  }

  /** Does {@link #openProducer(String, long)} without blocking. */
  CompletableFuture<NamedProducer> openProducerAsync(String name, long previousEpoch);

  /** Starts to configure a worker for one or more queues. */
  default WorkerBuilder newWorker(String... queues) {
    return newWorker(List.of(queues));
  }

  /** Starts to configure a worker for one or more queues. */
  WorkerBuilder newWorker(Collection<String> queues);

  /** Returns the individual operations: send, receive, commit, renew, nack and read state. */
  LowLevelClient getLowLevelClient();

  /** Returns the operations on queues, producers, brokers and tokens. */
  AdminClient getAdminClient();
}
