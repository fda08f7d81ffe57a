package dev.tiller.simulator.workload;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.simulator.cluster.LogMonitor;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends, emits and redrives messages to a queue that is repeatedly deleted. Each has a new key, so
 * it waits for a read, together with the rest of its burst. {@link LogMonitor} checks the entries.
 */
final class DeletionActor {
  static final String SOURCE_QUEUE = "deleted-source";

  private static final String QUEUE = "deleted";
  private static final int PRODUCER_COUNT = 16;
  private static final int BODY_BYTES = 600;
  private static final int MAX_STEP_GAP_MS = 1000;

  /** Bounds the messages that collect in the system's dead-letter queue. */
  private static final int ACTIVE_MS = 8000;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final LogMonitor monitor;
  private final LowLevelClient client;
  private final AdminClient admin;
  private final Producer sourceProducer;
  private final List<Producer> burstProducers;
  private int keyCount;

  DeletionActor(Traffic traffic, LogMonitor monitor, TillerClient client) {
    this.traffic = traffic;
    this.monitor = monitor;
    this.client = client.getLowLevelClient();
    scheduler = traffic.getScheduler();
    admin = client.getAdminClient();
    sourceProducer = client.openProducer();
    burstProducers = Stream.<Producer>generate(client::openProducer).limit(PRODUCER_COUNT).toList();
  }

  void startSteps() {
    repeatUntilStopped("recreate-deleted", 4 * MAX_STEP_GAP_MS, this::recreateQueue);
    repeatUntilStopped("send-deleted", 3 * MAX_STEP_GAP_MS, this::sendBurst);
    repeatUntilStopped("move-to-deleted", MAX_STEP_GAP_MS / 4, this::moveMessage);
  }

  private void repeatUntilStopped(String name, int maxGapMs, Supplier<CompletableFuture<?>> step) {
    long endMs = scheduler.getNowMs() + ACTIVE_MS;
    traffic.repeatStep(
        name,
        maxGapMs,
        () ->
            traffic.isStopped() || scheduler.getNowMs() > endMs
                ? CompletableFuture.allOf()
                : step.get());
  }

  private CompletableFuture<?> recreateQueue() {
    return admin
        .putQueue(QUEUE, RemovalActor.OPTIONS)
        .thenCompose(
            queue ->
                admin
                    .deleteQueue(QUEUE, queue.id())
                    .thenRun(() -> monitor.recordDeletion(queue.id())))
        .thenCompose(deleted -> admin.putQueue(QUEUE, RemovalActor.OPTIONS));
  }

  private CompletableFuture<?> sendBurst() {
    return CompletableFuture.allOf(
        burstProducers.stream()
            .map(producer -> producer.send(createMessage(QUEUE, BODY_BYTES)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> moveMessage() {
    return sourceProducer
        .send(createMessage(SOURCE_QUEUE, 1))
        .thenCompose(receipt -> scheduler.drawChance(0.7) ? emitOutput() : redriveMessages());
  }

  private CompletableFuture<Void> emitOutput() {
    return client
        .receive(SOURCE_QUEUE, ReceiveOptions.DEFAULT)
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                    deliveries.stream()
                        .map(
                            delivery ->
                                client.commit(
                                    delivery.lease(),
                                    StateChange.KEEP,
                                    List.of(createMessage(QUEUE, 1))))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Void> redriveMessages() {
    return CompletableFuture.allOf(
        admin.getMessageAdmin().redriveMessages(SOURCE_QUEUE, QUEUE, keyCount, count -> {}));
  }

  private Message createMessage(String queue, int bodyBytes) {
    return Message.of(queue, "key" + ++keyCount, new byte[bodyBytes]);
  }
}
