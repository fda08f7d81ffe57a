package dev.tiller.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredState;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pipelines from {@code source-N} to {@code sink-N}, and what one client has seen of them. Each
 * message has its own key in the sink, whose state counts its commits.
 */
final class RecordedLoad implements AutoCloseable {
  static final int PIPELINE_COUNT = 6;
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final int KEY_COUNT = 16;
  private static final int MAX_PENDING_COUNT = 200;
  private static final String PADDING = " ".repeat(1000);

  /** The IDs of the saved messages, by pipeline. */
  final List<Set<String>> savedIds =
      Stream.<Set<String>>generate(ConcurrentHashMap::newKeySet).limit(PIPELINE_COUNT).toList();

  /** The broker's IDs of the delivered messages that this load has sent, and of their outputs. */
  final Set<String> messageIds = ConcurrentHashMap.newKeySet();

  /** By queue and key. */
  final Map<String, Long> minTokens = new ConcurrentHashMap<>();

  final Map<String, Long> maxTokens = new ConcurrentHashMap<>();

  private final String idPrefix;
  private final TillerClient client;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);
  private final AtomicInteger completedCount = new AtomicInteger();
  private final Thread sender = new Thread(this::sendMessages, "recorded-load");
  private volatile boolean isSending = true;

  /** Starts workers and a producer, whose messages have IDs that start with {@code idPrefix}. */
  RecordedLoad(LocalCluster cluster, String idPrefix) {
    this.idPrefix = idPrefix;
    client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build();
    client.newWorker(listQueues("source-")).concurrency(64).start(this::forwardMessage);
    client.newWorker(listQueues("sink-")).concurrency(64).start(this::countMessage);
    sender.start();
  }

  static List<String> listQueues(String prefix) {
    return IntStream.range(0, PIPELINE_COUNT).mapToObj(index -> prefix + index).toList();
  }

  /** Waits until the sinks have received {@code count} more messages of this load. */
  void awaitProgress(int count) {
    int expectedCount = completedCount.get() + count;
    Waiting.requireWithin(
        count + " more messages", TIMEOUT, () -> completedCount.get() >= expectedCount);
  }

  /** Stops sending, and waits until every queue is empty. */
  void drainQueues() throws InterruptedException {
    isSending = false;
    sender.join();
    for (String prefix : List.of("source-", "sink-")) {
      for (String queue : listQueues(prefix)) {
        Waiting.requireWithin(queue + " to be empty", TIMEOUT, () -> isEmpty(queue));
      }
    }
  }

  /** Returns how often each message has been committed in a pipeline's sink, by ID. */
  Map<String, Integer> readCommitCounts(int pipelineIndex) {
    Map<String, Integer> counts = new HashMap<>();
    String cursor = null;
    do {
      Page<StoredState> page =
          client
              .getAdminClient()
              .getMessageAdmin()
              .listStates("sink-" + pipelineIndex, cursor, 1000)
              .join();
      page.items().forEach(state -> counts.put(state.key(), state.state().length));
      cursor = page.nextCursor();
    } while (cursor != null);
    return counts;
  }

  @Override
  public void close() throws InterruptedException {
    isSending = false;
    client.close(Duration.ZERO);
    sender.join();
  }

  private boolean isEmpty(String queue) {
    QueueStats stats = client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
    return stats.ready() == 0 && stats.leased() == 0 && stats.outboxLag().isZero();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send is not recorded as saved.
  private void sendMessages() {
    Producer producer = client.openProducer();
    try {
      for (int number = 0; isSending; number++) {
        if (pendingPermits.tryAcquire(10, TimeUnit.MILLISECONDS)) {
          String id = idPrefix + number;
          int pipelineIndex = number % PIPELINE_COUNT;
          String key = "key-" + number / PIPELINE_COUNT % KEY_COUNT;
          producer
              .send("source-" + pipelineIndex, key, (id + PADDING).getBytes(UTF_8))
              .thenRun(() -> savedIds.get(pipelineIndex).add(id));
        }
      }
      producer.flush().join();
    } catch (InterruptedException | RuntimeException e) {
      if (isSending) {
        throw new IllegalStateException(e);
      }
    }
  }

  private void forwardMessage(ReceivedMessage message, Transaction transaction) {
    String id = recordDelivery(message);
    transaction.setState(id.getBytes(UTF_8));
    transaction.send(message.queue().replace("source-", "sink-"), id, message.body());
  }

  private void countMessage(ReceivedMessage message, Transaction transaction) {
    if (recordDelivery(message).startsWith(idPrefix)) {
      completedCount.incrementAndGet();
      pendingPermits.release();
    }
    byte[] state = transaction.getState();
    transaction.setState(new byte[state == null ? 1 : state.length + 1]);
  }

  private String recordDelivery(ReceivedMessage message) {
    String id = new String(message.body(), UTF_8).strip();
    if (id.startsWith(idPrefix)) {
      messageIds.add(message.messageId());
    }
    String key = message.queue() + "/" + message.key();
    minTokens.merge(key, message.fencingToken(), Math::min);
    maxTokens.merge(key, message.fencingToken(), Math::max);
    return id;
  }
}
