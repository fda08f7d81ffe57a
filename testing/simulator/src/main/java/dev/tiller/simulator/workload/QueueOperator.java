package dev.tiller.simulator.workload;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;

/**
 * Administers queues during a run: retries parked keys and redrives dead letters, so that every
 * checked message finally commits.
 */
final class QueueOperator {
  static final String DEAD_LETTER_QUEUE = "dead";

  private static final String PARKING_QUEUE = History.formatQueueName(1);
  private static final int MAX_STEP_GAP_MS = 1000;
  private static final int MAX_RESULT_COUNT = 100;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Traffic traffic;
  private final AdminClient admin;
  private final MessageAdmin messages;

  QueueOperator(SimulatedCluster cluster, Traffic traffic) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.traffic = traffic;
    admin = cluster.getAdmin();
    messages = admin.getMessageAdmin();
  }

  void createQueues() {
    QueueOptions base =
        QueueOptions.DEFAULT
            .withMaxAttempts(0)
            .withMaxRetryBackoff(Duration.ofMillis(400))
            .withLeaseDuration(Duration.ofSeconds(2));
    createQueue(DEAD_LETTER_QUEUE, base);
    createQueue(RemovalActor.QUEUE, RemovalActor.OPTIONS);
    createQueue(RedriveActor.DEAD_LETTER_QUEUE, base);
    createQueue(
        RedriveActor.QUEUE,
        base.withMaxAttempts(1).withDeadLetterQueue(RedriveActor.DEAD_LETTER_QUEUE));
    createQueue(History.formatQueueName(0), base.withMaxDepth(scheduler.drawValue(0, 0, 10)));
    createQueue(PARKING_QUEUE, base.withMaxAttempts(scheduler.drawValue(0, 2)));
    createQueue(History.formatQueueName(2), base.withExpectedRate(scheduler.drawValue(0, 0, 2000)));
    createQueue(
        History.formatQueueName(Traffic.REDRIVEN_QUEUE),
        base.withMaxAttempts(1).withDeadLetterQueue(DEAD_LETTER_QUEUE));
  }

  void startSteps() {
    traffic.repeatStep(
        "list-parked",
        MAX_STEP_GAP_MS,
        () ->
            messages
                .listKeys(PARKING_QUEUE, true, MAX_RESULT_COUNT)
                .thenAccept(this::retryParkedKeys));
    traffic.repeatStep(
        "peek", 3 * MAX_STEP_GAP_MS, () -> messages.peekMessages(PARKING_QUEUE, null, 3));
    // Two redrives, so that they overlap.
    for (int index = 0; index < 2; index++) {
      traffic.repeatStep(
          "redrive",
          2 * MAX_STEP_GAP_MS,
          () -> messages.redriveMessages(DEAD_LETTER_QUEUE, null, MAX_RESULT_COUNT, count -> {}));
    }
  }

  private void createQueue(String name, QueueOptions options) {
    cluster.awaitResult(admin.createQueue(name, options));
  }

  private void retryParkedKeys(List<KeyInfo> keys) {
    for (KeyInfo key : keys) {
      if (key.status() == KeyInfo.Status.PARKED) {
        traffic.countOutcome("retry-parked", messages.retryHead(key.headReference()));
      }
    }
  }
}
