package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a late copy of a request undoes no later one. Each object has one writer, which reads
 * its last confirmed write some time later, before it makes the next.
 */
final class LateRequestActor {
  static final String QUEUE = "administered";

  private static final String PRODUCER_NAME = "reopened";
  private static final int MAX_STEP_GAP_MS = 1500;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final TillerClient client;
  private final AdminClient admin;
  private final Producer producer;
  private long requestedMaxDepth = 1000;
  private long confirmedMaxDepth;
  private int sendCount;

  /** The epoch of the last open, or 0 if that failed. */
  private long confirmedEpoch;

  /** The key of a message that was saved after the last purge had ended. */
  private @Nullable String savedKey;

  LateRequestActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    this.client = client;
    scheduler = traffic.getScheduler();
    admin = client.getAdminClient();
    producer = client.openProducer();
  }

  void startSteps() {
    traffic.repeatStep(
        "update-settings",
        MAX_STEP_GAP_MS,
        () -> checkSettings().thenCompose(checked -> updateSettings()));
    traffic.repeatStep(
        "reopen-producer",
        MAX_STEP_GAP_MS,
        () -> checkEpoch().thenCompose(checked -> openProducer()));
    traffic.repeatStep(
        "purge-and-send",
        MAX_STEP_GAP_MS,
        () -> checkSavedMessage().thenCompose(checked -> purgeAndSend()));
  }

  private CompletableFuture<Void> updateSettings() {
    return admin
        .updateQueue(QUEUE, QueueOptions.DEFAULT.withMaxDepth(++requestedMaxDepth))
        .thenRun(() -> confirmedMaxDepth = requestedMaxDepth);
  }

  private CompletableFuture<Void> checkSettings() {
    return admin
        .getQueue(QUEUE)
        .thenAccept(
            queue -> {
              if (queue.maxDepth() < confirmedMaxDepth) {
                scheduler.reportViolation(
                    "P6: max_depth returned from %d to the earlier value %d"
                        .formatted(confirmedMaxDepth, queue.maxDepth()));
              }
            });
  }

  private CompletableFuture<Void> openProducer() {
    confirmedEpoch = 0;
    return client
        .getLowLevelClient()
        .openProducer(PRODUCER_NAME, 0)
        .thenAccept(session -> confirmedEpoch = session.epoch());
  }

  private CompletableFuture<Void> checkEpoch() {
    if (confirmedEpoch == 0) {
      return CompletableFuture.allOf();
    }
    return admin
        .getProducerAdmin()
        .describeProducer(PRODUCER_NAME)
        .thenAccept(
            description -> {
              if (description.epoch() != confirmedEpoch) {
                scheduler.reportViolation(
                    "P6: the last open returned the epoch %d, but the producer has %d"
                        .formatted(confirmedEpoch, description.epoch()));
              }
            });
  }

  private CompletableFuture<Void> purgeAndSend() {
    savedKey = null;
    String key = "key" + ++sendCount;
    return admin
        .getMessageAdmin()
        .purgeQueue(QUEUE, count -> {})
        .exceptionally(failure -> 0L)
        .thenCompose(count -> producer.send(Message.of(QUEUE, key, new byte[1])))
        .thenRun(() -> savedKey = key);
  }

  private CompletableFuture<Void> checkSavedMessage() {
    if (savedKey == null) {
      return CompletableFuture.allOf();
    }
    return admin
        .getMessageAdmin()
        .peekMessages(QUEUE, savedKey, 1)
        .thenAccept(
            messages -> {
              if (messages.isEmpty()) {
                scheduler.reportViolation(
                    "P1: the message of " + savedKey + " was saved after the last purge and lost");
              }
            });
  }
}
