package dev.tiller.verifier.load;

import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.Futures;
import dev.tiller.localcluster.Waiting;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Lets the parts of a run wait until all its messages are committed. They communicate only through
 * the cluster: each sends its counts to a queue that part 0 consumes, and polls the state of one
 * key of that queue.
 */
final class DrainBarrier {

  private static final long DRAINED = -1;
  private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(50);

  private final TillerClient client;
  private final Part part;
  private final ErrorLog errors;
  private final String queue;
  private final DrainDetector detector;

  DrainBarrier(TillerClient client, RunContext context) {
    this.client = client;
    part = context.part();
    errors = context.errors();
    queue = context.plan().formatName("progress");
    detector = new DrainDetector(part.count());
  }

  String getQueue() {
    return queue;
  }

  void createQueue() {
    client.getAdminClient().putQueue(queue, QueueOptions.DEFAULT.withMaxAttempts(0)).join();
  }

  /**
   * Waits until the run has drained, or until no part has made progress for {@code timeout}. The
   * producer and worker end with the client.
   *
   * @param round the number of earlier waits, which must be the same in all parts
   * @param reporter creates this part's report from the last change count seen
   */
  boolean awaitDrained(int round, LongFunction<DrainDetector.Report> reporter, Duration timeout) {
    String key = "drain-" + round;
    if (part.index() == 0) {
      client
          .newWorker(queue)
          .startAsync(
              (message, transaction) -> {
                if (key.equals(message.key())) {
                  onReport(message, transaction);
                }
                return CompletableFuture.completedFuture(true);
              });
    }
    Producer producer = client.openProducer();
    long changeCount = 0;
    long lastChangeNs = System.nanoTime();
    while (changeCount != DRAINED && System.nanoTime() - lastChangeNs < timeout.toNanos()) {
      Futures.addCallback(
          producer.send(queue, key, encodeReport(reporter.apply(changeCount))),
          (receipt, failure) -> errors.recordError("progress report", failure));
      // All parts together make at most 333 reports a second, which one key must carry.
      Waiting.sleep(MIN_REPORT_INTERVAL.plusMillis(3L * part.count()));
      long latest = readChangeCount(key).orElse(changeCount);
      if (latest != changeCount) {
        changeCount = latest;
        lastChangeNs = System.nanoTime();
      }
    }
    return changeCount == DRAINED;
  }

  private Optional<Long> readChangeCount(String key) {
    return client
        .getLowLevelClient()
        .readState(queue, key)
        .exceptionally(failure -> Optional.empty())
        .join()
        .map(state -> ByteBuffer.wrap(state).getLong());
  }

  private byte[] encodeReport(DrainDetector.Report report) {
    return ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES)
        .putInt(part.index())
        .putLong(report.storedCount())
        .putLong(report.commitCount())
        .putLong(report.seenChangeCount())
        .array();
  }

  private void onReport(ReceivedMessage message, Transaction transaction) {
    ByteBuffer body = message.bodyBuffer();
    if (!detector.isDrained()) {
      detector.addReport(
          body.getInt(), new DrainDetector.Report(body.getLong(), body.getLong(), body.getLong()));
    }
    long state = detector.isDrained() ? DRAINED : detector.getChangeCount();
    transaction.setState(ByteBuffer.allocate(Long.BYTES).putLong(state).array());
  }
}
