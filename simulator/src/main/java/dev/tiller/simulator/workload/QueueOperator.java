package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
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
 * checked message finally commits, and fills, purges and deletes a queue beside them.
 */
final class QueueOperator {
  static final String DEAD_LETTER_QUEUE = "dead";

  private static final String PARKING_QUEUE = History.formatQueueName(1);
  private static final String TEMPORARY_QUEUE = "temporary";
  private static final int STEP_INTERVAL_MS = 700;
  private static final int MAX_RESULT_COUNT = 100;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Traffic traffic;
  private final AdminClient admin;
  private final MessageAdmin messages;
  private final Producer producer;
  private boolean stopped;

  QueueOperator(SimulatedCluster cluster, Traffic traffic) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.traffic = traffic;
    admin = cluster.getAdmin();
    messages = admin.getMessageAdmin();
    producer = cluster.getOperatorClient().openProducer();
  }

  void createQueues() {
    QueueOptions base =
        QueueOptions.DEFAULT
            .withMaxAttempts(0)
            .withMaxRetryBackoff(Duration.ofMillis(400))
            .withLeaseDuration(Duration.ofSeconds(2));
    createQueue(DEAD_LETTER_QUEUE, base);
    createQueue(TEMPORARY_QUEUE, base);
    createQueue(History.formatQueueName(0), base.withMaxDepth(scheduler.drawValue(0, 0, 10)));
    createQueue(PARKING_QUEUE, base.withMaxAttempts(scheduler.drawValue(0, 2)));
    createQueue(
        History.formatQueueName(2), base.withExpectedRate(scheduler.drawValue(0, 0, 10_000)));
    createQueue(
        History.formatQueueName(Traffic.REDRIVEN_QUEUE),
        base.withMaxAttempts(1).withDeadLetterQueue(DEAD_LETTER_QUEUE));
  }

  void runStep() {
    if (stopped) {
      return;
    }
    traffic.observeOutcome(
        messages.listKeys(PARKING_QUEUE, true, MAX_RESULT_COUNT),
        this::retryParkedKeys,
        failure -> {});
    traffic.countOutcome(
        "redrive",
        messages.redriveMessages(DEAD_LETTER_QUEUE, null, MAX_RESULT_COUNT, count -> {}));
    if (!traffic.isStopped()) {
      changeTemporaryQueue();
    }
    scheduler.scheduleAfterMs(STEP_INTERVAL_MS, this::runStep);
  }

  void stopSteps() {
    stopped = true;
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

  private void changeTemporaryQueue() {
    Message message =
        Message.of(TEMPORARY_QUEUE, "key" + scheduler.drawValue(1, 2, 3), new byte[20]);
    traffic.countOutcome(
        "send-temporary",
        producer.send(message.withDelay(Duration.ofMillis(scheduler.drawValue(0, 1000)))));
    switch (scheduler.getRandom().nextInt(8)) {
      case 0 -> traffic.countOutcome("purge", messages.purgeQueue(TEMPORARY_QUEUE, count -> {}));
      case 1 -> traffic.countOutcome("delete-queue", admin.deleteQueue(TEMPORARY_QUEUE));
      case 2, 3 ->
          traffic.countOutcome("put-queue", admin.putQueue(TEMPORARY_QUEUE, QueueOptions.DEFAULT));
      default -> traffic.countOutcome("peek", messages.peekMessages(PARKING_QUEUE, null, 3));
    }
  }
}
