package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Redrives dead letters to a worker that keeps failing them. Each redrive must move a message at
 * most once, although it returns to the dead-letter queue at once.
 */
final class RedriveActor {
  static final String QUEUE = "failing";
  static final String DEAD_LETTER_QUEUE = "failing-dead";

  private static final int MESSAGE_COUNT = 4;
  private static final int MAX_STEP_GAP_MS = 2000;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final TillerClient client;
  private final boolean[] committed = new boolean[MESSAGE_COUNT];

  RedriveActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    this.scheduler = traffic.getScheduler();
    this.client = client;
  }

  void startSteps() {
    Producer producer = client.openProducer();
    for (byte number = 0; number < MESSAGE_COUNT; number++) {
      traffic.countOutcome(
          "send-failing",
          producer.send(Message.of(QUEUE, "key" + number % 3, new byte[] {number})));
    }
    client.newWorker(QUEUE).onError(error -> {}).startAsync(this::handleMessage);
    traffic.repeatStep("redrive-failing", MAX_STEP_GAP_MS, this::redriveMessages);
  }

  private CompletionStage<?> handleMessage(ReceivedMessage message, Transaction transaction) {
    int number = message.body()[0];
    if (traffic.isStopped()) {
      transaction.onCommit(
          (receipt, failure) -> {
            if (failure == null && committed[number]) {
              scheduler.reportViolation("P3: failing message " + number + " was committed twice");
            }
            committed[number] |= failure == null;
          });
    } else {
      transaction.nack(Duration.ZERO);
    }
    return CompletableFuture.completedFuture(0);
  }

  private CompletableFuture<?> redriveMessages() {
    return client
        .getAdminClient()
        .getMessageAdmin()
        .redriveMessages(DEAD_LETTER_QUEUE, null, 3 * MESSAGE_COUNT, this::checkMovedCount)
        .thenAccept(this::checkMovedCount);
  }

  private void checkMovedCount(long movedCount) {
    if (movedCount > MESSAGE_COUNT) {
      scheduler.reportViolation(
          "P6: one redrive moved %d dead letters %d times".formatted(MESSAGE_COUNT, movedCount));
    }
  }
}
