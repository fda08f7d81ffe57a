package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.sleepMs;
import static java.util.Objects.requireNonNull;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.MessageAdmin;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A load that is too large to record per message. Each message has a number within its key, and
 * each state has the number of the last committed message, so a handler detects a loss, duplicate
 * or reordering and records only that.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class BulkLoad {
  static final List<String> QUEUES = List.of("p.bulk", "p.bulk-a", "p.bulk-b", "p.bulk-c");
  static final int PRODUCER_COUNT = 2;
  private static final int KEY_COUNT = 60_000;
  private static final int MAX_ANOMALY_COUNT = 200;
  private static final int LEASE_MS = 12_000;

  private record PendingMessage(int key, int number) {}

  private final Context context;
  private final AtomicIntegerArray sentCounts = new AtomicIntegerArray(KEY_COUNT);
  private final AtomicInteger anomalyCount = new AtomicInteger();
  private final AtomicLongArray savedCounts = new AtomicLongArray(PRODUCER_COUNT);
  private final AtomicLong backlogCount = new AtomicLong();
  private final AtomicIntegerArray handledNumbers = new AtomicIntegerArray(KEY_COUNT);

  BulkLoad(Context context) {
    this.context = context;
  }

  /**
   * Sends until the load ends and every message is saved. After a failure it resumes from the
   * stored sequence.
   */
  void runProducer(Random random, int producerIndex) {
    TillerClient client = context.connectClient(Duration.ofSeconds(producerIndex == 0 ? 3 : 60));
    var unsavedMessages = new ConcurrentSkipListMap<Long, PendingMessage>();
    long nextSequence = 1;
    int burstCount = Math.max(1, context.config.bulkSendsPerSecond() / PRODUCER_COUNT / 100);
    for (int openCount = 0;
        openCount < 1000 && (context.generating || !unsavedMessages.isEmpty());
        openCount++) {
      NamedProducer producer;
      try {
        producer = client.openProducer("bulk-" + producerIndex);
      } catch (TillerException unavailable) {
        sleepMs(200);
        continue;
      }
      long firstUnsaved = unsavedMessages.keySet().stream().findFirst().orElse(nextSequence);
      long sequence = producer.getInitialSequence();
      if (sequence < firstUnsaved || sequence > nextSequence) {
        recordAnomaly(
            "next_sequence",
            Map.of("got", sequence, "first_unsaved", firstUnsaved, "first_unsent", nextSequence));
        return;
      }
      unsavedMessages.headMap(sequence).clear();
      AtomicBoolean failed = new AtomicBoolean();
      while (!failed.get() && (context.generating || !unsavedMessages.isEmpty())) {
        for (int index = 0; index < burstCount && !failed.get(); index++) {
          if (sequence == nextSequence) {
            if (!context.generating
                || unsavedMessages.size() > 4000
                || backlogCount.get() > context.config.backlogCount() + 30_000) {
              break;
            }
            int key = chooseKey(random, producerIndex);
            unsavedMessages.put(
                nextSequence++, new PendingMessage(key, sentCounts.incrementAndGet(key)));
            backlogCount.incrementAndGet();
          }
          long sentSequence = sequence++;
          PendingMessage message = requireNonNull(unsavedMessages.get(sentSequence));
          producer
              .send(
                  sentSequence,
                  Message.of(
                      QUEUES.get(0),
                      "b" + message.key(),
                      createBody(0, message.key(), message.number())))
              .whenComplete(
                  (receipt, failure) -> {
                    if (failure == null) {
                      unsavedMessages.headMap(sentSequence, true).clear();
                      savedCounts.accumulateAndGet(producerIndex, sentSequence, Math::max);
                    } else {
                      failed.set(true);
                    }
                  });
        }
        sleepMs(10);
      }
      producer.close(Duration.ZERO);
    }
    client.close(Duration.ZERO);
  }

  /**
   * Most keys are uniform, so that a backlog has enough of them for a tail, and the others are
   * skewed.
   */
  private static int chooseKey(Random random, int producerIndex) {
    double fraction = Math.pow(random.nextDouble(), random.nextInt(5) == 0 ? 6 : 1);
    int index = (int) (fraction * KEY_COUNT / PRODUCER_COUNT);
    return index * PRODUCER_COUNT + producerIndex;
  }

  /** Returns a lower bound of the messages that were reported saved. */
  long getSavedCount() {
    return savedCounts.get(0) + savedCounts.get(1);
  }

  /**
   * Runs a worker that pauses while {@code queues} have less than the standing backlog, and aborts
   * it.
   */
  void runWorker(Random random, List<String> queues) {
    TillerClient client = context.connectClient(Duration.ofSeconds(30));
    int standingCount = random.nextInt(12) == 0 ? 0 : context.config.backlogCount();
    Context.waitUntil(60_000, () -> !context.isBelowBacklog(queues, standingCount));
    Worker worker =
        client
            .newWorker(queues)
            .concurrency(random.nextBoolean() ? 16 : 128)
            .maxRunLength(random.nextInt(4) == 0 ? 4 : 256)
            .onError(failure -> {})
            .leaseDuration(Duration.ofMillis(LEASE_MS))
            .start(this::handleMessage);
    Context.waitUntil(
        10_000 + random.nextInt(30_000),
        () -> {
          if (context.isBelowBacklog(queues, standingCount)) {
            worker.pause();
          } else {
            worker.resume();
          }
          return !context.consuming;
        });
    client.close(Duration.ofSeconds(random.nextInt(2)));
  }

  void handleMessage(ReceivedMessage message, Transaction transaction) {
    int queueIndex = QUEUES.indexOf(message.queue());
    String keyName = requireNonNull(message.key());
    int key = Integer.parseInt(keyName.substring(1));
    int[] counts = parseState(transaction.getState());
    byte[] body = message.body();
    int number = body.length < 4 ? -1 : ByteBuffer.wrap(body).getInt();
    if (number != counts[0] + 1 || !Arrays.equals(body, createBody(queueIndex, key, number))) {
      recordAnomaly(
          "delivery",
          Map.of(
              "queue",
              message.queue(),
              "key",
              keyName,
              "number",
              number,
              "state",
              counts,
              "body_length",
              body.length,
              "token",
              message.fencingToken(),
              "message_id",
              message.messageId()));
    }
    counts[0] = number;
    if (queueIndex == 0) {
      backlogCount.addAndGet(
          Math.min(0, handledNumbers.getAndAccumulate(key, number, Math::max) - number));
      SplittableRandom random = new SplittableRandom(((long) key << 32) | number);
      for (int remaining = random.nextInt(5) == 0 ? 2 + random.nextInt(2) : 1;
          remaining > 0;
          remaining--) {
        int sinkIndex = key % 3 == 0 ? 1 + random.nextInt(3) : key % 3;
        sinkIndex = remaining > 1 ? 1 + random.nextInt(3) : sinkIndex;
        transaction.send(
            QUEUES.get(sinkIndex), message.key(), createBody(sinkIndex, key, ++counts[sinkIndex]));
      }
    }
    ByteBuffer state = ByteBuffer.allocate(16);
    state.asIntBuffer().put(counts);
    transaction.setState(state.array());
    long startMicros = context.history.getMicros();
    transaction.onCommit(
        (committed, failure) -> {
          long elapsedMs = (context.history.getMicros() - startMicros) / 1000;
          // The client reports this code itself for the successors of a commit with any other
          // failure.
          if (failure != null
              && failure.getCode() == ErrorCode.LEASE_EXPIRED
              && elapsedMs < LEASE_MS / 3
              && !failure.getDetail().contains("the run ended before")) {
            recordAnomaly(
                "early_expiry",
                Map.of(
                    "queue",
                    message.queue(),
                    "key",
                    keyName,
                    "elapsed_ms",
                    elapsedMs,
                    "detail",
                    failure.getDetail()));
          }
        });
  }

  /** Records every key whose final states differ from what was sent. */
  void recordFinalStates() {
    List<Map<String, byte[]>> states =
        QUEUES.stream()
            .map(queue -> Context.readAllStates(context.admin.getMessageAdmin(), queue))
            .toList();
    long[] totals = new long[QUEUES.size()];
    for (int key = 0; key < KEY_COUNT; key++) {
      int[] sourceCounts = parseState(states.get(0).get("b" + key));
      for (int index = 0; index < QUEUES.size(); index++) {
        int expected = index == 0 ? sentCounts.get(key) : sourceCounts[index];
        int actual = parseState(states.get(index).get("b" + key))[0];
        totals[index] += expected;
        if (actual != expected) {
          recordAnomaly(
              "final_state",
              Map.of("queue", QUEUES.get(index), "key", key, "expected", expected, "got", actual));
        }
      }
    }
    for (int index = 0; index < QUEUES.size(); index++) {
      context
          .history
          .startEvent("bulk_total")
          .put("queue", QUEUES.get(index))
          .put("count", totals[index])
          .recordOutcome(null);
    }
  }

  /**
   * Records the differences between a drained, restored cluster's stages, and its loss of saved
   * messages.
   */
  void recordRestoredStates(MessageAdmin messageAdmin, long savedCount) {
    List<Map<String, byte[]>> states =
        QUEUES.stream().map(queue -> Context.readAllStates(messageAdmin, queue)).toList();
    long restoredCount = 0;
    for (int key = 0; key < KEY_COUNT; key++) {
      int[] sourceCounts = parseState(states.get(0).get("b" + key));
      restoredCount += sourceCounts[0];
      for (int index = 1; index < QUEUES.size(); index++) {
        int actual = parseState(states.get(index).get("b" + key))[0];
        if (actual != sourceCounts[index]) {
          recordAnomaly(
              "restored_state",
              Map.of(
                  "queue",
                  QUEUES.get(index),
                  "key",
                  key,
                  "expected",
                  sourceCounts[index],
                  "got",
                  actual));
        }
      }
    }
    if (restoredCount < savedCount) {
      recordAnomaly("restored_count", Map.of("expected", savedCount, "got", restoredCount));
    }
  }

  private void recordAnomaly(String kind, Map<String, Object> fields) {
    if (anomalyCount.incrementAndGet() <= MAX_ANOMALY_COUNT) {
      System.err.printf(
          "%.1f s: bulk anomaly %s %s%n", context.history.getMicros() / 1e6, kind, fields);
      context
          .history
          .startEvent("bulk_anomaly")
          .put("kind", kind)
          .putAll(fields)
          .recordOutcome(null);
    }
  }

  /** A state has the key's last message number, and then its output count for each sink. */
  private static int[] parseState(byte @Nullable [] state) {
    int[] counts = new int[4];
    if (state != null) {
      ByteBuffer.wrap(state).asIntBuffer().get(counts);
    }
    return counts;
  }

  private static byte[] createBody(int queueIndex, int key, int number) {
    SplittableRandom random = new SplittableRandom((((long) key << 32) | number) * 4 + queueIndex);
    // A large message limits its key to runs of one until the key is empty, so the busiest keys get
    // none.
    byte[] body =
        new byte[1024 + random.nextInt(key >= 200 && random.nextInt(500) == 0 ? 600_000 : 3073)];
    random.nextBytes(body);
    ByteBuffer.wrap(body).putInt(number);
    return body;
  }
}
