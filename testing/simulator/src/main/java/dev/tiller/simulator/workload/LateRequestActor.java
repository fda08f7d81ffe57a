package dev.tiller.simulator.workload;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;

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
  private long requestedMaxDepth = 1000;
  private long confirmedMaxDepth;

  /** The epoch of the last open, or 0 if that failed. */
  private long confirmedEpoch;

  LateRequestActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    this.client = client;
    scheduler = traffic.getScheduler();
    admin = client.getAdminClient();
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
}
