package dev.tiller.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Three queues whose final states follow from the number of sends alone. Send {@code n} has the key
 * {@code n % KEY_COUNT}. Its commit has one large output, which may be prepared, or outputs for two
 * queues, which are held. Every commit appends {@code n} to its key's state.
 */
final class LedgerPipeline {
  static final String PRODUCER = "ledger";
  static final String SOURCE_QUEUE = "ledger";

  private static final String DEBIT_QUEUE = "debit";
  private static final String CREDIT_QUEUE = "credit";
  static final List<String> QUEUES = List.of(SOURCE_QUEUE, DEBIT_QUEUE, CREDIT_QUEUE);

  private static final int KEY_COUNT = 5;
  private static final int LARGE_BODY_BYTES = 250;
  private static final int POLL_INTERVAL_MS = 400;

  /** The commit of send {@code number} in one queue. */
  record Effect(String queue, long number) {}

  private LedgerPipeline() {}

  static Message createMessage(String queue, long number) {
    ByteBuffer body = ByteBuffer.allocate(hasOneOutput(number) ? LARGE_BODY_BYTES : Long.BYTES);
    return Message.of(queue, Long.toString(number % KEY_COUNT), body.putLong(number).array());
  }

  /** Processes all three queues. */
  static void startWorker(
      TillerClient client, Consumer<Effect> onDelivered, Consumer<Effect> onCommitted) {
    client
        .newWorker(QUEUES)
        .concurrency(KEY_COUNT)
        .onError(error -> {})
        .start(
            (message, transaction) -> {
              Effect effect =
                  new Effect(message.queue(), ByteBuffer.wrap(message.body()).getLong());
              onDelivered.accept(effect);
              stageEffect(effect, transaction);
              transaction.onCommit(
                  (committed, failure) -> {
                    if (failure == null) {
                      onCommitted.accept(effect);
                    }
                  });
            });
  }

  /** Runs until the queues are empty, and fails unless they show {@code sendCount} sends. */
  static void verifyEffects(SimulatedCluster cluster, long sendCount, String subject) {
    Scheduler scheduler = cluster.getScheduler();
    long deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
    // In this order, a message cannot move to a queue that was already found empty.
    for (String queue : QUEUES) {
      QueueStats stats = readStats(cluster, queue);
      while (stats.ready() + stats.leased() + stats.delayed() > 0
          || !stats.outboxLag().isZero()
          || stats.storedTotal() < listNumbers(queue, sendCount).count()) {
        if (scheduler.getNowMs() > deadlineMs) {
          throw new AssertionError(
              "P1: %s has %d sends, but its queue %s has %s"
                  .formatted(subject, sendCount, queue, stats));
        }
        scheduler.runForMs(POLL_INTERVAL_MS);
        stats = readStats(cluster, queue);
      }
      verifyQueue(cluster, queue, sendCount, subject);
    }
  }

  private static void verifyQueue(
      SimulatedCluster cluster, String queue, long sendCount, String subject) {
    LowLevelClient requests = cluster.getOperatorClient().getLowLevelClient();
    for (long key : LongStream.range(0, KEY_COUNT).toArray()) {
      String expected =
          listNumbers(queue, sendCount)
              .filter(number -> number % KEY_COUNT == key)
              .mapToObj(number -> number + " ")
              .collect(Collectors.joining());
      String actual =
          decodeState(
              cluster
                  .awaitSuccess(() -> requests.readState(queue, Long.toString(key)))
                  .orElse(null));
      if (!actual.equals(expected)) {
        throw new AssertionError(
            "P3: in %s, key %d of %s has the state [%s] instead of [%s]"
                .formatted(subject, key, queue, actual, expected));
      }
    }
    QueueStats stats = readStats(cluster, queue);
    long expectedCount = listNumbers(queue, sendCount).count();
    if (stats.storedTotal() != expectedCount || stats.committedTotal() != expectedCount) {
      throw new AssertionError(
          "in %s, %s has %s after %d messages".formatted(subject, queue, stats, expectedCount));
    }
  }

  private static void stageEffect(Effect effect, Transaction transaction) {
    transaction.setState(
        (decodeState(transaction.getState()) + effect.number() + " ").getBytes(UTF_8));
    if (effect.queue().equals(SOURCE_QUEUE)) {
      transaction.send(createMessage(DEBIT_QUEUE, effect.number()));
      if (!hasOneOutput(effect.number())) {
        transaction.send(createMessage(CREDIT_QUEUE, effect.number()));
      }
    }
  }

  private static LongStream listNumbers(String queue, long sendCount) {
    return LongStream.rangeClosed(1, sendCount)
        .filter(number -> !(queue.equals(CREDIT_QUEUE) && hasOneOutput(number)));
  }

  private static boolean hasOneOutput(long number) {
    return number % 2 == 0;
  }

  private static QueueStats readStats(SimulatedCluster cluster, String queue) {
    return cluster.awaitSuccess(() -> cluster.getAdmin().getMessageAdmin().getQueueStats(queue));
  }

  private static String decodeState(byte @Nullable [] state) {
    return state == null ? "" : new String(state, UTF_8);
  }
}
