package dev.tiller.verifier.scenario.scale;

import static dev.tiller.verifier.scenario.scale.SessionSender.MAX_REQUESTS_IN_FLIGHT;
import static dev.tiller.verifier.scenario.scale.SessionSender.QUEUES;
import static dev.tiller.verifier.scenario.scale.SessionSender.createMessage;
import static dev.tiller.verifier.scenario.scale.SessionSender.formatName;
import static dev.tiller.verifier.scenario.scale.SessionSender.openNameAndSend;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.scenario.scale.SessionSender.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Producer sessions that each send their own number once and are never closed, and workers that
 * record the numbers they commit. One thread at a time calls it.
 */
final class SessionLoad {
  /** A client retains its open producers, so its process is replaced after this many. */
  private static final int SESSIONS_PER_PROCESS = 1_000_000;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final TillerClient client;
  private final List<Sample> samples = new ArrayList<>();
  private final BitSet committedNumbers = new BitSet();
  private int duplicateCount;
  private int sessionCount;
  private int anonymousCount;

  /** Creates the queues and starts the workers, which end with {@code client}. */
  SessionLoad(LocalCluster cluster, TillerClient client) {
    this.cluster = cluster;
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
      sessionCount = Math.min(end, first + SESSIONS_PER_PROCESS);
      samples.addAll(
          new SessionSender(first, sessionCount - first, halfNamed).runInChildProcess(cluster));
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
    AtomicInteger savedCount = new AtomicInteger();
    RequestPipeline.runAll(
        samples.size(),
        MAX_REQUESTS_IN_FLIGHT,
        index -> replaySession(samples.get((int) index), savedCount));
    return savedCount.get();
  }

  /** Waits for the queues to drain, and returns the lost plus the duplicated messages. */
  int countViolations() {
    Waiting.waitUntil(() -> QUEUES.stream().allMatch(this::isEmpty) && countLost() == 0, TIMEOUT);
    synchronized (this) {
      return countLost() + duplicateCount;
    }
  }

  private CompletableFuture<?> replaySession(Sample sample, AtomicInteger savedCount) {
    int number = sample.number();
    SendReceipt original = sample.receipt();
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
