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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that waiting messages get the whole of a queue's new TTL, although they are older, may
 * have their own TTL, and their queue may have had an earlier one. All must then expire.
 */
final class QueueTtlActor implements DrainedActor {
  private static final String QUEUE = "retained";
  private static final String DEAD_LETTER_QUEUE = "retained-dead";
  private static final int MESSAGE_COUNT = 4;
  private static final int MAX_STEP_GAP_MS = 400;
  private static final Duration LONG_TTL = Duration.ofDays(1);
  private static final Duration SHORT_TTL = Duration.ofSeconds(4);

  private final SimulatedCluster cluster;
  private final Traffic traffic;
  private final Scheduler scheduler;
  private final TillerClient client;

  /** When the first request for {@link #SHORT_TTL} began, or null before that. */
  private @Nullable Long shortTtlStartMs;

  private boolean shortTtlConfirmed;

  QueueTtlActor(SimulatedCluster cluster, Traffic traffic, TillerClient client) {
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
    cluster.awaitResult(
        cluster
            .getAdmin()
            .updateQueue(QUEUE, QueueOptions.DEFAULT.withDeadLetterQueue(DEAD_LETTER_QUEUE)));
    Producer producer = client.openProducer();
    CompletableFuture<?> changes =
        sendMessages(producer)
            .thenCompose(unused -> setTtl(scheduler.drawChance(0.5) ? LONG_TTL : Duration.ZERO))
            .thenCompose(unused -> sendMessages(producer))
            .thenCompose(unused -> setTtl(Duration.ZERO))
            .thenRunAsync(
                () -> shortTtlStartMs = scheduler.getNowMs(),
                task -> scheduler.scheduleAfterMs(SHORT_TTL.toMillis(), task))
            .thenCompose(unused -> setTtl(SHORT_TTL))
            .thenRun(() -> shortTtlConfirmed = true);
    traffic.countOutcome("change-ttl", changes);
    traffic.repeatStep("receive-" + DEAD_LETTER_QUEUE, MAX_STEP_GAP_MS, this::receiveDeadLetters);
  }

  @Override
  public @Nullable String findMissingEffect() {
    return shortTtlConfirmed ? null : QUEUE + " has not got its last TTL";
  }

  /** A send may fail, since only the messages that exist are checked. */
  private CompletableFuture<?> sendMessages(Producer producer) {
    return CompletableFuture.allOf(
            IntStream.range(0, MESSAGE_COUNT)
                .mapToObj(index -> Message.of(QUEUE, "key" + index, new byte[1]))
                .map(message -> scheduler.drawChance(0.3) ? message.withTtl(LONG_TTL) : message)
                .map(producer::send)
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(failure -> null);
  }

  private CompletableFuture<?> setTtl(Duration ttl) {
    return cluster.repeatUntilSuccess(
        () -> cluster.getAdmin().updateQueue(QUEUE, QueueOptions.DEFAULT.withMessageTtl(ttl)));
  }

  private CompletableFuture<?> receiveDeadLetters() {
    return client
        .getLowLevelClient()
        .receive(DEAD_LETTER_QUEUE, ReceiveOptions.DEFAULT.withMaxMessages(MESSAGE_COUNT))
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                    deliveries.stream()
                        .map(this::commitDeadLetter)
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> commitDeadLetter(Delivery delivery) {
    long ageMs = shortTtlStartMs == null ? 0 : scheduler.getNowMs() - shortTtlStartMs;
    if (ageMs < SHORT_TTL.toMillis() - MessageTtlActor.CLOCK_TOLERANCE_MS) {
      scheduler.reportFailure(
          new AssertionError(
              "%s expired %d ms after its queue got a TTL of %d ms"
                  .formatted(delivery, ageMs, SHORT_TTL.toMillis())));
    }
    scheduler.addCount("client.queue-ttl-expired", 1);
    return client.getLowLevelClient().commit(delivery.lease(), StateChange.KEEP, List.of());
  }
}
