package dev.tiller.simulator.workload;

import dev.tiller.client.Delivery;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends to and receives from a queue while an operator purges, deletes and creates it again. */
final class RemovalActor {
  static final String QUEUE = "temporary";
  static final QueueOptions OPTIONS =
      QueueOptions.DEFAULT.withMaxAttempts(0).withLeaseDuration(Duration.ofSeconds(1));

  private static final int MAX_STEP_GAP_MS = 700;
  private static final int MAX_DELAY_MS = 900;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final RemovalHistory history;
  private final AdminClient admin;
  private final TillerClient client;
  private final Producer producer;

  /** {@code client} is not the operator's, so its cached queue ID becomes stale. */
  RemovalActor(Traffic traffic, RemovalHistory history, AdminClient admin, TillerClient client) {
    this.traffic = traffic;
    this.scheduler = traffic.getScheduler();
    this.history = history;
    this.admin = admin;
    this.client = client;
    producer = client.openProducer();
  }

  void startSteps() {
    traffic.repeatStep("receive-temporary", MAX_STEP_GAP_MS, this::receiveMessages);
    traffic.repeatStep("send-temporary", MAX_STEP_GAP_MS, this::sendMessages);
    traffic.repeatStep("change-temporary", 2 * MAX_STEP_GAP_MS, this::changeQueue);
  }

  private CompletableFuture<?> sendMessages() {
    int count = traffic.isStopped() ? 0 : scheduler.drawValue(1, 2, 12);
    int delayMs = scheduler.getRandom().nextInt(MAX_DELAY_MS);
    CompletableFuture<?> outcome = CompletableFuture.completedFuture(0);
    for (int index = 0; index < count; index++) {
      // Close due times make it likely that some messages become due during a purge.
      outcome = sendMessage(scheduler.drawChance(0.3) ? 0 : delayMs + 10 * index);
    }
    return outcome;
  }

  private CompletableFuture<?> sendMessage(int delayMs) {
    String key = "key" + scheduler.getRandom().nextInt(6);
    RemovalHistory.Send send = history.recordSendStart(key, delayMs);
    byte[] body = ByteBuffer.allocate(Integer.BYTES).putInt(send.getNumber()).array();
    CompletableFuture<?> outcome =
        producer.send(Message.of(QUEUE, key, body).withDelay(Duration.ofMillis(delayMs)));
    traffic.observeOutcome(
        outcome,
        receipt -> history.recordSendOutcome(send, null),
        failure -> history.recordSendOutcome(send, failure));
    return outcome;
  }

  private CompletableFuture<?> receiveMessages() {
    long receiveTime = traffic.getHistory().getEventCount();
    ReceiveOptions options = ReceiveOptions.DEFAULT.withMaxMessages(traffic.isStopped() ? 10 : 2);
    return client
        .getLowLevelClient()
        .receive(QUEUE, options)
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                        deliveries.stream()
                            .map(delivery -> commitDelivery(delivery, receiveTime))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenCompose(
                        committed ->
                            traffic.isStopped() && !deliveries.isEmpty()
                                ? receiveMessages()
                                : CompletableFuture.completedFuture(null)));
  }

  private CompletableFuture<?> commitDelivery(Delivery delivery, long receiveTime) {
    RemovalHistory.Send send =
        history.recordDelivery(
            delivery.bodyBuffer().getInt(), delivery.fencingToken(), receiveTime);
    history.recordCommitStart(send);
    CompletableFuture<?> outcome =
        client.getLowLevelClient().commit(delivery.lease(), StateChange.KEEP, List.of());
    traffic.observeOutcome(
        outcome,
        receipt -> history.recordCommitOutcome(send, null),
        failure -> history.recordCommitOutcome(send, failure));
    return outcome;
  }

  private CompletableFuture<?> changeQueue() {
    CompletableFuture<?> removal = CompletableFuture.completedFuture(0);
    if (traffic.drawMisbehavior(0.5)) {
      removal = runRemoval("purge", () -> admin.getMessageAdmin().purgeQueue(QUEUE, count -> {}));
    } else if (traffic.drawMisbehavior(0.5)) {
      removal = runRemoval("deletion", () -> admin.deleteQueue(QUEUE));
    }
    return removal
        .handle((result, failure) -> 0)
        .thenCompose(ended -> admin.putQueue(QUEUE, OPTIONS));
  }

  private CompletableFuture<?> runRemoval(String kind, Supplier<CompletableFuture<?>> request) {
    RemovalHistory.Removal removal = history.recordRemovalStart(kind);
    CompletableFuture<?> outcome =
        request.get().thenRun(() -> history.recordRemovalSuccess(removal));
    traffic.countOutcome(kind, outcome);
    return outcome;
  }
}
