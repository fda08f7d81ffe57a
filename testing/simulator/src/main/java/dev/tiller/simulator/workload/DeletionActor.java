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
  /** A move waits for a read of its target only if both queues are on one shard. */
  static final List<String> SOURCE_QUEUES =
      List.of("deleted-source0", "deleted-source1", "deleted-source2", "deleted-source3");

  private static final String QUEUE = "deleted";

  /** Gets no burst, so a shard must read its row before it stores the first message. */
  private static final String UNLOADED_QUEUE = "deleted-unloaded";

  private static final int PRODUCER_COUNT = 16;
  private static final int BODY_BYTES = 600;
  private static final int MAX_STEP_GAP_MS = 500;
  private static final int READ_DELAY_MS = 40;

  /** Outlasts most deletions. */
  private static final int READ_STALL_MS = 300;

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
    repeatUntilStopped("send-deleted", 6 * MAX_STEP_GAP_MS, this::sendBurst);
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
    String target = scheduler.drawChance(0.3) ? QUEUE : UNLOADED_QUEUE;
    return admin
        .putQueue(target, RemovalActor.OPTIONS)
        .thenCompose(
            queue ->
                sendToSources()
                    .thenCompose(sent -> startSlowMoves(target))
                    .thenCompose(started -> admin.deleteQueue(target, queue.id()))
                    .thenRun(() -> monitor.recordDeletion(queue.id())))
        .thenCompose(deleted -> admin.putQueue(QUEUE, RemovalActor.OPTIONS));
  }

  /** A fault at a random time rarely holds up a read of a move until a deletion has ended. */
  private CompletableFuture<Void> startSlowMoves(String target) {
    List<SimulatedBroker> brokers = cluster.listBrokers();
    boolean redrives = scheduler.drawChance(0.6);
    // A redrive reads its target after four to six other reads.
    int deletionDelayMs =
        scheduler.getRandom().nextInt(4 * READ_DELAY_MS) + (redrives ? 4 * READ_DELAY_MS : 0);
    brokers.forEach(broker -> broker.setReadDelayMs(READ_DELAY_MS));
    for (String source : SOURCE_QUEUES) {
      traffic.countOutcome(
          "move-to-deleted",
          redrives ? redriveMessages(source, target) : emitOutput(source, target));
    }
    return CompletableFuture.runAsync(
        () -> {
          for (SimulatedBroker broker : brokers) {
            broker.setReadDelayMs(0);
            broker.stallReads(READ_STALL_MS);
          }
        },
        task -> scheduler.scheduleAfterMs(deletionDelayMs, task));
  }

  private CompletableFuture<?> sendToSources() {
    return CompletableFuture.allOf(
        SOURCE_QUEUES.stream()
            .map(source -> sourceProducer.send(createMessage(source, 1)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> sendBurst() {
    return CompletableFuture.allOf(
        burstProducers.stream()
            .map(producer -> producer.send(createMessage(QUEUE, BODY_BYTES)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> emitOutput(String source, String target) {
    return client
        .receive(source, ReceiveOptions.DEFAULT)
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                    deliveries.stream()
                        .map(
                            delivery ->
                                client.commit(
                                    delivery.lease(),
                                    StateChange.KEEP,
                                    List.of(createMessage(target, 1))))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Void> redriveMessages(String source, String target) {
    return CompletableFuture.allOf(
        admin.getMessageAdmin().redriveMessages(source, target, keyCount, count -> {}));
  }

  private Message createMessage(String queue, int bodyBytes) {
    return Message.of(queue, "key" + ++keyCount, new byte[bodyBytes]);
  }
}
