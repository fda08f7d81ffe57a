package dev.tiller.simulator.workload;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.simulator.cluster.LogMonitor;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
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
  private static final int MAX_STEP_GAP_MS = 1500;
  private static final int READ_DELAY_MS = 150;

  /** Bounds the messages that collect in the system's dead-letter queue. */
  private static final int ACTIVE_MS = 8000;

  private final SimulatedCluster cluster;
  private final Traffic traffic;
  private final Scheduler scheduler;
  private final LogMonitor monitor;
  private final LowLevelClient client;
  private final AdminClient admin;
  private final Producer sourceProducer;
  private final List<Producer> burstProducers;
  private int keyCount;

  DeletionActor(
      SimulatedCluster cluster, Traffic traffic, LogMonitor monitor, TillerClient client) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.monitor = monitor;
    this.client = client.getLowLevelClient();
    scheduler = traffic.getScheduler();
    admin = client.getAdminClient();
    sourceProducer = client.openProducer();
    burstProducers = Stream.<Producer>generate(client::openProducer).limit(PRODUCER_COUNT).toList();
  }

  void startSteps() {
    repeatUntilStopped("recreate-deleted", MAX_STEP_GAP_MS, this::recreateQueue);
    repeatUntilStopped("send-deleted", 2 * MAX_STEP_GAP_MS, this::sendBurst);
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
                sourceProducer
                    .send(createMessage(SOURCE_QUEUE, 1))
                    .thenCompose(receipt -> startSlowMove())
                    .thenCompose(started -> admin.deleteQueue(QUEUE, queue.id()))
                    .thenRun(() -> monitor.recordDeletion(queue.id())))
        .thenCompose(deleted -> admin.putQueue(QUEUE, RemovalActor.OPTIONS));
  }

  /** A fault at a random time rarely holds up a read of a move until a deletion has ended. */
  private CompletableFuture<Void> startSlowMove() {
    List<SimulatedBroker> brokers = cluster.listBrokers();
    int deletionDelayMs = scheduler.getRandom().nextInt(6 * READ_DELAY_MS);
    brokers.forEach(broker -> broker.setReadDelayMs(READ_DELAY_MS));
    traffic.countOutcome(
        "move-to-deleted", scheduler.drawChance(0.5) ? emitOutput() : redriveMessages());
    return CompletableFuture.runAsync(
        () -> brokers.forEach(broker -> broker.setReadDelayMs(0)),
        task -> scheduler.scheduleAfterMs(deletionDelayMs, task));
  }

  private CompletableFuture<?> sendBurst() {
    return CompletableFuture.allOf(
        burstProducers.stream()
            .map(producer -> producer.send(createMessage(QUEUE, BODY_BYTES)))
            .toArray(CompletableFuture<?>[]::new));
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
