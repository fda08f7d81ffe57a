package dev.tiller.verifier.scenario.scale;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.Waiting;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Producer sessions that each send their own number once and are never closed, and workers that
 * record the numbers they commit. One thread at a time calls it.
 */
final class SessionLoad {
  private static final List<String> QUEUES =
      IntStream.range(0, 16).mapToObj(index -> "sessions-" + index).toList();
  private static final int MAX_REQUESTS_IN_FLIGHT = 1024;

  /** A client retains its open producers, so it is replaced after this many. */
  private static final int SESSIONS_PER_CLIENT = 50_000;

  /** Odd, so that the sample has both kinds of session. */
  private static final int SAMPLE_INTERVAL = 101;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final String bootstrap;
  private final TillerClient client;
  private final Map<Integer, SendReceipt> sampledReceipts = new ConcurrentHashMap<>();
  private final BitSet committedNumbers = new BitSet();
  private int duplicateCount;
  private int sessionCount;
  private int anonymousCount;

  /** Creates the queues and starts the workers, which end with {@code client}. */
  SessionLoad(String bootstrap, TillerClient client) {
    this.bootstrap = bootstrap;
    this.client = client;
    for (String queue : QUEUES) {
      client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT.withMaxAttempts(0)).join();
      client
          .newWorker(queue)
          .concurrency(MAX_REQUESTS_IN_FLIGHT)
          .onCommit(this::onCommit)
          .startAsync((message, transaction) -> CompletableFuture.completedFuture(true));
    }
  }

  /** Opens {@code count} sessions. With {@code halfNamed}, every second one is named. */
  void openSessions(int count, boolean halfNamed) {
    anonymousCount += halfNamed ? count / 2 : count;
    for (int end = sessionCount + count; sessionCount < end; ) {
      int first = sessionCount;
      sessionCount = Math.min(end, first + SESSIONS_PER_CLIENT);
      TillerClient sender = TillerClient.builder(bootstrap).requestTimeout(TIMEOUT).build();
      try {
        RequestPipeline.runAll(
            sessionCount - first,
            MAX_REQUESTS_IN_FLIGHT,
            offset -> sendFromNewSession(sender, first + (int) offset, halfNamed));
      } finally {
        // Without time to close its producers, the client disappears as if it had crashed.
        sender.close(Duration.ZERO);
      }
    }
  }

  int getAnonymousCount() {
    return anonymousCount;
  }

  /**
   * Repeats the sampled sends: an anonymous one with its original identity, and a named one with
   * its original epoch and again after repeating its open.
   *
   * @return the number of them that were answered as newly saved
   */
  int replaySample() {
    List<Integer> numbers = List.copyOf(sampledReceipts.keySet());
    AtomicInteger savedCount = new AtomicInteger();
    RequestPipeline.runAll(
        numbers.size(),
        MAX_REQUESTS_IN_FLIGHT,
        index -> replaySession(numbers.get((int) index), savedCount));
    return savedCount.get();
  }

  /** Waits for the queues to drain, and returns the lost plus the duplicated messages. */
  int countViolations() {
    Waiting.waitUntil(() -> QUEUES.stream().allMatch(this::isEmpty) && countLost() == 0, TIMEOUT);
    synchronized (this) {
      return countLost() + duplicateCount;
    }
  }

  private CompletableFuture<?> sendFromNewSession(
      TillerClient sender, int number, boolean halfNamed) {
    CompletableFuture<SendReceipt> send =
        halfNamed && number % 2 == 0
            ? openNameAndSend(sender.getLowLevelClient(), number)
            : sender.openProducer().send(createMessage(number));
    return halfNamed && number % SAMPLE_INTERVAL == 0
        ? send.thenAccept(receipt -> sampledReceipts.put(number, receipt))
        : send;
  }

  private CompletableFuture<?> replaySession(int number, AtomicInteger savedCount) {
    SendReceipt original = Objects.requireNonNull(sampledReceipts.get(number));
    boolean named = original.producerId().equals(formatName(number));
    // A refusal after an unanswered attempt is reported as an unknown outcome.
    List<ErrorCode> permittedCodes =
        List.of(
            named ? ErrorCode.FENCED_EPOCH : ErrorCode.SESSION_EXPIRED, ErrorCode.OUTCOME_UNKNOWN);
    LowLevelClient operations = client.getLowLevelClient();
    CompletableFuture<?> resend =
        operations
            .send(
                original.producerId(),
                original.epoch(),
                original.sequence(),
                List.of(createMessage(number)))
            .thenAccept(receipts -> savedCount.addAndGet(receipts.get(0).duplicate() ? 0 : 1))
            .exceptionallyCompose(
                failure ->
                    failure.getCause() instanceof TillerException refusal
                            && permittedCodes.contains(refusal.getCode())
                        ? CompletableFuture.allOf()
                        : CompletableFuture.failedFuture(failure));
    return named
        ? resend
            .thenCompose(result -> openNameAndSend(operations, number))
            .thenAccept(receipt -> savedCount.addAndGet(receipt.duplicate() ? 0 : 1))
        : resend;
  }

  private static CompletableFuture<SendReceipt> openNameAndSend(
      LowLevelClient operations, int number) {
    String name = formatName(number);
    return operations
        .openProducer(name)
        .thenCompose(
            session -> operations.send(name, session.epoch(), 1, List.of(createMessage(number))))
        .thenApply(receipts -> receipts.get(0));
  }

  private static String formatName(int number) {
    return "session-" + number;
  }

  private static Message createMessage(int number) {
    return Message.of(
        QUEUES.get(number / 2 % QUEUES.size()),
        "key-" + number,
        ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }

  private boolean isEmpty(String queue) {
    QueueStats stats = client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
    return stats.ready() + stats.leased() == 0;
  }

  private synchronized int countLost() {
    return sessionCount - committedNumbers.cardinality();
  }

  private synchronized void onCommit(ReceivedMessage message, @Nullable TillerException failure) {
    if (failure == null) {
      int number = message.bodyBuffer().getInt();
      duplicateCount += committedNumbers.get(number) ? 1 : 0;
      committedNumbers.set(number);
    }
  }
}
