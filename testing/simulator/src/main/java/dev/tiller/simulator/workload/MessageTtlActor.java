package dev.tiller.simulator.workload;

import dev.tiller.client.Delivery;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a message with a TTL is committed or dead-lettered, never both, and that neither its
 * TTL nor a deferral ends early, and that it gets no lease after its TTL.
 */
final class MessageTtlActor implements DrainedActor {
  private static final String QUEUE = "short-lived";
  private static final String DEAD_LETTER_QUEUE = "short-lived-dead";
  private static final int KEY_COUNT = 6;
  private static final int MAX_STEP_GAP_MS = 600;
  private static final int DEFERRAL_MS = 4000;

  /** Each forward jump of a monotonic clock advances a shard's clocks by up to two ticks. */
  static final int CLOCK_TOLERANCE_MS = 2500;

  private static final class Send {
    final long startMs;
    final int ttlMs;
    boolean saved;
    boolean delivered;
    @Nullable String committedQueue;
    long deferredToken = Long.MAX_VALUE;
    long deferredAtMs;

    Send(long startMs, int ttlMs) {
      this.startMs = startMs;
      this.ttlMs = ttlMs;
    }
  }

  private final SimulatedCluster cluster;
  private final Traffic traffic;
  private final Scheduler scheduler;
  private final TillerClient client;
  private final List<Send> sends = new ArrayList<>();

  MessageTtlActor(SimulatedCluster cluster, Traffic traffic, TillerClient client) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.client = client;
    scheduler = traffic.getScheduler();
  }

  @Override
  public List<String> listQueues() {
    return List.of(QUEUE, DEAD_LETTER_QUEUE);
  }

  @Override
  public void startSteps() {
    Producer producer = client.openProducer();
    cluster.awaitResult(
        cluster
            .getAdmin()
            .updateQueue(QUEUE, QueueOptions.DEFAULT.withDeadLetterQueue(DEAD_LETTER_QUEUE)));
    traffic.repeatStep("send-short-lived", MAX_STEP_GAP_MS, () -> sendMessages(producer));
    for (String queue : listQueues()) {
      traffic.repeatStep("receive-" + queue, 2 * MAX_STEP_GAP_MS, () -> receiveMessages(queue));
    }
  }

  @Override
  public @Nullable String findMissingEffect() {
    return IntStream.range(0, sends.size())
        .filter(number -> sends.get(number).saved && !sends.get(number).delivered)
        .mapToObj(
            number ->
                "message " + number + " of " + QUEUE + " was neither delivered nor dead-lettered")
        .findFirst()
        .orElse(null);
  }

  private CompletableFuture<?> sendMessages(Producer producer) {
    CompletableFuture<?> outcome = CompletableFuture.completedFuture(0);
    for (int count = traffic.isStopped() ? 0 : scheduler.drawValue(1, 4); count > 0; count--) {
      Send send = new Send(scheduler.getNowMs(), scheduler.drawValue(0, 1, 300, 1500, 15_000));
      String key =
          scheduler.drawChance(0.2) ? null : "key" + scheduler.getRandom().nextInt(KEY_COUNT);
      byte[] body = ByteBuffer.allocate(Integer.BYTES).putInt(sends.size()).array();
      sends.add(send);
      outcome =
          producer
              .send(Message.of(QUEUE, key, body).withTtl(Duration.ofMillis(send.ttlMs)))
              .thenRun(() -> send.saved = true);
    }
    return outcome;
  }

  private CompletableFuture<?> receiveMessages(String queue) {
    return client
        .getLowLevelClient()
        .receive(queue, ReceiveOptions.DEFAULT.withMaxMessages(traffic.isStopped() ? 20 : 2))
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                        deliveries.stream()
                            .map(this::handleDelivery)
                            .toArray(CompletableFuture<?>[]::new))
                    .thenCompose(
                        handled ->
                            traffic.isStopped() && !deliveries.isEmpty()
                                ? receiveMessages(queue)
                                : CompletableFuture.completedFuture(null)));
  }

  private CompletableFuture<?> handleDelivery(Delivery delivery) {
    Send send = sends.get(delivery.bodyBuffer().getInt());
    long nowMs = scheduler.getNowMs();
    if (delivery.queue().equals(DEAD_LETTER_QUEUE)) {
      scheduler.addCount("client.message-expired", 1);
      if (send.ttlMs == 0 || nowMs - send.startMs < send.ttlMs - CLOCK_TOLERANCE_MS) {
        reportFailure(
            delivery,
            "expired after %d ms but its TTL is %d ms".formatted(nowMs - send.startMs, send.ttlMs));
      }
    } else if (delivery.fencingToken() > send.deferredToken
        && nowMs - send.deferredAtMs < DEFERRAL_MS - CLOCK_TOLERANCE_MS) {
      reportFailure(
          delivery, "was delivered " + (nowMs - send.deferredAtMs) + " ms into its deferral");
    } else if (delivery.fencingToken() > send.deferredToken
        && send.ttlMs != 0
        && send.ttlMs <= DEFERRAL_MS - CLOCK_TOLERANCE_MS) {
      // A shard's clock stops without a leader, so only a deferral proves that it has advanced.
      reportFailure(
          delivery, "was delivered after a deferral beyond its TTL of " + send.ttlMs + " ms");
    } else if (traffic.drawMisbehavior(0.15)) {
      return client
          .getLowLevelClient()
          .defer(delivery.lease(), Duration.ofMillis(DEFERRAL_MS))
          .thenRun(
              () -> {
                send.deferredToken = delivery.fencingToken();
                send.deferredAtMs = nowMs;
              });
    }
    send.delivered = true;
    return client
        .getLowLevelClient()
        .commit(delivery.lease(), StateChange.KEEP, List.of())
        .thenRun(() -> recordCommit(delivery, send));
  }

  private void recordCommit(Delivery delivery, Send send) {
    if (send.committedQueue != null) {
      reportFailure(delivery, "was already committed in " + send.committedQueue);
    }
    send.committedQueue = delivery.queue();
  }

  private void reportFailure(Delivery delivery, String problem) {
    scheduler.reportFailure(new AssertionError(delivery + " " + problem));
  }
}
