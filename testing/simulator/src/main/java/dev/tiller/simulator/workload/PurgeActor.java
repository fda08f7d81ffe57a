package dev.tiller.simulator.workload;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks that a late step of a purge deletes no message that was saved after the purge ended. */
final class PurgeActor {
  /** Below the silence timeout, so that a held step is abandoned instead of repeated. */
  static final int REQUEST_TIMEOUT_MS = 1000;

  private static final String QUEUE = LateRequestActor.QUEUE;
  private static final int MAX_STEP_GAP_MS = 600;

  /** Another purge would invalidate the ticket of an abandoned step, so it waits this long. */
  private static final int LATE_STEP_WAIT_MS = 4000;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final MessageAdmin messages;
  private final Producer producer;
  private int sendCount;
  private long nextPurgeMs;

  /** The key of the message that was saved after the last purge. */
  private @Nullable String savedKey;

  PurgeActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    scheduler = traffic.getScheduler();
    messages = client.getAdminClient().getMessageAdmin();
    producer = client.openProducer();
  }

  void startSteps() {
    traffic.repeatStep(
        "purge-and-send",
        MAX_STEP_GAP_MS,
        () -> checkSavedMessage().thenCompose(checked -> purgeAndSend()));
  }

  private CompletableFuture<Void> purgeAndSend() {
    if (traffic.isStopped() || scheduler.getNowMs() < nextPurgeMs) {
      return CompletableFuture.allOf();
    }
    savedKey = null;
    String key = "key" + ++sendCount;
    CompletableFuture<Long> purge = messages.purgeQueue(QUEUE, count -> {});
    traffic.observeOutcome(purge, count -> {}, this::onPurgeFailed);
    return purge
        .exceptionally(failure -> 0L)
        .thenCompose(count -> producer.send(Message.of(QUEUE, key, new byte[1])))
        .thenRun(() -> savedKey = key);
  }

  private void onPurgeFailed(TillerException failure) {
    if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      scheduler.addCount("client.abandoned-purge", 1);
      nextPurgeMs = scheduler.getNowMs() + LATE_STEP_WAIT_MS;
    }
  }

  private CompletableFuture<Void> checkSavedMessage() {
    if (savedKey == null) {
      return CompletableFuture.allOf();
    }
    return messages
        .peekMessages(QUEUE, savedKey, 1)
        .thenAccept(
            storedMessages -> {
              if (storedMessages.isEmpty()) {
                scheduler.reportViolation(
                    "P1: the message of " + savedKey + " was saved after the last purge and lost");
              }
            });
  }
}
